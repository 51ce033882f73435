package ledger

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

type modelChain struct {
	terms payword.Terms
	mark  uint16
	final bool
	// isLost is set if a restore has dropped the open.
	isLost bool
	// openedAt is the serving time of the payee's shard when the chain was opened.
	openedAt time.Duration
	// window is the sum of the windows of the payer's shard at that time.
	window time.Duration
	// indexKeptUntil is the serving time of the payee's shard before which a closed chain must still have its index.
	indexKeptUntil time.Duration
}

// packet is a settlement message, or without one, the cursor that answers it.
type packet struct {
	source, destination uint16
	message             []byte
	cursor              Cursor
}

// sessionRequest is an open, a spend or a purchase with its first result.
type sessionRequest struct {
	device   *device
	session  payword.SessionID
	sequence uint32
	send     func() Result
	result   Result
}

// sendInSession returns the result of send, which uses the last sequence of d, and keeps it for stepRetryInSession.
func (s *simulation) sendInSession(d *device, send func() Result) Result {
	result := send()
	s.sessionRequests = append(s.sessionRequests, sessionRequest{d, d.session, d.sequence, send, result})
	return result
}

func (s *simulation) stepRetryInSession() {
	if len(s.sessionRequests) == 0 {
		return
	}
	request := drawElement(s.random, s.sessionRequests)
	d, first := request.device, request.result
	balance, retry := s.getBalance(d.account), request.send()
	switch {
	case request.session != d.session:
		expectEqual(s.t, "code in a session of an earlier generation", retry.Code, protocol.CodeUnknownSession)
	case request.sequence < d.sequence:
		expectEqual(s.t, "code of an overtaken request", retry.Code, protocol.CodeStaleSequence)
	case retry.Code != first.Code || retry.Tariff != first.Tariff || retry.ExpiresAt != first.ExpiresAt || !slices.Equal(retry.Grants, first.Grants) ||
		first.Assignment != nil && *retry.Assignment != *first.Assignment:
		s.t.Fatalf("retry returned %+v, expected %+v", retry, first)
	}
	expectEqual(s.t, "balance after a retry", s.getBalance(d.account), balance)
}

func (s *simulation) stepStartSession() {
	index := s.random.IntN(len(s.devices))
	started := s.startDevice(s.devices[index].account)
	if slices.ContainsFunc(s.allDevices, func(d *device) bool { return d.session == started.session }) {
		s.t.Fatalf("session %+v was issued twice", started.session)
	}
	s.devices[index], s.allDevices = started, append(s.allDevices, started)
}

// drawOpen also changes the tariff.
func (s *simulation) drawOpen(d *device, maxChainCount int) *protocol.Open {
	s.tariff.Price = 1 + s.random.Uint32N(200)
	s.tariff.Fee = s.random.Uint32N(s.tariff.Price + 1)
	request := d.buildOpen(payword.AccountID{}, make([]uint16, 1+s.random.IntN(maxChainCount))...)
	for index := range request.Chains {
		request.Chains[index].Payee.Account, request.Chains[index].Length = s.drawDevice().account, uint16(1+s.random.IntN(64))
	}
	return request
}

func (s *simulation) stepOpen() {
	d := s.drawDevice()
	request := s.drawOpen(d, protocol.MaxChainsPerOpen)
	s.recordGrants(d, request, s.sendInSession(d, func() Result { return d.applyOpen(request) }))
}

func (s *simulation) stepOpenAssigned() {
	d := s.drawDevice()
	if !s.isSupported(d.account, &op.OpenAssigned{}) {
		return
	}
	request := s.drawOpen(d, protocol.MaxChainsPerJoin)
	s.recordGrants(d, request, s.sendInSession(d, func() Result {
		return s.applyBatch(s.findShard(d.account), func(b *Batch) {
			b.OpenAssigned(d.account, request, protocol.PeerID(s.random.Uint64()), make([]protocol.PeerID, len(request.Chains)))
		})
	}))
	request.Chains[0].Payee.Account = s.drawDevice().account // The payees of a retry are ignored.
}

