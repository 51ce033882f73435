package harness

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/network"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/internal/load/verify"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	loginLifetime      = 4 * time.Hour
	unusedSaveInterval = 24 * time.Hour
	// balanceReadInterval is the mean number of acknowledged redemptions for each
	// balance read. The read follows an acknowledgement at once, to expose a stale one.
	balanceReadInterval = 128
	// returnPeriod is the time after a disconnect event or a gateway fault that UndisturbedLatency covers.
	returnPeriod = 90 * time.Second
	// matchTimeout is the time after which a joiner without a commitment counts as unmatched.
	matchTimeout = 5 * time.Second
	// joinPeriod is the time from the start of a title in which the frames of pairing count towards the join.
	joinPeriod = 15 * time.Second
)

// session is one running Session. It observes the session's client.
type session struct {
	generator *generator
	account   *account
	dueAt     time.Time
	// viewer is set before isStarted, and before the session is published in generator.sessions.
	viewer    Viewer
	isStarted atomic.Bool
	// titleStartedAt is dueAt, or the time of the session's last switch.
	titleStartedAt atomic.Pointer[time.Time]
	// reconnectAt is the end of the session's last disconnect event, or nil.
	reconnectAt atomic.Pointer[time.Time]
	// configuredAddress stands for a name with one IP address for each host.
	configuredAddress   string
	configuredDialCount atomic.Int32
	// loss is set once a fault has taken the session's gateway.
	loss atomic.Pointer[gatewayLoss]
	// otherPendingCount is the sum of the calls of Session.AddPendingRedemptions.
	otherPendingCount    int
	isFirstCommitmentDue atomic.Bool
	// Only the client's callbacks, which are serial, use isRefusedByEscrow.
	isRefusedByEscrow bool
}

// newClientConfig returns the configuration that all clients of an account share.
func (g *generator) newClientConfig(a *account) client.Config {
	dialTCP := func(ctx context.Context, _, address string) (net.Conn, error) { return g.dialService(ctx, a, address) }
	return client.Config{
		Login: func(context.Context) (string, error) {
			return g.issuer.IssueToken(a.subject, loginLifetime, auth.Claims{})
		},
		Dialer:     &client.TLSDialer{TLS: g.viewerTLS, DialTCP: dialTCP, LookupHost: g.lookupHost},
		GatewayKey: g.gatewayKey,
		Logger:     g.clientLogger,
	}
}

// startSession performs a Resume, Linger, Arrive or Return.
func (g *generator) startSession(action schedule.Action, dueAt time.Time) (*session, error) {
	s, description := g.newSession(action, dueAt)
	s.account.record.RecordOutage(time.Now())
	var err error
	if s.viewer, err = g.driver.StartViewer(description); err != nil {
		return nil, err
	}
	s.isStarted.Store(true)
	g.sessions[action.Viewer].Store(s)
	isJoiner := action.Kind == schedule.Arrive && action.At+matchTimeout < g.Workload.Duration.Duration()
	if isJoiner && s.account.isFunded && s.account.Behavior == workload.Honest {
		time.AfterFunc(time.Until(dueAt.Add(matchTimeout)), s.recordMatch)
	}
	return s, nil
}

func (s *session) recordMatch() {
	s.generator.Recorder.AddCountAt(s.dueAt, measure.FundedJoiners, 1)
	if s.isFirstCommitmentDue.Load() {
		s.generator.Recorder.AddCountAt(s.dueAt, measure.UnmatchedJoiners, 1)
	}
}

