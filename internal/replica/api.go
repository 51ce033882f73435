// Package replica replicates many state machines over a cluster of processes,
// one Raft group each. It knows nothing of what the entries mean.
//
// The protocol is package core, which is deterministic. This package is its
// host: it supplies the clock, the connections, the disk (package store) and
// one apply goroutine per group. docs/replication.md describes the behavior.
package replica

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/novellastream/chunkpay/internal/replica/core"
	"github.com/novellastream/chunkpay/internal/replica/store"
)

// These types are documented in package core.
type (
	NodeID         = core.NodeID
	GroupID        = core.GroupID
	StateMachine   = core.StateMachine
	Proposal       = core.Proposal
	NotLeaderError = core.NotLeaderError
	Member         = core.Member
	Layout         = core.Layout
	LeaderZones    = core.LeaderZones
	GroupStatus    = core.GroupStatus
	Status         = core.Status
)

// MaxEntrySize is the limit on Proposal.Data, in bytes.
const MaxEntrySize = core.MaxEntrySize

// Errors of Propose and Read. All but ErrUnknownOutcome mean that the request
// had no effect and never will.
var (
	ErrUnknownOutcome = core.ErrUnknownOutcome
	ErrOverloaded     = core.ErrOverloaded
	ErrStopped        = core.ErrStopped
)

// Defaults for the zero values in Config.
const (
	DefaultRebuildDelay    = time.Minute
	DefaultSnapshotLogSize = 4 << 20
	DefaultMinFreeSpace    = 256 << 20
)

// Config configures a Node.
type Config struct {
	ID NodeID
	// Layout is the layout that was passed to Format. A node that was added
	// later uses the same one, and is absent from Layout.Members.
	Layout Layout
	// Directory holds the log and the snapshots. If it is missing or empty,
	// the node treats its disk as lost and rebuilds its replicas.
	Directory string
	// RuntimeDirectory must be on a tmpfs, such as /dev/shm, and may be shared by
	// nodes and clusters. With "", every start needs the recovery protocol.
	RuntimeDirectory string
	// NewStateMachine is called once per group, before Start returns.
	NewStateMachine func(GroupID) StateMachine
	// Dial connects to a peer that calls ServeConn on the other end.
	Dial func(ctx context.Context, peer NodeID) (net.Conn, error)
	// OnLeaderChange, if set, reports the node that serves a group, or 0, for
	// all groups, hosted here or not. It reports this node only once Propose
	// and Read work. It must not block.
	// isHandover is true if that is this node, at the request of the previous leader.
	OnLeaderChange func(group GroupID, leader NodeID, isHandover bool)
	Logger         *slog.Logger

	// RoundInterval, unless 0, is the period of wall time at which all leaders
	// propose under load. The node then lets their entries share one sync.
	RoundInterval time.Duration
	// RebuildDelay is how long a node must be silent before its replicas are
	// rebuilt on another.
	RebuildDelay time.Duration
	// SnapshotLogSize is the least log size of a group, in bytes, that causes a snapshot.
	SnapshotLogSize int
	// MinFreeSpace is the free disk space, in bytes, below which the node
	// hands over its groups and stores no more entries.
	MinFreeSpace uint64
}

// Format creates the data directory of a founding node, spares included. It
// refuses a directory that is not empty. It must run only when the cluster is
// created: a node that joins later, or that lost its disk, starts without it.
func Format(directory string, id NodeID, layout Layout) error {
	return FormatWithState(directory, id, layout, nil)
}

// FormatWithState is Format for a cluster that is restored from a backup. Each
// group that the node hosts starts from the snapshot that getState returns,
// which must be the same on all founding nodes.
func FormatWithState(directory string, id NodeID, layout Layout, getState func(GroupID) io.WriterTo) error {
	if err := layout.Validate(); err != nil {
		return err
	}
	if err := store.Format(store.Options{FS: vfs.Default, Directory: directory, Node: id, Layout: layout, Logger: slog.Default()}, getState); err != nil {
		return fmt.Errorf("format node %d: %w", id, err)
	}
	return nil
}

// CheckMember returns the reason why Node.SetMember refuses member in a cluster of members, or nil.
func CheckMember(members []Member, member Member, replicaCount int) error {
	return core.CheckMember(members, member, replicaCount)
}

// DefaultRuntimeDirectory returns the system's tmpfs, or "" if it has none.
func DefaultRuntimeDirectory() string {
	const directory = "/dev/shm"
	if store.CheckRuntimeDirectory(directory, "") != nil {
		return ""
	}
	return directory
}

// RemoveRuntimeRecord deletes the runtime record of a stopped node, as a reboot does.
func RemoveRuntimeRecord(runtimeDirectory string, clusterID uint64, id NodeID) error {
	if runtimeDirectory == "" {
		return nil
	}
	return store.RemoveRecord(runtimeDirectory, clusterID, id)
}
