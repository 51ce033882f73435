package adminclient

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/stafflogin"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
	"github.com/novellastream/chunkpay/protocol"
)

// UsesStaffLogin reports whether a Client of cluster that is given no token uses the login of `chunkpay login`.
func UsesStaffLogin(cluster *config.Cluster) bool {
	_, err := os.Stat(cluster.KeyFiles().ResolvePath(keystore.AdminName + ".key"))
	return cluster.Staff != nil && errors.Is(err, fs.ErrNotExist)
}

// ExchangeToken exchanges identityToken, which is from the staff's identity provider, for an admin token.
func ExchangeToken(ctx context.Context, cluster *config.Cluster, identityToken string) (*admin.StaffToken, error) {
	client, err := New(cluster, "unused")
	if err != nil {
		return nil, err
	}
	client.RetryTimeout = 2 * time.Second
	return Call[admin.StaffToken](ctx, client.withToken(identityToken), http.MethodPost, admin.PathTokens, nil)
}

// withToken returns a client of the same brokers that sends token.
func (c *Client) withToken(token string) *Client {
	return &Client{
		RetryTimeout: c.RetryTimeout, addresses: c.addresses, shardCount: c.shardCount, restore: c.restore,
		probeTLS: c.probeTLS, http: c.http, getToken: func() (string, error) { return token, nil },
	}
}

// staffSession holds the admin token that the stored login was last exchanged for.
type staffSession struct {
	cluster *config.Cluster

	mutex   sync.Mutex
	token   string
	renewAt time.Time
}

// getToken returns a token with at least half of its lifetime left. It asks only the broker at address, to which
// the token is about to be sent, so the caller's attempts at other brokers also cover the exchange.
func (s *staffSession) getToken(ctx context.Context, client *Client, address string) (string, error) {
	s.mutex.Lock()
	token, isFresh := s.token, time.Now().Before(s.renewAt)
	s.mutex.Unlock()
	if isFresh {
		return token, nil
	}
	// The file is read again, so that a long command continues after another `chunkpay login`.
	identityToken, err := stafflogin.LoadToken(s.cluster)
	if err != nil {
		return "", protocol.Errorf(protocol.CodeUnauthenticated, "%v", err)
	}
	var issued admin.StaffToken
	startTime, target := time.Now(), "https://"+address+admin.PathTokens
	if _, failure := client.withToken(identityToken).send(ctx, http.MethodPost, target, "", nil, &issued); failure != nil {
		return "", describeFailedExchange(failure)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.token = issued.Token
	s.renewAt = startTime.Add(time.Duration(issued.LifetimeSeconds) * time.Second / 2)
	return issued.Token, nil
}

// describeFailedExchange returns the failure of an attempt that was never sent. Its code must neither claim
// that this attempt may have had an effect, nor deny the effect of an earlier one.
func describeFailedExchange(failure *protocol.Error) *protocol.Error {
	switch {
	case failure.Reason == protocol.CodeLoginExpired:
		return protocol.Errorf(failure.Reason, "%s; run `chunkpay login`", failure.Message)
	// A broker of release 0.5.0 does not have the route.
	case failure.Reason.Retryable() || failure.Reason == protocol.CodeNotFound:
		return protocol.Errorf(protocol.CodeUnavailable, "staff login: %s", failure.Message)
	}
	return protocol.Errorf(protocol.CodeUnauthenticated, "staff login: %s", failure.Message)
}
