// Package adminclient calls the admin API.
package adminclient

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os/user"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/stafflogin"
	"github.com/novellastream/chunkpay/internal/base/resolve"
	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// DefaultRetryTimeout is the default of Client.RetryTimeout.
	DefaultRetryTimeout = 30 * time.Second

	connectTimeout     = 1500 * time.Millisecond
	attemptTimeout     = 20 * time.Second
	retryDelay         = 200 * time.Millisecond
	bulkConcurrency    = 6
	localTokenLifetime = 24 * time.Hour
	// minBodyRate, in bytes a second, extends attemptTimeout for the items of a bulk request.
	minBodyRate = 20_000
	// maxResponseSize covers an account's history whose items all have the longest note and operator.
	maxResponseSize = 64 << 20
)

// Client calls the admin API. After a network error or a retryable code, it
// repeats the request at the next broker. It is safe for concurrent use.
//
// Errors from a server are of type *protocol.Error. The bulk methods accept any
// number of items, and return one result for each.
type Client struct {
	// RetryTimeout is the time after which no further attempt starts, once each
	// broker has been tried. Set it before the first call.
	RetryTimeout time.Duration
	// FirstContactTimeout, if positive, ends the attempts of a GET request sooner, unless
	// a broker has ever accepted a connection of the Client.
	FirstContactTimeout time.Duration

	addresses  []string
	shardCount uint16
	restore    config.Restore
	// directory has the configuration file.
	directory string
	// Exactly one of getToken and staff is nil.
	getToken func() (string, error)
	staff    *staffSession
	probeTLS *tls.Config
	http     *http.Client
	// preferred is the index of the address that answered last.
	preferred    atomic.Int64
	hasConnected atomic.Bool
}

// New returns a Client for the brokers of cluster. If token is empty, it
// signs one with all roles, for the local user, with the cluster's admin key.
// If UsesStaffLogin, it uses the user's stored login instead.
func New(cluster *config.Cluster, token string) (*Client, error) {
	tlsConfig, err := cluster.LoadAdminTLS()
	if err != nil {
		return nil, err
	}
	var getToken func() (string, error)
	var staff *staffSession
	switch {
	case token != "":
		getToken, err = func() (string, error) { return token, nil }, checkTokenRestore(cluster, token)
	case UsesStaffLogin(cluster):
		staff = &staffSession{cluster: cluster}
		_, err = stafflogin.LoadToken(cluster)
	default:
		getToken, err = newLocalTokenSource(cluster)
	}
	if err != nil {
		return nil, err
	}
	client := &Client{RetryTimeout: DefaultRetryTimeout, restore: cluster.Restore, directory: cluster.Directory, probeTLS: tlsConfig, getToken: getToken, http: &http.Client{
		Transport: &http.Transport{
			TLSClientConfig: tlsConfig, TLSHandshakeTimeout: connectTimeout,
			DialContext: dialBroker,
			// A new handshake for each request detects a paused broker within
			// connectTimeout, and before the request is sent to it.
			DisableKeepAlives: true,
		},
	}}
	client.shardCount, client.staff = cluster.ShardCount, staff
	for _, broker := range cluster.Brokers {
		client.addresses = append(client.addresses, broker.AdminAddress)
	}
	client.preferred.Store(rand.Int64N(int64(len(client.addresses))))
	return client, nil
}

// brokerDialer is shared, so that a new Client knows the addresses that an earlier one has resolved.
var brokerDialer resolve.Dialer

func dialBroker(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return brokerDialer.DialContext(ctx, network, address)
}

// GetLocalActor returns the name in audit records of whoever signs with the cluster's admin key.
func GetLocalActor() string {
	if current, err := user.Current(); err == nil {
		return "local:" + current.Username
	}
	return "local"
}

// newLocalTokenSource signs a token for each request, so a client never outlives its token.
func newLocalTokenSource(cluster *config.Cluster) (func() (string, error), error) {
	issuer, err := cluster.LoadAdminIssuer()
	if err != nil {
		return nil, fmt.Errorf("no admin token was given, and none can be signed: %w", err)
	}
	actor := GetLocalActor()
	roles := []auth.Role{auth.RoleSupport, auth.RoleBilling, auth.RoleOperator}
	return func() (string, error) { return issuer.IssueToken(actor, localTokenLifetime, auth.Claims{Roles: roles}) }, nil
}

func (c *Client) buildRequest(ctx context.Context, method, target string, body io.Reader) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, target, body)
	if err != nil {
		return nil, err
	}
	var token string
	if c.staff != nil {
		token, err = c.staff.getToken(ctx, c, request.URL.Host)
	} else {
		token, err = c.getToken()
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set(admin.HeaderShardCount, strconv.Itoa(int(c.shardCount)))
	// A broker of release 0.5.0 reads this header on every route, and refuses its value for a cluster without a restore.
	if request.URL.Path == admin.PathTokens {
		request.Header.Set(admin.HeaderRestore, c.restore.String())
	}
	return request, err
}

