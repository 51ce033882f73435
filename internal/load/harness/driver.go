// Package harness runs a workload with a driver against a cluster. It funds the
// accounts, plays the schedule, injects faults, runs the ledger-side cheaters,
// samples the processes, and checks every account against the ledger.
//
// A run has one or more workers, typically one for each host. Each worker runs
// as many generator processes as the open-file limit requires, and each
// generator runs one part of the schedule.
package harness

import (
	"context"
	"log/slog"
	"net/netip"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/internal/load/verify"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// Definition describes a kind of driver.
type Definition struct {
	// Name is the driver's command, which a worker runs to start a generator process.
	Name string
	// FilesPerViewer is the number of open files that a generator needs for each viewer.
	FilesPerViewer int
	// GCPercent is the default of GOGC. With 0, the heap grows as far as the host allows.
	GCPercent int
	// SupportsLinger is set if Viewer.Leave waits for Session.Linger. Otherwise the
	// workload's mean_linger_s is ignored.
	SupportsLinger bool
	// UsesOneGenerator, unless it is nil, reports whether a worker runs source in one generator by
	// default, since its viewers need few files and must be in one process.
	UsesOneGenerator func(source *workload.Workload) bool
	// NewDriver returns the driver of one generator.
	NewDriver func(context.Context, *Environment) (Driver, error)
}

// Environment is what a generator shares with its driver.
type Environment struct {
	// Workload is already scaled.
	Workload *workload.Workload
	Cluster  *config.Cluster
	// Part holds this generator's viewers, whose peers are all in the same part.
	Part *schedule.Part
	// PartCount is the number of generators on all hosts.
	PartCount int
	Recorder  *measure.Recorder
	// Book must be told of every payment: see RecordPaymentSent and RecordPaymentAccepted.
	Book   *verify.Book
	Logger *slog.Logger
	// Abort ends the run with an error that makes its figures meaningless.
	Abort context.CancelCauseFunc
	// FormatSwarm returns the Session.Swarm of a title.
	FormatSwarm func(title int32) string
	// RoundTrip is added to the gateway connection of every session. NewDriver may set it.
	RoundTrip time.Duration
	// FindSourceAddress, if NewDriver sets it, returns the address in 127.0.0.0/8 from which a viewer
	// connects to a gateway on loopback. It applies on Linux.
	FindSourceAddress func(viewerIndex int32) netip.Addr
	// MaxPendingLogins, if NewDriver sets it, bounds the initial viewers that log in at the same time.
	MaxPendingLogins int
}

// Driver runs the viewers of one generator. The harness calls StartViewer for
// the initial viewers and waits for their connections; then it calls WaitReady,
// BeginRun, StartViewer for later sessions, EndRun, Viewer.Leave for the
// remaining viewers, and Close.
type Driver interface {
	// StartViewer begins a session without blocking. Calls may be concurrent.
	StartViewer(*Session) (Viewer, error)
	// WaitReady returns when the initial viewers are paired.
	WaitReady(context.Context) error
	// BeginRun is called at second 0.
	BeginRun()
	// EndRun is called after the last second, and stops all new payments.
	EndRun()
	// Close releases the driver. It may follow any other call.
	Close()
}

// Preparer is a Driver whose devices can be online before their first session.
type Preparer interface {
	// PrepareViewer precedes the StartViewer of the same Session.Index, and does not block.
	PrepareViewer(*Session) error
}

// Viewer is one running session. Its last call is Leave or Abort.
type Viewer interface {
	// Client returns the client that was created from Session.Client.
	Client() *client.Client
	// Seek jumps to a chunk, without blocking.
	Seek(position uint32)
	// SwitchTitle hands the current title over as a page does, and plays title from its start with the same client.
	// It does not block. The result waits until the viewer has stopped serving the earlier title.
	SwitchTitle(title int32) (waitForEarlierTitle func())
	// Linger stops playback, and returns when the shipped peer would stop uploading, or when ctx ends. Leave follows.
	Linger(context.Context)
	// Leave ends the session and closes the client, which redeems what it holds.
	Leave(context.Context) error
	// Abort ends the session at once, with no message.
	Abort()
}

// Session describes one stay of a viewer.
type Session struct {
	schedule.Viewer
	Upload workload.UploadClass
	// Swarm is the title name to announce. It is unique to the title, part and run.
	Swarm string
	// Position is the first chunk to play.
	Position uint32
	// Played is the time that a schedule.Linger has played up to Position.
	Played time.Duration
	// Kind is schedule.Resume, schedule.Linger, schedule.Arrive or schedule.Return.
	Kind schedule.Kind
	// DueAt is when the session should have begun.
	DueAt time.Time
	// IsFunded reports whether the account can pay for the whole run.
	IsFunded bool
	// FindNextTitle returns the episode that follows title, if the schedule has one. The viewer need not reach it.
	FindNextTitle func(title int32) (next int32, hasNext bool)
	// Client is complete but for Handlers. Its Observer feeds the Recorder and the
	// Book, and its Dialer is a *client.TLSDialer.
	Client client.Config
	// IsCutOff reports whether a disconnect event of the workload keeps the session from its gateway.
	IsCutOff func() bool
	// AddPendingRedemptions reports, before Leave returns, what the session's further
	// clients have left in their wallets.
	AddPendingRedemptions func(count int)
}
