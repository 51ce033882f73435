package minting_test

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// This file has the messages whose valid bodies no sweep finds. Their lists have the maximum length.

func (f *fuzzer) buildOpen(chainCount int) protocol.Open {
	session, chain := payword.NewClientSession(), protocol.ChainRequest{Payee: payword.Handle{Account: f.deriveAccountID("payee")}, Length: 8}
	session.Number = f.random.Uint64() | 1
	return protocol.Open{Session: session, Sequence: 1, UseCash: true, Chains: slices.Repeat([]protocol.ChainRequest{chain}, chainCount)}
}

func (f *fuzzer) buildTerms() payword.Terms {
	account := f.deriveAccountID("viewer")
	return payword.Terms{Payer: account, Payee: payword.Handle{Account: account}, Class: payword.Cash, Length: 8, Price: 100, KeyID: 1}
}

func (f *fuzzer) buildRedeem() *protocol.Redeem {
	return &protocol.Redeem{Redemptions: slices.Repeat([]payword.Redemption{{Terms: f.buildTerms(), Index: 8, Final: true}}, protocol.MaxRedemptionsPerRedeem)}
}

func (f *fuzzer) listLedgerRequests() []protocol.Message {
	return []protocol.Message{
		new(f.buildOpen(protocol.MaxChainsPerOpen)), f.buildRedeem(), (*protocol.PackedRedeem)(f.buildRedeem()),
		protocol.NewShortRedeem(f.buildRedeem().Redemptions),
		&wire.OpenAssigned{Open: f.buildOpen(protocol.MaxChainsPerJoin), Assignment: wire.Assignment{Payees: make([]protocol.PeerID, protocol.MaxChainsPerJoin)}},
		&protocol.RetireHandles{Nonces: make([]payword.Nonce, protocol.MaxRetiredNonces), Kept: make([]payword.ChainID, protocol.MaxKeptChains)},
	}
}

func (f *fuzzer) listSwarmMessages() []protocol.Message {
	return []protocol.Message{
		&protocol.Join{CandidateCount: protocol.MaxPeersPerReply, Open: f.buildOpen(protocol.MaxChainsPerJoin)},
		&protocol.Join{Release: true, Open: f.buildOpen(1)},
		&protocol.ReleaseOpen{Open: f.buildOpen(protocol.MaxChainsPerOpen), Peers: make([]protocol.PeerID, protocol.MaxChainsPerOpen)},
		&protocol.Outcomes{Outcomes: slices.Repeat([]protocol.Outcome{{Uploader: f.deriveAccountID("viewer"), Result: protocol.PairFailed}}, protocol.MaxOutcomes)},
		&protocol.Signal{Kind: protocol.SignalOffer, Payload: make([]byte, protocol.MaxSignalSize)},
		&protocol.Signal{Kind: protocol.SignalRelease, Payload: codec.Append(nil, &payword.Commitment{Terms: f.buildTerms()})},
	}
}
