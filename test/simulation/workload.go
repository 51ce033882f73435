package simulation

import (
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/replica/core"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// The windows are short, so that epochs are sealed during the faults.
const (
	spendWindow      = time.Second
	redemptionWindow = 2 * time.Second
	epochDuration    = time.Second

	accountsPerShard = 3
	// recentChainCount is the number of chains that a payee keeps redeeming.
	recentChainCount = 8
)

// operation is one ledger operation of a request.
type operation struct {
	// check, if set, runs once if the operation commits.
	check func(*ledger.Result)
	// acknowledge, if set, runs if the proposer learns the result.
	acknowledge func(*ledger.Result)
}

// request is one proposal.
type request struct {
	group                     core.GroupID
	batch                     *ledger.Batch
	operations                []operation
	committed, refused, ended bool
}

// client is an account's device. It knows only what was acknowledged to it.
type client struct {
	id      payword.AccountID
	session payword.SessionID
	// open is the last request, which is repeated until it is acknowledged.
	open             *protocol.Open
	openAcknowledged bool
	// chains holds the terms of the chains that pay this account.
	chains []payword.Terms
}

type workload struct {
	// clients is indexed by shard.
	clients      [][]*client
	active       bool
	requestCount int64
}

func (s *simulation) startWorkload() {
	s.workload = workload{clients: make([][]*client, s.layout.GroupCount), active: true}
	for count := 0; count < accountsPerShard*s.layout.GroupCount; {
		var id payword.AccountID
		for index := range id {
			id[index] = byte(s.random.Uint32())
		}
		if clients := &s.workload.clients[id.Shard(uint16(s.layout.GroupCount))]; len(*clients) < accountsPerShard {
			*clients = append(*clients, &client{id: id})
			count++
		}
	}
	s.scheduleClientRequest(choose(s, 30*time.Millisecond, 100*time.Millisecond))
}

func (s *simulation) scheduleClientRequest(maxInterval time.Duration) {
	s.schedule(s.drawDuration(0, maxInterval), func() {
		group := core.GroupID(s.random.IntN(s.layout.GroupCount))
		if p := s.chooseContact(group); p != nil && s.workload.active {
			p.submit(func() { choose(s, p.readBalance, p.proposeClientBatch, p.proposeClientBatch)(group) })
		}
		s.scheduleClientRequest(maxInterval)
	})
}

// chooseContact returns a process that claims to lead group, deposed or not,
// and sometimes any process. It may return nil.
func (s *simulation) chooseContact(group core.GroupID) *process {
	var claimants []*process
	for _, candidate := range s.servers {
		if p := candidate.process; p != nil && p.shards[group].leader == p.id {
			claimants = append(claimants, p)
		}
	}
	if len(claimants) == 0 || s.drawBool(0.02) {
		return choose(s, s.servers...).process
	}
	return choose(s, claimants...)
}

func (p *process) readBalance(group core.GroupID) {
	check := p.checker.startRead(group)
	_ = p.core.Read(group, func(err error) { // a refusal is always a correct answer
		if err == nil {
			check(p.shards[group].machine)
		}
	})
}

func (s *simulation) newRequest(group core.GroupID) *request {
	r := &request{group: group, batch: ledger.NewBatch(uint16(s.layout.GroupCount))}
	// Every entry sets the policy, so that no chain is opened under the default one.
	policy := ledger.DefaultPolicy()
	policy.SpendWindow, policy.RedemptionWindow, policy.EpochDuration = spendWindow, redemptionWindow, epochDuration
	r.batch.SetPolicy(policy)
	r.operations = append(r.operations, operation{})
	return r
}

// finishEntry returns the entry of r, dated by the server's wall clock.
func (s *server) finishEntry(r *request) []byte {
	s.workload.requestCount++
	tariff := ledger.DefaultTariff()
	tariff.Price += s.random.Uint32N(3)
	tariff.QualityPrice = uint32(s.workload.requestCount) // unused, and makes the entry unique
	entry := r.batch.Finish(time.Unix(1_800_000_000, 0).Add(s.now+s.clockOffset), tariff)
	s.checker.requests[string(entry)] = r
	return entry
}

func (p *process) propose(r *request) {
	m := p.shards[r.group].machine
	done := func(err error) {
		p.checker.checkOutcome(r, m, err)
		for position, op := range r.operations {
			if err == nil && op.acknowledge != nil {
				op.acknowledge(&m.results.Operations[position])
			}
		}
	}
	if err := p.core.Propose(r.group, core.Proposal{Data: p.finishEntry(r), Context: r, Done: done}); err != nil {
		done(err)
	}
}

func (p *process) proposeClientBatch(group core.GroupID) {
	r := p.newRequest(group)
	for range 1 + p.random.IntN(4) {
		c := choose(p.simulation, p.workload.clients[group]...)
		switch draw := p.random.IntN(10); {
		case c.session == payword.SessionID{}:
			r.batch.Append(&op.StartSession{Account: c.id})
			r.operations = append(r.operations, operation{acknowledge: func(result *ledger.Result) { c.session = result.Session }})
		case draw == 0:
			p.addDeposit(r, c)
		case draw < 4 || len(c.chains) == 0:
			p.addOpen(r, c)
		default:
			p.addRedemption(r, c)
		}
	}
	p.propose(r)
}

func (s *simulation) addDeposit(r *request, c *client) {
	number := s.random.IntN(12) // so references repeat
	deposit := &op.Deposit{
		Account: c.id, Reference: op.HashReference(fmt.Sprint(c.id, number)),
		Amount: int64(5000 * (number + 1)), Class: []payword.Class{payword.Cash, payword.Promo}[number%2],
	}
	r.batch.Append(deposit)
	r.operations = append(r.operations, operation{check: func(result *ledger.Result) { s.checker.model.checkDeposit(deposit, result) }})
}

func (s *simulation) addOpen(r *request, c *client) {
	payee := choose(s, choose(s, s.workload.clients...)...)
	if c.open == nil || c.openAcknowledged && s.drawBool(0.9) {
		next := &protocol.Open{Session: c.session, Sequence: 1, UseCash: true, Chains: []protocol.ChainRequest{
			{Payee: payword.Handle{Account: payee.id}, Length: uint16(1 + s.random.IntN(40))},
		}}
		if c.open != nil {
			next.Sequence = c.open.Sequence + 1
		}
		c.open, c.openAcknowledged = next, false
	}
	open, proposedAt := c.open, s.now
	r.batch.Open(c.id, open)
	r.operations = append(r.operations, operation{
		check: func(result *ledger.Result) { s.checker.model.checkOpen(c.id, proposedAt, result) },
		acknowledge: func(result *ledger.Result) {
			c.openAcknowledged = c.openAcknowledged || c.open == open
			if result.Code == protocol.CodeOK && result.Grants[0].Code == protocol.CodeOK {
				s.deliverCommitment(open.Chains[0].Payee, result)
			}
		},
	})
}

func (s *simulation) deliverCommitment(payee payword.Handle, result *ledger.Result) {
	grant := result.Grants[0]
	for _, c := range s.workload.clients[grant.Chain.PayeeShard] {
		if c.id == payee.Account {
			c.chains = append(c.chains[max(len(c.chains)-recentChainCount, 0):], payword.Terms{
				Chain: grant.Chain, Length: grant.Length, Class: grant.Class, Price: result.Tariff.Price, Fee: result.Tariff.Fee, Payee: payee,
			})
		}
	}
}

// addRedemption redeems any index of a recent chain, so it covers replays,
// lower indexes, and closed and sealed chains.
func (s *simulation) addRedemption(r *request, c *client) {
	terms := choose(s, c.chains...)
	redemption := payword.Redemption{Terms: terms, Index: uint16(s.random.IntN(int(terms.Length) + 1)), Final: s.drawBool(0.2)}
	r.batch.Redeem(c.id, []payword.Redemption{redemption})
	r.operations = append(r.operations, operation{check: func(result *ledger.Result) { s.checker.model.checkRedemption(&redemption, result) }})
}