func (g *generator) newSession(action schedule.Action, dueAt time.Time) (*session, *Session) {
	a := g.accounts[action.Viewer]
	if a.wallet == nil {
		a.wallet = new(client.MemoryStore)
	}
	s := &session{generator: g, account: a, dueAt: dueAt, configuredAddress: g.drawGatewayAddress()}
	s.titleStartedAt.Store(&s.dueAt)
	s.isFirstCommitmentDue.Store(action.Kind == schedule.Arrive)
	configuration := g.newClientConfig(a)
	configuration.Wallet, configuration.Address = a.wallet, s.configuredAddress
	dialer := &client.TLSDialer{TLS: g.viewerTLS, DialTCP: s.dialGateway, LookupHost: g.lookupHost}
	if g.RoundTrip > 0 {
		dialer = network.DelayDialer(dialer, g.RoundTrip)
	}
	configuration.Dialer, configuration.Directory = dialer, g.newDirectorySource(dialer)
	configuration.Observer = client.Observer{
		Open: s.observeOpen, Redeem: s.observeRedemption, Balance: s.observeBalance, Frame: s.observeFrame,
	}
	if !a.reloadsWallet {
		// Background saves are invisible unless the wallet is read again.
		configuration.Policy.SaveInterval = unusedSaveInterval
	}
	return s, &Session{
		Viewer: a.Viewer, Upload: g.Workload.UploadClasses[a.Class], Swarm: g.getSwarmName(a.Title),
		Position: action.Position, Played: action.For, Kind: action.Kind, DueAt: dueAt, IsFunded: a.isFunded,
		FindNextTitle: s.findNextTitle, Client: configuration,
		IsCutOff:              s.isCutOff,
		AddPendingRedemptions: func(count int) { s.otherPendingCount += count },
	}
}

func (s *session) dialGateway(ctx context.Context, _, address string) (net.Conn, error) {
	s.recordDial(time.Now())
	if address == s.configuredAddress {
		address = s.generator.findLaterHost(address, int(s.configuredDialCount.Add(1)-1))
	}
	return s.generator.dialService(ctx, s.account, address)
}

// leave ends the session in order, and records what remains in its wallet.
func (s *session) leave(ctx context.Context) {
	startedAt := time.Now()
	if err := s.viewer.Leave(ctx); err != nil {
		s.generator.Logger.Debug("viewer did not finish its redemptions", "account", s.account.record.ID(), "error", err)
		s.account.record.RecordUnknownOutcome()
	}
	pendingCount := s.viewer.Client().Stats().PendingRedemptions + s.otherPendingCount
	s.account.record.RecordExit(startedAt, pendingCount)
	s.generator.Recorder.AddCount(measure.RedemptionsPending, int64(pendingCount))
}

// switchTitle starts the next episode, to which the account also returns after an abrupt exit.
func (s *session) switchTitle(title int32, dueAt time.Time) {
	s.account.Title = title
	s.titleStartedAt.Store(&dueAt)
	s.generator.Recorder.AddCountAt(dueAt, measure.TitleSwitches, 1)
	s.generator.exits.Go(s.viewer.SwitchTitle(title))
}

func (s *session) abort() {
	s.viewer.Abort()
	s.account.record.RecordCrash()
}

// disconnect cuts the session off from the gateways until reconnectAt, and
// measures how long its next login takes from then.
func (s *session) disconnect(ctx context.Context, reconnectAt time.Time) {
	s.reconnectAt.Store(&reconnectAt)
	s.generator.reconnectAt.Store(&reconnectAt)
	s.account.record.RecordOutage(reconnectAt)
	s.viewer.Client().Disconnect(time.Until(reconnectAt) + connectTimeout)
	time.AfterFunc(time.Until(reconnectAt), func() {
		// The wait for a permit counts in the latency.
		s.generator.returnPermits <- struct{}{}
		defer func() { <-s.generator.returnPermits }()
		if s.reconnectAt.Load() == &reconnectAt && !s.viewer.Client().Connected() {
			s.viewer.Client().Disconnect(0)
		}
		if s.viewer.Client().WaitConnected(ctx) == nil {
			s.generator.Recorder.AddSample(reconnectAt, measure.ReconnectLatency, time.Since(reconnectAt))
		}
	})
}

func (s *session) isCutOff() bool {
	reconnectAt := s.reconnectAt.Load()
	return reconnectAt != nil && time.Now().Before(*reconnectAt)
}

