package adminclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// feedHeaderTimeout is how long a paused broker delays an archive.
	feedHeaderTimeout = 2 * time.Second
	// feedReadTimeout covers a whole response.
	feedReadTimeout     = 20 * time.Second
	maxFeedResponseSize = 128 << 20
	// fileRetryTimeout is long enough for an election. All files of a shard share it.
	fileRetryTimeout = 10 * time.Second

	brokerRefreshInterval = time.Second
)

// FeedClient reads the feed and the snapshots of shards. It tries each broker
// once for each call, but retries a file for fileRetryTimeout. It is safe for concurrent use.
type FeedClient struct {
	client *Client
	http   *http.Client
	// fileHTTP waits while a broker encodes a large file. Its handshake for each
	// request detects a paused broker.
	fileHTTP *http.Client
	// unavailableSince maps a shard to the time since which no broker has served its files.
	unavailableSince sync.Map
	// preferred maps a shard to the index of the broker to try first.
	preferred sync.Map
	brokers   *brokerList
}

// brokerList holds the admin addresses of the configuration, and then those of brokers that were added since.
type brokerList struct {
	mutex       sync.Mutex
	addresses   []string
	refreshedAt time.Time
}

// NewFeedClient returns a FeedClient with the addresses and the token of c.
func (c *Client) NewFeedClient() *FeedClient {
	transport := c.http.Transport.(*http.Transport).Clone()
	fileTransport := transport.Clone()
	fileTransport.ResponseHeaderTimeout = attemptTimeout
	transport.DisableKeepAlives, transport.MaxIdleConnsPerHost = false, ledger.MaxShardCount
	transport.ResponseHeaderTimeout = feedHeaderTimeout
	return &FeedClient{
		client: c, http: &http.Client{Transport: transport}, fileHTTP: &http.Client{Transport: fileTransport},
		brokers: &brokerList{addresses: slices.Clone(c.addresses)},
	}
}

// ReadEntries returns encoded feed records that follow after. If the shard's
// leader answered, current is the shard's position at that time, and otherwise
// nil. It fails with protocol.CodeNotFound if no reachable broker has the next
// record although the shard has moved on.
func (f *FeedClient) ReadEntries(ctx context.Context, shard uint16, after ledger.Position) (records []byte, current *ledger.Position, err error) {
	err = f.requestResource(ctx, shard, "entries?after="+admin.FormatPosition(after), feedReadTimeout, func(body io.Reader, position *ledger.Position) (err error) {
		current = position
		records, err = io.ReadAll(io.LimitReader(body, maxFeedResponseSize))
		return err
	})
	return records, current, err
}

// ReadSnapshot passes a current snapshot of shard to consume, and calls it again
// with another broker's if it fails.
func (f *FeedClient) ReadSnapshot(ctx context.Context, shard uint16, consume func(ledger.Position, io.Reader) error) error {
	return f.requestResource(ctx, shard, "snapshot", admin.SnapshotTimeout, func(body io.Reader, position *ledger.Position) error {
		if position == nil {
			return fmt.Errorf("snapshot has no valid header %s", admin.HeaderPosition)
		}
		return consume(*position, body)
	})
}

// ReadHistoryFile returns the file of a closed segment. It fails with
// protocol.CodeNotFound if the brokers' history does not have that segment.
func (f *FeedClient) ReadHistoryFile(ctx context.Context, shard uint16, segment history.Segment) ([]byte, error) {
	return f.readResource(ctx, shard, "history?name="+url.QueryEscape(segment.FormatName()))
}

// ReadSpill returns the file of the spill with name.
func (f *FeedClient) ReadSpill(ctx context.Context, shard uint16, name string) ([]byte, error) {
	return f.readResource(ctx, shard, "history?name="+url.QueryEscape(name))
}

// ReadOpenItems returns the items of the open segment, as a history file.
func (f *FeedClient) ReadOpenItems(ctx context.Context, shard uint16) ([]byte, error) {
	return f.readResource(ctx, shard, "history")
}

// ReadRecentItems returns the leader's result of history.DurableRecorder.ReadItemsAfter. It does not wait for an election.
func (f *FeedClient) ReadRecentItems(ctx context.Context, shard uint16, after ledger.Position) (data []byte, err error) {
	err = f.requestResource(ctx, shard, "items?after="+admin.FormatPosition(after), feedReadTimeout, func(body io.Reader, _ *ledger.Position) (err error) {
		data, err = io.ReadAll(io.LimitReader(body, maxFeedResponseSize))
		return err
	})
	return data, err
}

// ReadNames returns the current result of ledger.Snapshot.EncodeNames.
func (f *FeedClient) ReadNames(ctx context.Context, shard uint16) ([]byte, error) {
	return f.readResource(ctx, shard, "names")
}

