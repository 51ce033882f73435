package broker

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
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
	return fmt.Errorf("the cluster has been restored (restore %s), and %s is from before that. Move the directory away and send this host its bundle; "+
		"the broker then rebuilds its replicas. Only if that restore has been abandoned, delete %s", laterRestore, directory, filepath.Join(directory, supersededName))
}

// explainMismatch adds the remedy to the error of a disk that another restore may have created.
func explainMismatch(cluster *config.Cluster, err error) error {
	if !errors.Is(err, store.ErrMismatch) {
		return err
	}
	return fmt.Errorf("%w. %s names restore %v. If the disk is from before that restore, move it away, and the broker rebuilds its replicas. "+
		"If that restore has been abandoned, or is not the latest, correct the table [restore]", err, config.FileName, cluster.Restore)
}

// handleOtherRestore stops this broker if refusal names a broker of a later restore.
func (b *broker) handleOtherRestore(refusal *mtls.OtherRestoreError) {
	if refusal.Peer.Role != config.RoleBroker || refusal.PeerRestore.Generation <= refusal.OwnRestore.Generation {
		b.refusalLog.Do(func() { b.logger.Warn("connection refused", "error", refusal) })
		return
	}
	b.supersedeOnce.Do(func() {
		later := refusal.PeerRestore.String()
		b.superseded <- errors.Join(describeSupersededDisk(b.dataDirectory, later), durable.WriteFile(filepath.Join(b.dataDirectory, supersededName), []byte(later)))
	})
}