func (s *session) recordLatency(distribution measure.Distribution, dueAt, doneAt time.Time) {
	if reconnectAt := s.reconnectAt.Load(); reconnectAt != nil && dueAt.Before(*reconnectAt) && doneAt.After(*reconnectAt) {
		distribution, dueAt = measure.DeferredLatency, *reconnectAt
	} else if s.loss.Load().hasDelayed(dueAt) {
		distribution = measure.DeferredLatency
	}
	s.generator.Recorder.AddSample(dueAt, distribution, doneAt.Sub(dueAt))
	if s.account.Behavior == workload.Honest && (distribution == measure.OpenLatency || distribution == measure.RedeemLatency) {
		s.generator.Recorder.AddSample(dueAt, measure.HonestLatency, doneAt.Sub(dueAt))
	}
	if s.isUndisturbed(dueAt) || s.isSparedByFault(dueAt) {
		s.generator.Recorder.AddSample(dueAt, measure.UndisturbedLatency, doneAt.Sub(dueAt))
	}
}

// isUndisturbed reports whether, at dueAt, other viewers are returning from a
// disconnect event that spared this session.
func (s *session) isUndisturbed(dueAt time.Time) bool {
	reconnectAt := s.generator.reconnectAt.Load()
	return reconnectAt != nil && s.reconnectAt.Load() == nil && s.dueAt.Before(*reconnectAt) &&
		dueAt.After(*reconnectAt) && dueAt.Sub(*reconnectAt) < returnPeriod
}

// observeFrame separates the pairing of a viewer that has just started a title from later replacements.
func (s *session) observeFrame(cause client.FrameCause) {
	name := string(cause)
	if cause == client.FrameCausePairing {
		name = "replacement"
		if time.Since(*s.titleStartedAt.Load()) < joinPeriod {
			name = string(client.FrameCauseJoin)
		}
	}
	s.generator.Recorder.AddCount(measure.FormatFrameCounter(name), 1)
}

func (s *session) observeOpen(event client.OpenEvent) {
	recorder, isFundedAndHonest := s.generator.Recorder, s.account.isFunded && s.account.Behavior == workload.Honest
	s.recordLatency(measure.OpenLatency, event.DueAt, event.DoneAt)
	if event.Code != protocol.CodeOK {
		recorder.AddCountAt(event.DoneAt, measure.OpensRefused, 1)
		s.account.record.RecordRefusedOpen(event.Code)
		isEscrowed := event.Code == protocol.CodeEscrowLimit || event.Code == protocol.CodeInsufficientFunds && event.Balance.Escrow > 0
		if isEscrowed && isFundedAndHonest && !s.isRefusedByEscrow {
			s.isRefusedByEscrow = true
			recorder.AddCountAt(event.DoneAt, measure.EscrowRefusedViewers, 1)
		}
		return
	}
	s.generator.Book.RecordOpened(&event.Terms)
	recorder.AddCountAt(event.DoneAt, measure.ChainsOpened, 1)
	if s.isFirstCommitmentDue.Swap(false) {
		s.recordLatency(measure.FirstCommitmentLatency, s.dueAt, event.DoneAt)
	}
}

func (s *session) observeRedemption(event client.RedeemEvent) {
	g := s.generator
	g.Book.RecordOpened(&event.Terms)
	g.Book.RecordRedemption(verify.Redemption{
		Chain: event.Terms.Chain, Index: event.Index, Final: event.Final,
		IsValid: true, FromPayer: event.Source == client.SourcePayer, Code: event.Code, CreditedCount: event.CreditedCount,
	})
	if event.Code.Retryable() {
		return
	}
	s.recordLatency(measure.RedeemLatency, event.DueAt, event.DoneAt)
	if !event.Acknowledged {
		g.Recorder.AddCountAt(event.DoneAt, measure.RedemptionsRefused, 1)
		return
	}
	g.Recorder.AddCountAt(event.DoneAt, measure.RedemptionsAcknowledged, 1)
	if rand.N(balanceReadInterval) == 0 && g.sessions[s.account.localIndex].Load() == s {
		go s.readBalance()
	}
}

func (s *session) readBalance() {
	// observeBalance checks the result. A read may fail: it must only never be stale.
	if _, err := s.viewer.Client().GetBalance(context.Background()); err != nil {
		s.generator.Logger.Debug("balance read failed", "account", s.account.record.ID(), "error", err)
	}
}

func (s *session) observeBalance(event client.BalanceEvent) {
	s.account.record.RecordBalance(event.Balance, event.SentAt, event.Read)
	if event.Read {
		s.recordLatency(measure.BalanceLatency, event.DueAt, event.DoneAt)
	}
}
