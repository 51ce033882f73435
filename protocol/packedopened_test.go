package protocol_test

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

var commitmentKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// buildOpened grants the chains whose code is CodeOK, and signs them between the commitments of other requests.
func buildOpened(random *rand.Rand, codes []protocol.Code, earlierCount, laterCount int) (*protocol.Open, *protocol.Opened) {
	request := &protocol.Open{Session: payword.SessionID{Number: random.Uint64()}, Sequence: random.Uint32()}
	commitments := make([]payword.Commitment, earlierCount)
	for index, code := range codes {
		chain := protocol.ChainRequest{Payee: payword.Handle{Nonce: payword.Nonce{byte(index + 1)}}, Root: payword.Token{byte(random.Uint32())}}
		request.Chains = append(request.Chains, chain)
		terms := payword.Terms{
			Chain: payword.ChainID{PayerShard: 3, Generation: 2, PayeeShard: uint16(random.Uint32()), Sequence: random.Uint64()},
			Salt:  payword.DeriveSalt(request.Session, request.Sequence, uint8(index)), Length: uint16(random.Uint32()),
			Price: 100, Fee: 10, Class: payword.Class(1 + random.IntN(3)), Payer: payword.AccountID{9}, Payee: chain.Payee, KeyID: 4,
		}
		if code == protocol.CodeOK {
			commitments = append(commitments, payword.Commitment{Terms: terms, Anchor: payword.Anchor{Token: chain.Root, Tag: payword.Tag{byte(index)}}})
		}
	}
	commitments = append(commitments, make([]payword.Commitment, laterCount)...)
	payword.SignCommitments(commitmentKey, commitments)
	reply, granted := &protocol.Opened{Balance: protocol.Balance{Cash: random.Int64()}}, commitments[earlierCount:]
	for _, code := range codes {
		result := protocol.OpenResult{Code: code}
		if code == protocol.CodeOK {
			result.Commitment, granted = granted[0], granted[1:]
		}
		reply.Results = append(reply.Results, result)
	}
	return request, reply
}

// The chains start at every leaf of a batch, so some replies span two signatures.
func TestPackedRepliesRestoreEveryCommitment(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for round := range 600 {
		codes := make([]protocol.Code, 1+random.IntN(protocol.MaxChainsPerOpen))
		for index := range codes {
			if random.IntN(5) == 0 {
				codes[index] = protocol.CodeInsufficientFunds
			}
		}
		request, sent := buildOpened(random, codes, round%payword.CommitmentsPerSignature, random.IntN(1<<random.IntN(7)))
		received := new(protocol.Opened)
		testutil.RequireNoError(t, codec.Decode(codec.Append(nil, &protocol.PackedOpened{Reply: sent}), &protocol.PackedOpened{Reply: received, Request: request}))
		// An empty proof may be nil or not, so the full encodings are compared.
		if !bytes.Equal(codec.Append(nil, received), codec.Append(nil, sent)) {
			t.Fatalf("round %d: decoded %+v, expected %+v", round, received, sent)
		}

		// The request of a join names no payee.
		for index := range request.Chains {
			request.Chains[index].Payee = payword.Handle{}
		}
		sentJoin := &protocol.Joined{Recovered: true, Payees: []protocol.PeerID{5}, Opened: *sent, PairingDelayMillis: 7}
		receivedJoin := new(protocol.Joined)
		message := protocol.RawMessage(protocol.AppendMessage(nil, 1, &protocol.PackedJoined{Reply: sentJoin}))
		testutil.RequireEqual(t, "refusal", message.Decode(&protocol.PackedJoined{Reply: receivedJoin, Request: request}), nil)
		if !bytes.Equal(protocol.AppendMessage(nil, 1, receivedJoin), protocol.AppendMessage(nil, 1, sentJoin)) {
			t.Fatalf("round %d: decoded %+v, expected %+v", round, receivedJoin, sentJoin)
		}
	}
}

func TestFullPackedOpenedTakesHalfASegment(t *testing.T) {
	const maxSize = 770
	random, codes := rand.New(rand.NewPCG(5, 6)), make([]protocol.Code, protocol.MaxChainsPerOpen)
	for earlierCount := range payword.CommitmentsPerSignature - len(codes) {
		_, reply := buildOpened(random, codes, earlierCount, payword.CommitmentsPerSignature-len(codes)-earlierCount)
		if size := len(codec.Append(nil, &protocol.PackedOpened{Reply: reply})); size > maxSize {
			t.Errorf("from leaf %d, the reply has %d bytes, expected at most %d", earlierCount, size, maxSize)
		}
	}
}

func FuzzPackedOpened(f *testing.F) {
	codes := []protocol.Code{protocol.CodeOK, protocol.CodeEscrowLimit, protocol.CodeOK, protocol.CodeOK}
	request, reply := buildOpened(rand.New(rand.NewPCG(7, 8)), codes, payword.CommitmentsPerSignature-2, 3)
	f.Add(codec.Append(nil, &protocol.PackedOpened{Reply: reply}))
	f.Fuzz(func(t *testing.T, body []byte) {
		decoded := new(protocol.Opened)
		if codec.Decode(body, &protocol.PackedOpened{Reply: decoded, Request: request}) != nil {
			return
		}
		for index, result := range decoded.Results {
			isSigned := result.Code == protocol.CodeOK && result.Commitment.Verify(commitmentKey.Public().(ed25519.PublicKey)) == nil
			if isSigned && result.Commitment.Terms != reply.Results[index].Commitment.Terms {
				t.Errorf("result %d has a valid signature on the terms %+v", index, result.Commitment.Terms)
			}
		}
	})
}

func TestUnpackReplyAcceptsEachKindOfRequest(t *testing.T) {
	open, opened := buildOpened(rand.New(rand.NewPCG(9, 10)), make([]protocol.Code, 3), 5, 5)
	joined, refusal := &protocol.Joined{Opened: *opened, PairingDelayMillis: 7}, protocol.NewError(protocol.CodeFrozen)
	for _, testCase := range []struct{ request, reply, expected protocol.Message }{
		{open, &protocol.PackedOpened{Reply: opened}, opened},
		{&protocol.ReleaseOpen{Open: *open}, &protocol.PackedOpened{Reply: opened}, opened},
		{&protocol.Join{Open: *open}, &protocol.PackedJoined{Reply: joined}, joined},
		{open, refusal, refusal},
	} {
		unpacked, err := protocol.UnpackReply(protocol.AppendMessage(nil, 4, testCase.request), protocol.AppendMessage(nil, 4, testCase.reply))
		if err != nil || !bytes.Equal(unpacked, protocol.AppendMessage(nil, 4, testCase.expected)) {
			t.Errorf("the %T for a %T is unpacked to %x (%v)", testCase.reply, testCase.request, unpacked, err)
		}
	}
}
