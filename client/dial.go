package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/novellastream/chunkpay/protocol"
)

// dialRound is one round of connection attempts. Its methods need no lock.
type dialRound struct {
	config         *Config
	avoidedAddress string
	seed           uint64
	failureCount   int
	pacer          dialPacer
	// loginToken is fetched if it is empty.
	loginToken string
	link       *link
	startLink  func(*link) error
	// onAccepted, if not nil, follows the TCP handshake of a TLSDialer.
	onAccepted func()
}

func (r *dialRound) dialGateway(ctx context.Context) error {
	var err error
	if r.loginToken == "" {
		if r.loginToken, err = fetchLoginToken(ctx, r.config); err != nil {
			return err
		}
	}
	directory, err := callWithTimeout(ctx, r.config.Directory)
	if err != nil {
		return fmt.Errorf("client: directory: %w", err)
	}
	err = errors.New("client: the directory lists no gateway")
	addresses := r.selectAddresses(directory)
	for index, address := range addresses {
		err = r.pacer.runAttempt(ctx, func(ctx context.Context) error { return r.openLink(ctx, directory, addresses[index:]) })
		if err == nil {
			return nil
		}
		err = fmt.Errorf("client: gateway %s: %w", address, err)
	}
	return err
}

// openLink sets and starts link, to the first of addresses or, if its host is silent, the second.
func (r *dialRound) openLink(ctx context.Context, directory *Directory, addresses []string) (err error) {
	opened := &link{directory: directory, minReplyTime: replyTimeout}
	var fallbackAddress string
	if r.pacer.timeoutCount == 0 { // Otherwise the network may be congested.
		fallbackAddress = addresses[min(1, len(addresses)-1)]
	}
	opened.conn, opened.address, err = dialWithFallback(ctx, r.config.Dialer, addresses[0], fallbackAddress, r.onAccepted)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = opened.conn.Close() })()
	r.link = opened
	return r.startLink(opened)
}

// selectAddresses returns a random gateway and a few fallbacks. Consecutive
// failed rounds move through all fallbacks, so none dials the whole directory.
func (r *dialRound) selectAddresses(directory *Directory) []string {
	order := slices.Clone(directory.Gateways)
	rand.New(rand.NewPCG(r.seed, 0)).Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
	if index := slices.Index(order, r.avoidedAddress); index >= 0 {
		order = append(slices.Delete(order, index, index+1), r.avoidedAddress)
	}
	if len(order) <= 1+fallbacksPerRound {
		return order
	}
	selected, fallbacks := order[:1:1], order[1:]
	// The first failure is usually the loss of a connection, not a failed round.
	offset := max(r.failureCount-1, 0) * fallbacksPerRound
	for index := range fallbacksPerRound {
		selected = append(selected, fallbacks[(offset+index)%len(fallbacks)])
	}
	return selected
}

func callWithTimeout[Result any](ctx context.Context, call func(context.Context) (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return call(ctx)
}

func fetchLoginToken(ctx context.Context, config *Config) (string, error) {
	token, err := callWithTimeout(ctx, config.Login)
	if err != nil {
		return "", fmt.Errorf("client: login: %w", err)
	}
	if len(token) > protocol.MaxLoginTokenSize {
		return "", protocol.Errorf(protocol.CodeTooLarge, "login token has %d bytes, maximum %d", len(token), protocol.MaxLoginTokenSize)
	}
	return token, nil
}
