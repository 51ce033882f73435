package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/auth"
	"github.com/novellastream/chunkpay/internal/history"
	"github.com/novellastream/chunkpay/internal/httpjson"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Unlike the rest of the API, the feed is binary, and a broker answers only from
// its own replica.
const (
	pathShards = "/v1/shards/"
	// headerPosition holds the position of the shard, if the broker leads it.
	headerPosition = "Chunkpay-Position"
	positionFormat = "%d-%d-%016x"

	// feedHeaderTimeout is how long a paused broker delays an archive.
	feedHeaderTimeout = 2 * time.Second
	// feedReadTimeout and snapshotReadTimeout cover a whole response.
	feedReadTimeout     = 20 * time.Second
	snapshotReadTimeout = 10 * time.Minute
	maxFeedResponseSize = 128 << 20
)

// FeedBackend gives access to the broker's own replicas.
type FeedBackend interface {
	// ReadPosition is a linearizable read. It fails unless the broker leads shard.
	ReadPosition(shard uint16) (ledger.Position, *protocol.Error)
	// TakeArchiveSnapshot is a linearizable read. It fails unless the broker leads shard.
	TakeArchiveSnapshot(shard uint16) (*history.Snapshot, *protocol.Error)
	// ReadHistoryFile returns the history file with name, or the items of the open
	// segment if name is empty. Only the leader answers protocol.CodeNotFound.
	ReadHistoryFile(shard uint16, name string) ([]byte, *protocol.Error)
	// ReadAccountHistory is a linearizable read, on whichever broker leads the account's shard.
	ReadAccountHistory(ctx context.Context, account payword.AccountID) (*history.AccountHistory, *protocol.Error)
	// ReadSpool returns the records that follow after, if the broker has any.
	ReadSpool(shard uint16, after ledger.Position) ([]byte, error)
}

func formatPosition(position ledger.Position) string {
	return fmt.Sprintf(positionFormat, position.Generation, position.EntryCount, position.Hash)
}

func parsePosition(text string) (position ledger.Position, err error) {
	if _, err := fmt.Sscanf(text, positionFormat, &position.Generation, &position.EntryCount, &position.Hash); err != nil {
		return ledger.Position{}, fmt.Errorf("position %q is not GENERATION-COUNT-HASH: %w", text, err)
	}
	return position, nil
}

func (s *Server) addFeed() {
	for resource, serve := range map[string]func(http.ResponseWriter, *http.Request, uint16) *protocol.Error{
		"entries": s.serveEntries, "snapshot": s.serveSnapshot, "history": s.serveHistoryFile,
	} {
		s.mux.HandleFunc("GET "+pathShards+"{shard}/"+resource, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Type", "application/octet-stream")
			var shard uint16
			_, failure := s.authorize(request, []auth.Role{auth.RoleBackup, auth.RoleBilling, auth.RoleOperator})
			if failure == nil {
				shard, failure = s.parseShard(request.PathValue("shard"))
			}
			if failure == nil {
				failure = serve(writer, request, shard)
			}
			if failure != nil {
				httpjson.WriteResponse(writer, nil, failure)
			}
		})
	}
}

func (s *Server) parseShard(text string) (uint16, *protocol.Error) {
	shard, err := strconv.ParseUint(text, 10, 16)
	if count := s.options.Cluster.ShardCount; err != nil || uint16(shard) >= count {
		return 0, protocol.Errorf(protocol.CodeInvalidArgument, "shard %q is not between 0 and %d", text, count-1)
	}
	return uint16(shard), nil
}

func (s *Server) serveEntries(writer http.ResponseWriter, request *http.Request, shard uint16) *protocol.Error {
	after, err := parsePosition(request.FormValue("after"))
	if err != nil {
		return protocol.Errorf(protocol.CodeInvalidArgument, "after: %v", err)
	}
	position, notLeading := s.options.Backend.ReadPosition(shard)
	records, err := s.options.Backend.ReadSpool(shard, after)
	switch {
	case err != nil:
		return protocol.Errorf(protocol.CodeUnavailable, "feed of shard %d: %v", shard, err)
	case len(records) == 0 && notLeading != nil:
		return notLeading
	case len(records) == 0 && after != position:
		return protocol.Errorf(protocol.CodeNotFound, "shard %d is at %s, and its leader has no entry after %s", shard, formatPosition(position), formatPosition(after))
	case notLeading == nil:
		writer.Header().Set(headerPosition, formatPosition(position))
	}
	_, _ = writer.Write(records) // fails only if the client has gone
	return nil
}