func (s *simulation) recordGrants(d *device, request *protocol.Open, result Result) {
	expectEqual(s.t, "code of an open", result.Code, protocol.CodeOK)
	for index, grant := range result.Grants {
		chain := request.Chains[index]
		expectEqual(s.t, "chain is forbidden", grant.Code == protocol.CodeForbidden || grant.Code == protocol.CodeInvalidArgument, chain.Payee.Account == d.account)
		expectEqual(s.t, "payer is frozen", grant.Code == protocol.CodeFrozen, s.accounts[d.account].isFrozen && chain.Payee.Account != d.account)
		if grant.Code != protocol.CodeOK {
			continue
		}
		if s.chainIDs[grant.Chain] || grant.Length == 0 || grant.Length > chain.Length {
			s.t.Fatalf("grant %+v reuses an ID or does not fit the requested length %d", grant, chain.Length)
		}
		s.chainIDs[grant.Chain] = true
		s.chains = append(s.chains, &modelChain{
			terms: buildTerms(d.account, chain.Payee.Account, s.tariff, grant), openedAt: s.shards[grant.Chain.PayeeShard].servingTime,
			window: s.shards[grant.Chain.PayerShard].policy.sealDelay(),
		})
	}
}

func (s *simulation) stepRedeem() {
	if len(s.chains) == 0 {
		return
	}
	chain := drawElement(s.random, s.chains)
	terms := chain.terms
	index, final := uint16(s.random.IntN(int(terms.Length)+1)), s.random.IntN(2) == 0
	credit := s.applyRedemption(terms, index, final)
	payeeShard := s.shards[terms.Chain.PayeeShard]
	switch {
	case chain.isLost:
		expected := Credit{Code: protocol.CodeChainLost}
		if credit.Index.IsKnown {
			expected.Index = protocol.NewKnownIndex(chain.mark)
		}
		expectEqual(s.t, "credit of a lost chain", credit, expected)
	case credit == Credit{Code: protocol.CodeExpired}:
		if age := payeeShard.servingTime - chain.openedAt; age < chain.window {
			s.t.Fatalf("chain %v expired after only %v", terms.Chain, age)
		}
		chain.final = true
	case chain.final && !credit.WasFinalized && payeeShard.precedesLastRestore(terms.Chain.Generation):
		expectEqual(s.t, "credit of a chain that was closed before a restore", credit, Credit{Code: protocol.CodeAlreadyFinal})
	case chain.final:
		expected := Credit{Code: protocol.CodeAlreadyFinal, WasFinalized: true}
		if credit.Index.IsKnown || payeeShard.servingTime < chain.indexKeptUntil {
			expected.Index = protocol.NewKnownIndex(chain.mark)
		}
		expectEqual(s.t, "credit of a closed chain", credit, expected)
	default:
		tokenCount := max(index, chain.mark) - chain.mark
		expectEqual(s.t, "credit", credit, Credit{TokenCount: tokenCount, Index: protocol.NewKnownIndex(chain.mark + tokenCount)})
		chain.mark, chain.final = chain.mark+tokenCount, final
		if final && payeeShard.version >= op.Version5 {
			chain.indexKeptUntil = payeeShard.servingTime + protocol.ClosedIndexRetention
		}
		earned, payee := int64(tokenCount)*int64(terms.Price-terms.Fee), s.accounts[terms.Payee.Account]
		s.accounts[terms.Payer].addCredit(terms.Class, -int64(tokenCount)*int64(terms.Price))
		payee.addCredit(terms.Class, earned)
		payee.earned += earned
	}
}

func (s *simulation) stepTick() {
	shard, elapsed := s.drawShard(), time.Duration(s.random.Int64N(int64(3*time.Second)))
	s.applyBatch(shard, func(b *Batch) {
		// It draws no number of its own, which would change the runs of the regression seeds.
		if elapsed%8 == 0 && s.shards[shard].version >= op.Version4 {
			b.Append(&op.SkipChainNumbers{})
		}
		if elapsed%4 == 1 && s.shards[shard].version >= op.Version5 {
			b.Append(&op.SetWriter{Writer: op.WriterID(elapsed)})
			b.Append(&op.ConfirmTime{})
		}
		b.Append(&op.Tick{Elapsed: elapsed})
	})
}

