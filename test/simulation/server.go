package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

// disk is the synced content of a data directory.
type disk struct {
	content core.Disk
	// files holds the snapshots by ID. A nil value is a corrupt file.
	files map[uint64][]byte
}

func (d *disk) clone() disk { return disk{content: d.content.Clone(), files: maps.Clone(d.files)} }

// server is the machine of one node.
type server struct {
	*simulation
	id   core.NodeID
	disk disk
	// record is the runtime record, which a power cut erases.
	record core.Stamp
	// backups holds earlier copies of disk.
	backups []disk
	// process is nil while the node is down.
	process *process

	diskHungUntil time.Duration
	// slowSyncDelay is added to every sync.
	slowSyncDelay time.Duration
	diskFull      bool
	clockOffset   time.Duration
	// lostData is set from a disk fault until the cluster has repaired it.
	lostData bool
}

func (s *simulation) startAllServers() {
	for _, target := range s.servers {
		target.start()
	}
}

// kill ends the process. A write in progress may or may not reach the disk.
func (s *server) kill() {
	p := s.process
	if p == nil {
		return
	}
	s.logger.Info("process ended", "node", s.id)
	if p.finishWrite != nil && s.drawBool(0.5) {
		p.finishWrite()
	}
	s.process = nil
}

func (s *server) cutPower() {
	if s.process != nil && s.drawBool(0.8) {
		s.process.finishWrite = nil
	}
	s.kill()
	s.record = core.Stamp{}
}

// closeConnections tells the peers what the kernel tells them after a kill.
func (s *server) closeConnections() {
	for _, other := range s.servers {
		if other != s {
			s.network.transmit(s.id, other.id, func(receiver *process) { receiver.core.ReportDisconnect(s.id) })
		}
	}
}

// drawDiskDelay returns the time until an operation that starts now is synced.
func (s *server) drawDiskDelay(typical time.Duration) time.Duration {
	return max(s.diskHungUntil-s.now, 0) + s.slowSyncDelay + s.drawLatency(typical)
}

// hasCorruptFile also counts a file that only a write in progress names.
func (s *server) hasCorruptFile() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.disk.files)), func(content []byte) bool { return content == nil })
}

// namesCorruptFile reports whether the stored state refers to a corrupt snapshot.
func (d *disk) namesCorruptFile() bool {
	return slices.ContainsFunc(d.content.Groups, func(group core.Write) bool {
		file := group.State.Replica.Snapshot.File
		return file.ID != 0 && d.files[file.ID] == nil
	})
}

// removeUnusedFiles does what package store does at each start.
func (d *disk) removeUnusedFiles() {
	maps.DeleteFunc(d.files, func(id uint64, _ []byte) bool {
		return !slices.ContainsFunc(d.content.Groups, func(group core.Write) bool { return group.State.Replica.Snapshot.File.ID == id })
	})
}