func (s *Server) serveSnapshot(writer http.ResponseWriter, request *http.Request, shard uint16) *protocol.Error {
	snapshot, failure := s.options.Backend.TakeArchiveSnapshot(shard)
	if failure != nil {
		return failure
	}
	defer snapshot.Release()
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(snapshotReadTimeout)) // supported by net/http's writers
	writer.Header().Set(headerPosition, formatPosition(snapshot.Position()))
	_, _ = snapshot.WriteTo(writer) // fails only if the client has gone
	return nil
}

func (s *Server) serveHistoryFile(writer http.ResponseWriter, request *http.Request, shard uint16) *protocol.Error {
	data, failure := s.options.Backend.ReadHistoryFile(shard, request.FormValue("name"))
	if failure == nil {
		_, _ = writer.Write(data) // fails only if the client has gone
	}
	return failure
}

// FeedClient reads the feed and the snapshots of shards. It tries each broker
// once for each call, and is safe for concurrent use.
type FeedClient struct {
	client *Client
	http   *http.Client
	// preferred maps a shard to the index of the broker to try first.
	preferred sync.Map
}

// NewFeedClient returns a FeedClient with the addresses and the token of c.
func (c *Client) NewFeedClient() *FeedClient {
	transport := c.http.Transport.(*http.Transport).Clone()
	transport.DisableKeepAlives, transport.MaxIdleConnsPerHost = false, ledger.MaxShardCount
	transport.ResponseHeaderTimeout = feedHeaderTimeout
	return &FeedClient{client: c, http: &http.Client{Transport: transport}}
}

// ReadEntries returns encoded feed records that follow after. If the shard's
// leader answered, current is the shard's position at that time, and otherwise
// nil. It fails with protocol.CodeNotFound if no reachable broker has the next
// record although the shard has moved on.
func (f *FeedClient) ReadEntries(ctx context.Context, shard uint16, after ledger.Position) (records []byte, current *ledger.Position, err error) {
	err = f.requestResource(ctx, shard, "entries?after="+formatPosition(after), feedReadTimeout, func(body io.Reader, position *ledger.Position) (err error) {
		current = position
		records, err = io.ReadAll(io.LimitReader(body, maxFeedResponseSize))
		return err
	})
	return records, current, err
}

// ReadSnapshot passes a current snapshot of shard to consume, and calls it again
// with another broker's if it fails.
func (f *FeedClient) ReadSnapshot(ctx context.Context, shard uint16, consume func(ledger.Position, io.Reader) error) error {
	return f.requestResource(ctx, shard, "snapshot", snapshotReadTimeout, func(body io.Reader, position *ledger.Position) error {
		if position == nil {
			return fmt.Errorf("snapshot has no valid header %s", headerPosition)
		}
		return consume(*position, body)
	})
}

// ReadHistoryFile returns the file of a closed segment. It fails with
// protocol.CodeNotFound if the brokers' history does not have that segment.
func (f *FeedClient) ReadHistoryFile(ctx context.Context, shard uint16, segment history.Segment) ([]byte, error) {
	return f.readResource(ctx, shard, "history?name="+url.QueryEscape(segment.FormatName()))
}

// ReadOpenItems returns the items of the open segment, as a history file.
func (f *FeedClient) ReadOpenItems(ctx context.Context, shard uint16) ([]byte, error) {
	return f.readResource(ctx, shard, "history")
}

func (f *FeedClient) readResource(ctx context.Context, shard uint16, resource string) (data []byte, err error) {
	// The response has no position, which must not turn the feed away from the leader.
	independent := &FeedClient{client: f.client, http: f.http}
	err = independent.requestResource(ctx, shard, resource, snapshotReadTimeout, func(body io.Reader, _ *ledger.Position) (err error) {
		data, err = io.ReadAll(body)
		return err
	})
	return data, err
}

type consumeBody func(body io.Reader, position *ledger.Position) error

func (f *FeedClient) requestResource(ctx context.Context, shard uint16, resource string, timeout time.Duration, consume consumeBody) error {
	stored, _ := f.preferred.LoadOrStore(shard, 0)
	var failures []error
	var refusal *protocol.Error
	for attempt := range f.client.addresses {
		index := (stored.(int) + attempt) % len(f.client.addresses)
		target := fmt.Sprintf("https://%s%s%d/%s", f.client.addresses[index], pathShards, shard, resource)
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
		if err := json.NewDecoder(io.LimitReader(response.Body, maxBodySize)).Decode(failure); err != nil {
			return fmt.Errorf("GET %s: decode the response with status %d: %w", target, response.StatusCode, err)
		}
		return failure
	}
	if position, err := parsePosition(response.Header.Get(headerPosition)); err == nil {
		return consume(response.Body, &position)
	}
	return consume(response.Body, nil)
}