func (f *FeedClient) readResource(ctx context.Context, shard uint16, resource string) ([]byte, error) {
	// The response has no position, which must not turn the feed away from the leader.
	independent := &FeedClient{client: f.client, http: f.fileHTTP, brokers: f.brokers}
	return retry.Do(ctx, retry.Policy{InitialDelay: retryDelay, MaxDelay: retryDelay, Timeout: retry.NoTimeout}, func() (data []byte, err error) {
		err = independent.requestResource(ctx, shard, resource, admin.SnapshotTimeout, func(body io.Reader, _ *ledger.Position) (err error) {
			data, err = io.ReadAll(body)
			return err
		})
		if !isUnavailable(err) {
			f.unavailableSince.Delete(shard)
		} else if since, _ := f.unavailableSince.LoadOrStore(shard, time.Now()); time.Since(since.(time.Time)) < fileRetryTimeout {
			return nil, err
		}
		return data, retry.Permanent(err)
	})
}

func isUnavailable(err error) bool {
	failure, isFailure := errors.AsType[*protocol.Error](err)
	return isFailure && failure.Reason == protocol.CodeUnavailable
}

type consumeBody func(body io.Reader, position *ledger.Position) error

// requestResource looks for new brokers if none of the known ones serves the resource.
func (f *FeedClient) requestResource(ctx context.Context, shard uint16, resource string, timeout time.Duration, consume consumeBody) error {
	f.brokers.mutex.Lock()
	addresses := f.brokers.addresses
	f.brokers.mutex.Unlock()
	err := f.requestFromAny(ctx, addresses, shard, resource, timeout, consume)
	if isUnavailable(err) {
		if added := f.refreshAddresses(ctx); len(added) > len(addresses) {
			return f.requestFromAny(ctx, added, shard, resource, timeout, consume)
		}
	}
	return err
}

// refreshAddresses returns all known addresses.
func (f *FeedClient) refreshAddresses(ctx context.Context) []string {
	list := f.brokers
	list.mutex.Lock()
	addresses, isDue := list.addresses, time.Since(list.refreshedAt) > brokerRefreshInterval
	if isDue {
		list.refreshedAt = time.Now()
	}
	list.mutex.Unlock()
	if !isDue {
		return addresses
	}
	var members []string
	// A failure leaves the list as it is.
	_ = (&FeedClient{client: f.client, http: f.http}).requestFromAny(ctx, addresses, 0, "brokers", feedReadTimeout, func(body io.Reader, _ *ledger.Position) error {
		return json.NewDecoder(io.LimitReader(body, admin.MaxBodySize)).Decode(&members)
	})
	// Every known broker may have been replaced since the last refresh. The brokers of another restore would refuse the client.
	if current, err := config.Load(f.client.directory); err == nil && current.Restore == f.client.restore {
		for _, broker := range current.Brokers {
			members = append(members, broker.AdminAddress)
		}
	}
	list.mutex.Lock()
	defer list.mutex.Unlock()
	for _, address := range members {
		if !slices.Contains(list.addresses, address) {
			list.addresses = append(list.addresses, address)
		}
	}
	return list.addresses
}

func (f *FeedClient) requestFromAny(ctx context.Context, addresses []string, shard uint16, resource string, timeout time.Duration, consume consumeBody) error {
	stored, _ := f.preferred.LoadOrStore(shard, 0)
	var failures []error
	var refusal *protocol.Error
	for attempt := range addresses {
		index := (stored.(int) + attempt) % len(addresses)
		target := fmt.Sprintf("https://%s%s%d/%s", addresses[index], admin.PathShards, shard, resource)
		err := f.requestFromBroker(ctx, target, timeout, func(body io.Reader, position *ledger.Position) error {
			if position == nil {
				// Only the leader can say that the archive is current.
				index++
			}
			f.preferred.Store(shard, index)
			return consume(body, position)
		})
		if err == nil {
			return nil
		}
		if failure, isFailure := errors.AsType[*protocol.Error](err); isFailure && (!failure.Reason.Retryable() || failure.Reason == protocol.CodeLoginExpired) {
			refusal = failure
		}
		failures = append(failures, err)
	}
	if refusal != nil {
		return refusal
	}
	return protocol.Errorf(protocol.CodeUnavailable, "no broker served shard %d: %v", shard, failures)
}

func (f *FeedClient) requestFromBroker(ctx context.Context, target string, timeout time.Duration, consume consumeBody) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := f.client.buildRequest(ctx, http.MethodGet, target, nil)
	if err != nil {
		return err
	}
	response, err := f.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		failure := new(protocol.Error)
		if err := json.NewDecoder(io.LimitReader(response.Body, admin.MaxBodySize)).Decode(failure); err != nil {
			return fmt.Errorf("GET %s: decode the response with status %d: %w", target, response.StatusCode, err)
		}
		return failure
	}
	if position, err := admin.ParsePosition(response.Header.Get(admin.HeaderPosition)); err == nil {
		return consume(response.Body, &position)
	}
	return consume(response.Body, nil)
}
