//go:build linux

package pebblelog

import (
	"fmt"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/novellastream/chunkpay/internal/replica/core"
	"github.com/novellastream/chunkpay/internal/replica/store"
)

const (
	groupCount = 16
	// snapshotInterval is the number of entries between the snapshots of a group.
	snapshotInterval = 512
)

type logStore interface {
	Write(core.Stamp, []core.Write) error
	Close() error
}

func openStore(b *testing.B, name string) (logStore, error) {
	if name == "pebble" {
		return Open(b.TempDir(), groupCount)
	}
	opened, _, err := store.Open(store.Options{FS: vfs.Default, Directory: b.TempDir(), Layout: core.Layout{GroupCount: groupCount}, Logger: slog.Default()})
	return opened, err
}

// BenchmarkWrite syncs batches of one entry per group, and reports the CPU time
// per batch and the bytes written to the device per byte of entry.
func BenchmarkWrite(b *testing.B) {
	for _, entrySize := range []int{1 << 10, 16 << 10} {
		for _, name := range []string{"pebble", "segments"} {
			b.Run(fmt.Sprintf("%d bytes/%s", entrySize, name), func(b *testing.B) {
				requireNoError := func(err error) {
					if err != nil {
						b.Fatal(err)
					}
				}
				log, err := openStore(b, name)
				requireNoError(err)
				var before, after syscall.Rusage
				requireNoError(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
				data, writes := make([]byte, entrySize), make([]core.Write, groupCount)
				for index := uint64(1); b.Loop(); index++ {
					for group := range writes {
						write := &writes[group]
						write.Group, write.Entries = core.GroupID(group), []*pb.Entry{{Index: new(index), Data: data}}
						write.State.Replica.ID, write.State.Replica.LastIndex = 1, index
						if index%snapshotInterval == uint64(group*snapshotInterval/groupCount) {
							write.State.Replica.Snapshot.Index = index - 1
						}
					}
					requireNoError(log.Write(core.Stamp{Sequence: index}, writes))
				}
				requireNoError(log.Close())
				requireNoError(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
				b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(b.N)/1e3, "cpu-µs/op")
				b.ReportMetric(float64(after.Oublock-before.Oublock)*512/float64(b.N*groupCount*entrySize), "written/byte")
			})
		}
	}
}
