package broker

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/replica/store"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
)

// supersededName is the file in a data directory that names a later restore. Without it, the disks of
// two hosts that missed a restore could form a majority after each start, until a restored broker dials them.
const supersededName = "superseded"

// refusalLogInterval limits the warnings about nodes of another restore, which dial several times a second.
const refusalLogInterval = 10 * time.Second

// checkDisk refuses a disk that a restore has not finished, or has superseded.
func checkDisk(directory string) error {
	if err := config.CheckRestoreFinished(directory); err != nil {
		return err
	}
	later, err := os.ReadFile(filepath.Join(directory, supersededName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return describeSupersededDisk(directory, string(later))
}

func describeSupersededDisk(directory, laterRestore string) error {
	return fmt.Errorf("the cluster has been restored (restore %s), and %s is from before that. "+
		"Move the directory away and send this host its bundle; the broker then rebuilds its replicas", laterRestore, directory)
}

// explainMismatch adds the remedy to the error of a disk that another restore may have created.
func explainMismatch(cluster *config.Cluster, err error) error {
	if !errors.Is(err, store.ErrMismatch) {
		return err
	}
	return fmt.Errorf("%w. %s names restore %v. If the disk is from before that restore, move it away, and the broker rebuilds its replicas. "+
		"If that restore is not the latest, send this host its bundle", err, config.FileName, cluster.Restore)
}

// restoreWitnesses collects the brokers of later restores that have dialed this one.
type restoreWitnesses struct {
	mutex     sync.Mutex
	byRestore map[config.Restore]map[uint16]bool
}

// addWitness returns the number of brokers of restore, or 0 if id was known.
func (w *restoreWitnesses) addWitness(restore config.Restore, id uint16) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byRestore == nil {
		w.byRestore = map[config.Restore]map[uint16]bool{}
	}
	if w.byRestore[restore] == nil {
		w.byRestore[restore] = map[uint16]bool{}
	}
	if w.byRestore[restore][id] {
		return 0
	}
	w.byRestore[restore][id] = true
	return len(w.byRestore[restore])
}

// handleOtherRestore stops this broker once enough brokers of a later restore to serve a shard have dialed.
// Fewer may have received a wrong configuration file. Those of a generation that the configuration records are left
// from a restore that was abandoned under release 0.5.0.
func (b *broker) handleOtherRestore(refusal *mtls.OtherRestoreError) {
	b.refusalLog.Do(func() { b.logger.Warn("connection refused", "error", refusal) })
	if refusal.Peer.Role != config.RoleBroker || refusal.PeerRestore.Generation <= b.cluster.GetLastGeneration() ||
		b.witnesses.addWitness(refusal.PeerRestore, refusal.Peer.ID) <= b.cluster.ReplicaCount/2 {
		return
	}
	b.supersedeOnce.Do(func() {
		later := refusal.PeerRestore.String()
		b.superseded <- errors.Join(describeSupersededDisk(b.dataDirectory, later), durable.WriteFile(filepath.Join(b.dataDirectory, supersededName), []byte(later)))
	})
}