// GetStatus returns the state of every broker and shard.
func (c *Client) GetStatus(ctx context.Context) (*admin.Status, error) {
	return Call[admin.Status](ctx, c, http.MethodGet, admin.PathStatus, nil)
}

// RunAudit checks conservation and compares the replicas' state hashes.
func (c *Client) RunAudit(ctx context.Context) (*admin.Audit, error) {
	return Call[admin.Audit](ctx, c, http.MethodPost, admin.PathAudit, nil)
}

// GetSettings returns the current settings.
func (c *Client) GetSettings(ctx context.Context) (*admin.Settings, error) {
	return Call[admin.Settings](ctx, c, http.MethodGet, admin.PathSettings, nil)
}

// UpdateSettings applies change to the current settings and returns the result.
// It fails with protocol.CodeConflict if they are changed concurrently.
func (c *Client) UpdateSettings(ctx context.Context, change func(*admin.Settings)) (*admin.Settings, error) {
	return c.updateSettings(ctx, change, false)
}

// ForceSettings is UpdateSettings with admin.SettingsRequest.Force.
func (c *Client) ForceSettings(ctx context.Context, change func(*admin.Settings)) (*admin.Settings, error) {
	return c.updateSettings(ctx, change, true)
}

func (c *Client) updateSettings(ctx context.Context, change func(*admin.Settings), force bool) (*admin.Settings, error) {
	settings, err := c.GetSettings(ctx)
	if err != nil {
		return nil, err
	}
	change(settings)
	return Call[admin.Settings](ctx, c, http.MethodPut, admin.PathSettings, admin.SettingsRequest{Settings: *settings, Force: force})
}

// GetAccount reads one account.
func (c *Client) GetAccount(ctx context.Context, subject string) (*admin.Account, error) {
	return Call[admin.Account](ctx, c, http.MethodGet, buildAccountPath(subject), nil)
}

func buildAccountPath(subject string) string {
	// Unescaped, the subjects "." and ".." would be removed from the path.
	escaped := url.PathEscape(subject)
	if subject == "." || subject == ".." {
		escaped = "%2E" + subject[1:]
	}
	return admin.PathAccounts + escaped
}

// GetBalances reads the balance of each subject, linearizably.
func (c *Client) GetBalances(ctx context.Context, subjects []string) ([]protocol.Balance, error) {
	return callInBulk[protocol.Balance](ctx, c, admin.PathBalances, subjects)
}

// Deposit applies deposits, allowances included.
func (c *Client) Deposit(ctx context.Context, deposits []admin.Deposit) ([]admin.Result, error) {
	return SendWrites(ctx, c, deposits)
}

// SetBillAmounts sets what accounts may spend on their bills.
func (c *Client) SetBillAmounts(ctx context.Context, amounts []admin.BillAmount) ([]admin.Result, error) {
	return SendWrites(ctx, c, amounts)
}

// ChargeBack reverses disputable deposits.
func (c *Client) ChargeBack(ctx context.Context, chargebacks []admin.Chargeback) ([]admin.Result, error) {
	return SendWrites(ctx, c, chargebacks)
}

// SetFrozen freezes or unfreezes accounts.
func (c *Client) SetFrozen(ctx context.Context, freezes []admin.Freeze) ([]admin.Result, error) {
	return SendWrites(ctx, c, freezes)
}

// SetBroker adds the broker with the given ID, or changes its settings.
func (c *Client) SetBroker(ctx context.Context, id uint16, change admin.BrokerChange) error {
	_, err := Call[struct{}](ctx, c, http.MethodPut, admin.PathBrokers+strconv.Itoa(int(id)), change)
	return err
}

// RemoveBroker removes a broker that hosts no replica.
func (c *Client) RemoveBroker(ctx context.Context, id uint16) error {
	_, err := Call[struct{}](ctx, c, http.MethodDelete, admin.PathBrokers+strconv.Itoa(int(id)), nil)
	return err
}

// SendWrites applies items, and returns one result for each.
func SendWrites[Item admin.Write](ctx context.Context, c *Client, items []Item) ([]admin.Result, error) {
	var item Item
	return callInBulk[admin.Result](ctx, c, item.Route().Path, items)
}

