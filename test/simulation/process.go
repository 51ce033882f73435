package simulation

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

const (
	snapshotTransferTimeout = 2 * time.Second
	// maxWriteHold is the longest that a broker delays a sync, with the default batch window.
	maxWriteHold = 50 * time.Millisecond / 12
)

var errTransferTimeout = errors.New("snapshot transfer timed out")

// process is one run of a node. It implements core.Host.
type process struct {
	*server
	core   *core.Core
	shards []*shardHost

	paused bool
	// deferred holds the inputs that arrived while paused.
	deferred []func()
	// finishWrite, unless nil, puts the write in progress on the disk.
	finishWrite func()
	frameBuffer []byte
}

// shardHost is what a process holds for one group.
type shardHost struct {
	machine *machine
	leader  core.NodeID
	// busyUntil is the time of the last task in the group's apply queue.
	busyUntil time.Duration
	carrier   carrier
}

func (s *server) start() {
	if s.process != nil {
		return
	}
	s.disk.removeUnusedFiles()
	p := &process{server: s}
	s.process = p
	for group := range core.GroupID(s.layout.GroupCount) {
		p.shards = append(p.shards, &shardHost{machine: newMachine(s.simulation, group)})
	}
	p.core = core.New(core.Config{
		ID: s.id, Layout: s.layout, RebuildDelay: s.rebuildDelay, SnapshotLogSize: s.snapshotLogSize,
		Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), Logger: s.logger.With("node", s.id),
	}, p, s.disk.content.Clone(), s.record)
	// Clocks run at slightly different rates.
	p.repeat(s.drawDuration(core.TickInterval*9/10, core.TickInterval*11/10), func() {
		p.core.SetDiskFull(p.diskFull)
		p.core.Tick()
	})
	p.repeat(carrierInterval, p.carrySettlement)
}

// step runs input and flushes the core, unless the process is paused or has ended.
func (p *process) step(input func()) {
	switch {
	case p.process != p:
	case p.paused:
		p.deferred = append(p.deferred, input)
	default:
		input()
		p.core.Flush()
	}
}

// submit is step for a request, whose flush may come after other inputs.
func (p *process) submit(request func()) {
	if p.paused {
		p.step(request)
		return
	}
	p.holdWritesAtRandom()
	request()
	p.stepAfter(p.drawLatency(200*time.Microsecond), func() {})
}

// holdWritesAtRandom replaces a broker's prediction that more entries are about to arrive.
func (p *process) holdWritesAtRandom() {
	if p.drawBool(0.2) {
		p.count("writes held")
		p.core.HoldWrites(true)
		p.stepAfter(p.drawDuration(0, maxWriteHold), func() { p.core.HoldWrites(false) })
	}
}

func (p *process) stepAfter(delay time.Duration, input func()) {
	p.schedule(delay, func() { p.step(input) })
}

// repeat runs input periodically. Like a ticker, it skips periods during a pause.
func (p *process) repeat(interval time.Duration, input func()) {
	p.schedule(interval, func() {
		if !p.paused {
			p.step(input)
		}
		if p.process == p {
			p.repeat(interval, input)
		}
	})
}

func (p *process) resume() {
	inputs := p.deferred
	p.paused, p.deferred = false, nil
	// Client requests may be served before any message that waited in a socket.
	for group := range core.GroupID(len(p.shards)) {
		p.step(func() { p.readBalance(group) })
	}
	for _, input := range inputs {
		p.step(input)
	}
}

// enqueueTask runs task after all earlier tasks of group.
func (p *process) enqueueTask(group core.GroupID, typical time.Duration, task func(*machine)) {
	shard := p.shards[group]
	shard.busyUntil = max(shard.busyUntil, p.now) + p.drawLatency(typical)
	p.stepAfter(shard.busyUntil-p.now, func() { task(shard.machine) })
}

func (p *process) Send(to core.NodeID, messages []core.Message) {
	p.count("frame sent")
	p.frameBuffer = p.frameBuffer[:0]
	for _, message := range messages {
		p.frameBuffer = core.AppendMessage(p.frameBuffer, message)
	}
	frame := bytes.Clone(p.frameBuffer)
	p.network.transmit(p.id, to, func(receiver *process) {
		decoded, err := core.DecodeMessages(frame)
		if err != nil {
			p.failf("frame from node %d is undecodable: %v", p.id, err)
		}
		if slices.ContainsFunc(decoded, core.HasEntries) {
			receiver.holdWritesAtRandom()
		}
		receiver.core.Receive(p.id, decoded)
	})
}

