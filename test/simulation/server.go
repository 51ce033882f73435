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

func (d *disk) clone() disk {
	result := disk{content: core.Disk{Stamp: d.content.Stamp, Groups: slices.Clone(d.content.Groups)}, files: maps.Clone(d.files)}
	for index := range result.content.Groups {
		group := &result.content.Groups[index]
		group.Entries = slices.Clone(group.Entries)
	}
	return result
}

// storeWrites has the effect that package store gives a batch.
func (d *disk) storeWrites(stamp core.Stamp, writes []core.Write) {
	d.content.Stamp = stamp
	for _, write := range writes {
		for len(d.content.Groups) <= int(write.Group) {
			d.content.Groups = append(d.content.Groups, core.Write{Group: core.GroupID(len(d.content.Groups))})
		}
		stored, state := &d.content.Groups[write.Group], &write.State.Replica
		if stored.State.Replica.ID != state.ID {
			stored.Entries = nil
		}
		keptIndex := state.LastIndex - uint64(len(write.Entries))
		for len(stored.Entries) > 0 && stored.Entries[len(stored.Entries)-1].GetIndex() > keptIndex {
			stored.Entries = stored.Entries[:len(stored.Entries)-1]
		}
		for len(stored.Entries) > 0 && stored.Entries[0].GetIndex() <= state.Snapshot.Index {
			stored.Entries = stored.Entries[1:]
		}
		stored.State, stored.Entries = write.State, append(stored.Entries, write.Entries...)
	}
}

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
	return max(s.diskHungUntil-s.now, 0) + s.drawLatency(typical)
}

// hasCorruptFile reports whether the stored state names a corrupt snapshot.
func (s *server) hasCorruptFile() bool {
	return slices.ContainsFunc(s.disk.content.Groups, func(group core.Write) bool {
		file := group.State.Replica.Snapshot.File
		return file.ID != 0 && s.disk.files[file.ID] == nil
	})
}
