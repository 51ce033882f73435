package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// replyTimeout is far longer than any pause, so it ends only dropped requests.
	replyTimeout  = 30 * time.Second
	retryInterval = 50 * time.Millisecond
	// maxIdleTime is just below the 3 s for which a stopping server keeps an idle connection open.
	maxIdleTime = 2500 * time.Millisecond
)

// recorder sends operations and records their attempts.
type recorder struct {
	startTime         time.Time
	logins            []*login
	gateways, brokers []endpoint
	// sockets is the part of gateways that are WebSockets, and webServers is every other endpoint.
	sockets, webServers []endpoint
	transport           replaceableTransport
	// isMixed is true until every shard is upgraded, and holdsUpgrade while a
	// broker of the earlier release prevents that.
	isMixed, holdsUpgrade atomic.Bool

	// mutex guards history. Until the run ends, the attempts of an operation
	// belong to the goroutine that sends it.
	mutex   sync.Mutex
	history History
}

// newRecorder prepares accountCount accounts. Its connections end with ctx.
func newRecorder(ctx context.Context, settings *config.Cluster, accountCount int) (*recorder, error) {
	r := &recorder{startTime: time.Now()}
	r.history.StartTime = r.startTime
	r.history.ExpiryWindow = settings.Payments.SpendWindow + settings.Payments.RedemptionWindow
	issuer, err := settings.LoadLoginIssuer()
	if err != nil {
		return nil, err
	}
	client := &http.Client{Transport: &r.transport}
	for _, node := range settings.Gateways {
		api, sockets := &httpEndpoint{node, client}, &socketEndpoint{node: node, client: client, lifetime: ctx, sockets: map[*login]*socket{}}
		r.gateways, r.webServers, r.sockets = append(r.gateways, api, sockets), append(r.webServers, api), append(r.sockets, sockets)
	}
	for _, node := range settings.Brokers {
		r.brokers = append(r.brokers, &adminEndpoint{node: node})
	}
	r.webServers = append(r.webServers, r.brokers...)
	if err := r.loadAuthorities(ctx, settings); err != nil {
		return nil, err
	}
	for index := range accountCount {
		account := &login{subject: fmt.Sprintf("account-%d", index)}
		if account.token, err = issuer.IssueToken(account.subject, 24*time.Hour, auth.Claims{}); err != nil {
			return nil, err
		}
		var reply struct {
			Account    payword.AccountID   `json:"account"`
			Parameters protocol.Parameters `json:"parameters"`
		}
		if err := r.gateways[0].(*httpEndpoint).call(ctx, account, http.MethodGet, "/v1/account", nil, &reply); err != nil {
			return nil, fmt.Errorf("get the account of %s: %w", account.subject, err)
		}
		account.id, r.history.Parameters = reply.Account, reply.Parameters
		r.logins, r.history.Accounts = append(r.logins, account), append(r.history.Accounts, account.id)
	}
	return r, nil
}

// loadAuthorities makes new connections trust what ca.crt holds now.
func (r *recorder) loadAuthorities(ctx context.Context, settings *config.Cluster) error {
	tlsConfig, err := settings.LoadViewerTLS()
	if err != nil {
		return err
	}
	transport := &http.Transport{TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: 64}
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	r.transport.Store(transport)
	for _, broker := range r.brokers {
		err = errors.Join(err, broker.(*adminEndpoint).replaceClient(*settings))
	}
	return err
}

type replaceableTransport struct{ atomic.Pointer[http.Transport] }

func (t *replaceableTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return t.Load().RoundTrip(request)
}

func (r *recorder) readClock() time.Duration { return time.Since(r.startTime) }

// addOperation assigns o its ID.
func (r *recorder) addOperation(o *Operation) *Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	o.ID = len(r.history.Operations)
	r.history.Operations = append(r.history.Operations, o)
	return o
}