func (p *process) WriteLog(stamp core.Stamp, writes []core.Write, done func()) {
	p.finishWrite = func() {
		p.finishWrite = nil
		p.disk.content.Apply(stamp, writes)
	}
	p.stepAfter(p.drawDiskDelay(4*time.Millisecond), func() {
		p.finishWrite()
		p.stepAfter(p.drawLatency(time.Millisecond), func() {
			p.record = stamp
			done()
		})
	})
}

func (p *process) Apply(group core.GroupID, batch *core.Batch, done func()) {
	p.enqueueTask(group, time.Millisecond, func(m *machine) {
		if err := batch.Run(m); err != nil {
			p.failf("node %d, group %d: %v", p.id, group, err)
		}
		done()
	})
}

func (p *process) LoadSnapshot(group core.GroupID, snapshot core.Snapshot, done func(error)) {
	p.enqueueTask(group, 40*time.Millisecond, func(m *machine) {
		switch content := p.disk.files[snapshot.File.ID]; {
		case snapshot.File.ID == 0:
			m.Reset()
		case content == nil:
			p.count("snapshot found corrupt")
			done(core.ErrCorruptSnapshot)
			return
		default:
			if err := m.Restore(bytes.NewReader(content)); err != nil {
				p.failf("node %d, group %d: %v", p.id, group, err)
			}
		}
		done(nil)
	})
}

func (p *process) LacksFiles(group core.GroupID) bool { return p.shards[group].machine.LacksFiles() }

func (p *process) storeFile(content []byte) core.SnapshotFile {
	file := core.SnapshotFile{ID: p.random.Uint64() | 1, Size: uint64(min(len(content), p.snapshotLogSize))}
	p.disk.files[file.ID] = content
	return file
}

func (p *process) SaveSnapshot(group core.GroupID, done func(core.SnapshotFile, error)) {
	p.enqueueTask(group, time.Millisecond, func(m *machine) {
		view := m.Snapshot()
		p.stepAfter(p.drawDiskDelay(50*time.Millisecond), func() {
			var content bytes.Buffer
			if _, err := view.WriteTo(&content); err != nil {
				p.failf("node %d, group %d: %v", p.id, group, err)
			}
			if p.diskFull {
				done(core.SnapshotFile{}, errors.New("disk is full"))
				return
			}
			done(p.storeFile(content.Bytes()), nil)
		})
	})
}

func (p *process) SendSnapshot(offer core.SnapshotOffer, done func(error)) {
	finished := false
	finish := func(err error) {
		if !finished {
			finished = true
			done(err)
		}
	}
	content, encodedOffer := p.disk.files[offer.Snapshot.File.ID], codec.Append(nil, &offer)
	if content == nil {
		p.stepAfter(time.Millisecond, func() { finish(core.ErrCorruptSnapshot) })
		return
	}
	p.stepAfter(snapshotTransferTimeout, func() { finish(errTransferTimeout) })
	p.network.transmit(p.id, offer.To.Node(), func(receiver *process) {
		receiver.stepAfter(receiver.drawDiskDelay(50*time.Millisecond), func() {
			var received core.SnapshotOffer
			if err := codec.Decode(encodedOffer, &received); err != nil {
				p.failf("snapshot offer from node %d is undecodable: %v", p.id, err)
			}
			p.count("snapshot received")
			received.Snapshot.File = receiver.storeFile(content)
			receiver.core.ReceiveSnapshot(received)
			p.network.transmit(receiver.id, p.id, func(sender *process) {
				if sender == p {
					finish(nil)
				}
			})
		})
	})
}

func (p *process) RemoveSnapshot(file core.SnapshotFile) { delete(p.disk.files, file.ID) }

func (p *process) Complete(done func(error), err error) { p.stepAfter(0, func() { done(err) }) }

func (p *process) SetLeader(group core.GroupID, leader core.NodeID) {
	p.shards[group].leader, p.shards[group].carrier = leader, carrier{}
	if leader == p.id {
		p.stepAfter(0, func() { p.checker.checkLeader(p.id, p.core.Status().Groups[group]) })
	}
}