func (s *simulation) stepSend() {
	source, destination := s.drawShard(), s.drawShard()
	if message, itemCount := s.shards[source].AppendSettlement(nil, destination, s.cursors[[2]uint16{source, destination}]); itemCount > 0 {
		s.packets = append(s.packets, packet{source: source, destination: destination, message: message})
	}
}

// stepReceive delivers any packet that was ever sent, so packets are delayed,
// repeated, reordered and lost.
func (s *simulation) stepReceive() {
	if len(s.packets) == 0 {
		return
	}
	received := drawElement(s.random, s.packets)
	if received.message != nil {
		cursor := s.applyBatch(received.destination, func(b *Batch) { b.Append(&op.Deliver{Message: received.message}) }).Cursor
		s.packets = append(s.packets, packet{source: received.source, destination: received.destination, cursor: cursor})
		return
	}
	s.cursors[[2]uint16{received.source, received.destination}] = received.cursor
	if s.random.IntN(2) == 0 {
		s.applyBatch(received.source, func(b *Batch) { b.Append(received.cursor.BuildAcknowledge(received.destination)) })
	}
}

// stepAudit reads the shards at different times, with payments in between.
func (s *simulation) stepAudit() {
	var reports []Report
	for _, shard := range s.shards {
		snapshot := shard.Snapshot()
		s.stepOpen()
		s.stepRedeem()
		s.stepSend()
		s.stepReceive()
		reports = append(reports, snapshot.Report())
		snapshot.Release()
	}
	if result := Audit(s.earlierReport, reports); !result.Balanced {
		s.t.Fatalf("Audit found violations %q", result.Violations)
	}
	s.earlierReport = reports
}

func (s *simulation) stepSetPolicy() {
	policy := DefaultPolicy()
	useShortWindows(&policy)
	policy.RedemptionWindow = time.Duration(10+s.random.IntN(20)) * time.Second
	s.applyBatch(s.drawShard(), func(b *Batch) { b.SetPolicy(policy) })
}

// stepRestore restores the cluster to its current state, after a copy of one shard has opened further chains.
func (s *simulation) stepRestore() {
	if s.random.IntN(3) > 0 {
		return
	}
	s.expectEqualFollowers()
	d, chainCount := *s.drawDevice(), len(s.chains)
	d.fixture = newFixture(s.t, s.shardCount())
	restoreShard(s.t, d.shards[s.findShard(d.account)], encodeSnapshot(s.t, s.shards[s.findShard(d.account)].Snapshot()))
	request := s.drawOpen(&d, protocol.MaxChainsPerOpen)
	s.recordGrants(&d, request, d.applyOpen(request))
	for _, chain := range s.chains[chainCount:] {
		chain.isLost = true
	}

	generation, incarnation := s.shards[0].generation+1+uint16(s.random.IntN(2)), 1+s.random.Uint32N(MaxIncarnation)
	if slices.ContainsFunc(s.shards, func(shard *Shard) bool { return shard.version >= op.Version3 }) {
		s.startRestoredGeneration(generation, RestoreID(s.makeReference()), incarnation)
	} else {
		// A restore of an earlier release keeps the version, and draws no RestoreID.
		for id, shard := range s.shards {
			s.applyBatch(uint16(id), func(b *Batch) { b.Append(&op.StartGeneration{Generation: generation, IsConsistent: true}) })
			for index := range shard.counterparts {
				shard.counterparts[index].currentIssued().setIncarnation(uint64(incarnation))
			}
		}
		s.drainOutboxes()
	}
	for id, shard := range s.shards {
		restoreShard(s.t, s.followers[id], encodeSnapshot(s.t, shard.Snapshot()))
	}
	for _, d := range s.allDevices {
		d.session = payword.SessionID{}
	}
	for _, d := range s.devices {
		*d = *s.startDevice(d.account)
	}
}