// sendOnce makes and records one attempt.
func (r *recorder) sendOnce(ctx context.Context, o *Operation, target endpoint, timeout time.Duration) *Attempt {
	attemptContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	attempt := Attempt{Call: r.readClock()}
	var sent atomic.Bool
	if err := target.send(traceRequest(attemptContext, &sent), r.logins[o.Sender], o, &attempt); err != nil {
		attempt = Attempt{Call: attempt.Call, Code: protocol.CodeUnknown, Message: err.Error()}
		if refusal, ok := errors.AsType[*protocol.Error](err); ok {
			attempt.Code = refusal.Reason
		}
		attempt.Unanswered = timeout == replyTimeout && attemptContext.Err() != nil && ctx.Err() == nil
	}
	if isTemporaryRefusal(o, &attempt) {
		attempt = Attempt{Call: attempt.Call, Code: protocol.CodeUnavailable, Message: "refused for now with " + attempt.listCodes()[0].String()}
		sent.Store(false)
	}
	deadline, _ := attemptContext.Deadline()
	// The upgrade request of a join is traced too, but a restart may close any WebSocket.
	_, isJoin := target.(*joinEndpoint)
	attempt.Delivered = !isJoin && sent.Load() && attemptContext.Err() == nil && time.Now().Before(deadline)
	attempt.Endpoint, attempt.Return = target.String(), r.readClock()
	o.Attempts = append(o.Attempts, attempt)
	return &o.Attempts[len(o.Attempts)-1]
}

// isTemporaryRefusal reports whether attempt has a final code that does not decide the
// outcome of o, because another copy of o may still succeed.
// Only one leader knows of a retirement.
func isTemporaryRefusal(o *Operation, attempt *Attempt) bool {
	return o.Permission != nil && attempt.listCodes()[0] == protocol.CodeForbidden
}

// traceRequest sets sent once an HTTP request is written, unless its connection
// was idle for so long that a stopping server may be closing it.
func traceRequest(ctx context.Context, sent *atomic.Bool) context.Context {
	var recentlyUsed atomic.Bool
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		// The transport repeats a read on another connection by itself.
		GetConn:      func(string) { sent.Store(false) },
		GotConn:      func(info httptrace.GotConnInfo) { recentlyUsed.Store(info.IdleTime < maxIdleTime) },
		WroteHeaders: func() { sent.Store(recentlyUsed.Load()) },
	})
}

// sendUntilDefinite repeats o at random endpoints until an attempt is definite,
// and returns that attempt. It returns nil if ctx ends, or if it abandons an
// operation of which every attempt was refused; abandonPercent is the
// probability of that after each such refusal.
func (r *recorder) sendUntilDefinite(ctx context.Context, random *rand.Rand, o *Operation, abandonPercent int) *Attempt {
	endpoints := r.gateways
	switch {
	case o.Deposit != nil:
		endpoints = r.brokers
	case o.Kind == KindRetire:
		endpoints = r.sockets
	case o.Kind == KindStatement:
		endpoints = r.webServers
	}
	for ctx.Err() == nil {
		if o.Permission != nil {
			r.retireHandles(ctx, random, o.Account, o.Permission)
		}
		// A very short timeout loses the reply, and lets the retry race the original.
		timeout := replyTimeout
		if drawPercent(random, 10) {
			timeout = drawDuration(random, 0, 40*time.Millisecond)
		}
		target := drawElement(random, endpoints)
		if o.JoinPayee != nil {
			target = &joinEndpoint{drawElement(random, r.sockets).(*socketEndpoint), drawElement(random, r.sockets).(*socketEndpoint), r.logins[*o.JoinPayee]}
		}
		attempt := r.sendOnce(ctx, o, target, timeout)
		if attempt.isDefinite() {
			return attempt
		}
		onlyRefused := !slices.ContainsFunc(o.Attempts, func(a Attempt) bool { return a.Code == protocol.CodeOK || a.isUnknown() })
		if timeout == replyTimeout {
			_ = sleep.For(ctx, retryInterval)
		}
		if onlyRefused && drawPercent(random, abandonPercent) {
			break
		}
	}
	return nil
}

func drawPercent(random *rand.Rand, percent int) bool { return random.IntN(100) < percent }

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}
