package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
)

// fetchTimeout limits a call of Config.Login or Config.Directory.
const fetchTimeout = 8 * time.Second

// dialFailure describes a dial that has failed, or a link that has ended.
type dialFailure struct {
	timing.DialFailure
	err error
}

// dialAttempt is one attempt at a connection.
type dialAttempt struct {
	// fallbackAddress, unless it is empty, is tried too if the host at address is silent. Only a
	// TLSDialer uses it and tcpTimeout, and leaves the address that has accepted in address.
	address, fallbackAddress string
	tcpTimeout               time.Duration
	// A TLSDialer tries linkHost, that of the failing link or dial, last, and sets host to the one that has accepted, or else to the last that it has tried.
	linkHost, host string
	// handshakeHost is host once that has accepted. Other goroutines may read it during the dial.
	handshakeHost atomic.Value
	// timeout limits the dial and its login.
	timeout   time.Duration
	startedAt time.Time
	// hasPromptHandshake is set if the Dialer has returned a Conn within timing.SingleSYNTimeout. A browser's shows no handshake.
	hasPromptHandshake bool
	// The remaining fields are those of dialFailure.
	isAccepted, hasFetchFailed bool
}

// describeFailure classifies err, which has ended the attempt before a login.
func (a *dialAttempt) describeFailure(err error, now time.Time) dialFailure {
	var duration time.Duration
	if !a.startedAt.IsZero() {
		duration = now.Sub(a.startedAt)
	}
	isTimeout := duration >= timing.DialTimeout/2 || errors.Is(err, context.DeadlineExceeded) || !a.isAccepted && duration >= a.tcpTimeout
	failure := timing.DialFailure{
		IsAccepted: a.isAccepted, HasFetchFailed: a.hasFetchFailed, AdmissionWait: max(duration-timing.DialTimeout, 0),
		IsSlow: isTimeout || duration >= timing.SlowFailureTime, IsTimeout: isTimeout,
	}
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
		failure.RetryAfter, failure.IsUnavailable = refusal.RetryAfter(), isUnavailable(refusal)
	}
	return dialFailure{failure, err}
}

// runUnlocked calls work with mutex released, on another goroutine: a handshake needs a
// deep stack, which the long-lived reader should not keep.
func (n *connection) runUnlocked(work func() error) error {
	n.env.mutex.Unlock()
	defer n.env.mutex.Lock()
	result := make(chan error)
	go func() { result <- work() }()
	return <-result
}

// prepareAttempt obtains a login token if there is none, and sets the addresses of attempt.
// With fetchesDirectory, it first calls Config.Directory. It releases mutex meanwhile.
func (n *connection) prepareAttempt(ctx context.Context, attempt *dialAttempt, fetchesDirectory bool) error {
	config := &n.env.config
	if n.loginToken == "" {
		var token string
		if err := n.runUnlocked(func() (err error) { token, err = fetchLoginToken(ctx, config); return err }); err != nil {
			return err
		}
		n.loginToken = token
	}
	if fetchesDirectory && config.Directory != nil {
		err := n.fetchDirectory(ctx, attempt)
		if attempt.hasFetchFailed = err != nil; err != nil && len(n.gateways.listAddresses()) == 0 {
			return fmt.Errorf("client: directory: %w", err)
		}
	}
	if attempt.address, attempt.fallbackAddress = n.gateways.takeAddresses(); attempt.address == "" {
		return errors.New("client: the directory lists no gateway")
	}
	attempt.startedAt = time.Now()
	if !n.planDial().AllowsFallback {
		attempt.fallbackAddress = ""
	}
	return nil
}

func (n *connection) fetchDirectory(ctx context.Context, attempt *dialAttempt) error {
	timeout := fetchTimeout
	if n.env.config.Address != "" {
		timeout = attempt.tcpTimeout // The host that has just failed may also serve the directory.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var directory *Directory
	err := n.runUnlocked(func() (err error) { directory, err = n.env.config.Directory(ctx); return err })
	if err == nil {
		n.gateways.setDirectory(directory, time.Now())
	}
	return err
}

// openLink dials, and passes the link to start, with mutex released. The end of ctx interrupts both.
func (n *connection) openLink(ctx context.Context, attempt *dialAttempt, start func(*link) error) (*link, error) {
	opened := &link{minReplyTime: timing.ReplyTimeout, loginDeadline: attempt.startedAt.Add(max(attempt.timeout, timing.DialTimeout))}
	err := n.runUnlocked(func() (err error) {
		if opened.conn, err = dialGateway(ctx, n.env.config.Dialer, attempt); err != nil {
			return err
		}
		opened.address, opened.host = attempt.address, attempt.host
		conn := opened.conn // start may wrap it.
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		if err = start(opened); err != nil {
			_ = opened.conn.Close()
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("client: gateway %s: %w", attempt.address, err)
	}
	return opened, nil
}

func fetchLoginToken(ctx context.Context, config *Config) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	token, err := config.Login(ctx)
	if err != nil {
		return "", fmt.Errorf("client: login: %w", err)
	}
	if len(token) > protocol.MaxLoginTokenSize {
		refusal := protocol.Errorf(protocol.CodeTooLarge, "login token has %d bytes, maximum %d", len(token), protocol.MaxLoginTokenSize)
		return "", oversizedTokenError{refusal}
	}
	return token, nil
}