func callInBulk[Output, Item any](ctx context.Context, c *Client, path string, items []Item) ([]Output, error) {
	outputs := make([]Output, len(items))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bulkConcurrency)
	start := 0
	for chunk := range slices.Chunk(items, admin.MaxItemsPerRequest) {
		offset := start
		start += len(chunk)
		group.Go(func() error {
			response, err := Call[admin.ResultList[Output]](ctx, c, http.MethodPost, path, admin.ItemList[Item]{Items: chunk})
			if err == nil && len(response.Results) != len(chunk) {
				err = fmt.Errorf("%s returned %d results for %d items", path, len(response.Results), len(chunk))
			}
			if err != nil && len(chunk) < len(items) {
				return fmt.Errorf("request with items %d to %d: %w", offset, offset+len(chunk)-1, err)
			}
			if err == nil {
				copy(outputs[offset:], response.Results)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return outputs, nil
}

// Call sends request, unless it is nil, as JSON and decodes the response. If it
// gives up after any attempt that may have had an effect, the code of its
// error is protocol.CodeUnknown.
func Call[Response any](ctx context.Context, c *Client, method, path string, request any) (*Response, error) {
	var body []byte
	if request != nil {
		var err error
		if body, err = jsonv2.Marshal(request, jsonv1.DefaultOptionsV1(), jsontext.AllowInvalidUTF8(false)); err != nil {
			return nil, protocol.Errorf(protocol.CodeInvalidArgument, "%v", err)
		}
	}
	policy := retry.Policy{InitialDelay: retryDelay, MaxDelay: 2 * retryDelay, Timeout: c.RetryTimeout}
	// lastRefusal is from a broker that answered, and says more than another's connection error.
	var failure, lastRefusal *protocol.Error
	outcomeUnknown, callID, startTime := false, cryptorand.Text(), time.Now()
	// One attempt of the policy asks each broker once.
	response, err := retry.Do(ctx, policy, func() (*Response, error) {
		first := int(c.preferred.Load())
		for offset := range c.addresses {
			index, response := (first+offset)%len(c.addresses), new(Response)
			var isAnswered bool
			if isAnswered, failure = c.send(ctx, method, "https://"+c.addresses[index]+path, callID, body, response); failure == nil {
				c.preferred.Store(int64(index))
				return response, nil
			} else if isAnswered {
				lastRefusal = failure
			}
			// A refused token ends the attempts, but says nothing about the earlier ones.
			tokenRefused := failure.Reason == protocol.CodeLoginExpired || failure.Reason == protocol.CodeUnauthenticated
			isFinal := !failure.Reason.Retryable() && !tokenRefused
			if outcomeUnknown = !isFinal && (outcomeUnknown || failure.Reason == protocol.CodeUnknown); isFinal || tokenRefused || ctx.Err() != nil {
				return nil, retry.Permanent(failure)
			}
		}
		failure = cmp.Or(lastRefusal, failure)
		if method == http.MethodGet && c.FirstContactTimeout > 0 && !c.hasConnected.Load() && time.Since(startTime) > c.FirstContactTimeout {
			return nil, retry.Permanent(protocol.Errorf(failure.Reason, "none of %d brokers accepts a connection: %s", len(c.addresses), failure.Message))
		}
		return nil, failure
	})
	if err != nil && outcomeUnknown {
		failure.Reason = protocol.CodeUnknown
	}
	return response, err
}

func (c *Client) send(ctx context.Context, method, target, callID string, body []byte, output any) (isAnswered bool, failure *protocol.Error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout+time.Duration(len(body))*time.Second/minBodyRate)
	defer cancel()
	request, err := c.buildRequest(ctx, method, target, bytes.NewReader(body))
	if exchangeFailure, isExchange := errors.AsType[*protocol.Error](err); isExchange {
		return false, exchangeFailure
	} else if err != nil {
		return false, protocol.Errorf(protocol.CodeInvalidArgument, "%v", err)
	}
	go c.watchBroker(ctx, request.URL.Host, cancel)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(admin.HeaderCallID, callID)
	response, err := c.http.Do(request)
	if operation, ok := errors.AsType[*net.OpError](err); ok && operation.Op == "dial" {
		return false, protocol.Errorf(protocol.CodeUnavailable, "%v", err)
	}
	c.hasConnected.Store(true)
	if err != nil {
		return false, protocol.Errorf(protocol.CodeUnknown, "%v", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		failure = new(protocol.Error)
		output = failure
	}
	if err := json.NewDecoder(http.MaxBytesReader(nil, response.Body, maxResponseSize)).Decode(output); err != nil {
		if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge && method == http.MethodGet {
			return true, protocol.Errorf(protocol.CodeTooLarge, "%s %s: the response exceeds %d bytes", method, target, maxResponseSize)
		}
		return false, protocol.Errorf(protocol.CodeUnknown, "%s %s: decode the response with status %d: %v", method, target, response.StatusCode, err)
	}
	return true, failure
}
