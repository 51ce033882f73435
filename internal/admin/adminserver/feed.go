package adminserver

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// FeedBackend gives access to the broker's own replicas.
type FeedBackend interface {
	// ReadPosition is a linearizable read. It fails unless the broker leads shard.
	ReadPosition(shard uint16) (ledger.Position, *protocol.Error)
	// TakeSnapshot and TakeArchiveSnapshot are linearizable reads. They fail unless the broker leads shard.
	TakeSnapshot(shard uint16) (*ledger.Snapshot, *protocol.Error)
	TakeArchiveSnapshot(shard uint16) (*history.Snapshot, *protocol.Error)
	// ReadHistoryFile returns the history file with name, or the items of the open
	// segment if name is empty. Only the leader answers protocol.CodeNotFound.
	ReadHistoryFile(shard uint16, name string) ([]byte, *protocol.Error)
	// ReadRecentItems is history.DurableRecorder.ReadItemsAfter.
	ReadRecentItems(shard uint16, after ledger.Position) ([]byte, error)
	// LookUpReferences sets op.Request.SpillLookup in those of requests that need it.
	LookUpReferences(ctx context.Context, requests []router.Request) *protocol.Error
	// ListAdminAddresses returns those of the reachable brokers.
	ListAdminAddresses(ctx context.Context) []string
	// ReadUsage is a linearizable read, on whichever broker leads shard.
	ReadUsage(ctx context.Context, shard uint16, firstDay, lastDay int64) (*history.Usage, *protocol.Error)
	// ReadAccountHistory is a linearizable read, on whichever broker leads the account's shard.
	ReadAccountHistory(ctx context.Context, account payword.AccountID) (*history.AccountHistory, *protocol.Error)
	// ReadSpool returns the records that follow after, if the broker has any.
	ReadSpool(shard uint16, after ledger.Position) ([]byte, error)
}

func (s *Server) addFeed() {
	for resource, serve := range map[string]func(http.ResponseWriter, *http.Request, uint16) *protocol.Error{
		"entries": s.serveEntries, "snapshot": s.serveSnapshot, "history": s.serveHistoryFile, "brokers": s.serveBrokers, "names": s.serveNames,
		"items": s.serveRecentItems,
	} {
		respond := func(writer http.ResponseWriter, request *http.Request, record *auditRecord) *protocol.Error {
			record.isPoll = resource == "entries" || resource == "items" || resource == "brokers"
			writer.Header().Set("Content-Type", "application/octet-stream")
			shard, failure := s.parseShard(request, request.PathValue("shard"))
			if failure != nil {
				return failure
			}
			return serve(writer, request, shard)
		}
		roles := []auth.Role{auth.RoleBackup, auth.RoleBilling, auth.RoleOperator}
		s.addRoute("GET "+admin.PathShards+"{shard}/"+resource, roles, respond)
	}
}

// parseShard parses text, which request names, and checks the request's admin.HeaderShardCount.
func (s *Server) parseShard(request *http.Request, text string) (uint16, *protocol.Error) {
	count := s.options.Cluster.ShardCount
	if callerCount := request.Header.Get(admin.HeaderShardCount); callerCount != "" && callerCount != strconv.Itoa(int(count)) {
		return 0, protocol.Errorf(protocol.CodeInvalidArgument, "shard_count is %s in the caller's configuration, but the cluster has %d shards", callerCount, count)
	}
	shard, err := strconv.ParseUint(text, 10, 16)
	if err != nil || uint16(shard) >= count {
		return 0, protocol.Errorf(protocol.CodeInvalidArgument, "shard %q is not between 0 and %d", text, count-1)
	}
	return uint16(shard), nil
}

func (s *Server) serveEntries(writer http.ResponseWriter, request *http.Request, shard uint16) *protocol.Error {
	after, err := admin.ParsePosition(request.FormValue("after"))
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
		return protocol.Errorf(protocol.CodeNotFound, "shard %d is at %s, and its leader has no entry after %s", shard, admin.FormatPosition(position), admin.FormatPosition(after))
	case notLeading == nil:
		writer.Header().Set(admin.HeaderPosition, admin.FormatPosition(position))
	}
	_, _ = writer.Write(records) // fails only if the client has gone
	return nil
}

func (s *Server) serveRecentItems(writer http.ResponseWriter, request *http.Request, shard uint16) *protocol.Error {
	after, err := admin.ParsePosition(request.FormValue("after"))
	if err != nil {
		return protocol.Errorf(protocol.CodeInvalidArgument, "after: %v", err)
	}
	position, failure := s.options.Backend.ReadPosition(shard)
	if failure != nil {
		return failure
	}
	data, err := s.options.Backend.ReadRecentItems(shard, after)
	if err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "items of shard %d: %v", shard, err)
	}
	writer.Header().Set(admin.HeaderPosition, admin.FormatPosition(position))
	_, _ = writer.Write(data) // fails only if the client has gone
	return nil
}

func (s *Server) serveSnapshot(writer http.ResponseWriter, request *http.Request, shard uint16) *protocol.Error {
	snapshot, failure := s.options.Backend.TakeArchiveSnapshot(shard)
	if failure != nil {
		return failure
	}
	defer snapshot.Release()
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(admin.SnapshotTimeout)) // supported by net/http's writers
	writer.Header().Set(admin.HeaderPosition, admin.FormatPosition(snapshot.Position()))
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

func (s *Server) serveNames(writer http.ResponseWriter, _ *http.Request, shard uint16) *protocol.Error {
	snapshot, failure := s.options.Backend.TakeSnapshot(shard)
	if failure == nil {
		defer snapshot.Release()
		_, _ = writer.Write(snapshot.EncodeNames()) // fails only if the client has gone
	}
	return failure
}

func (s *Server) serveBrokers(writer http.ResponseWriter, request *http.Request, _ uint16) *protocol.Error {
	httpjson.WriteResponse(writer, s.options.Backend.ListAdminAddresses(request.Context()), nil)
	return nil
}
