package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/novellastream/chunkpay/internal/config"
)

func (c *Cluster) resolveCopyDirectory(broker config.Identity) string {
	return filepath.Join(c.Config.Directory, "disk-copies", broker.String())
}

// CopyDisk saves a broker's disk for RestoreDisk. A running broker is suspended
// during the copy, so the copy is the disk of one instant.
func (c *Cluster) CopyDisk(broker config.Identity) (err error) {
	destination := c.resolveCopyDirectory(broker)
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	if _, running := c.ProcessIDs()[broker]; running {
		if err := c.Pause(broker); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, c.Resume(broker)) }()
	}
	return os.CopyFS(destination, os.DirFS(c.Config.DataDirectory(broker.ID)))
}

// WipeDisk deletes the disk of a broker that is not running.
func (c *Cluster) WipeDisk(broker config.Identity) error {
	if _, running := c.ProcessIDs()[broker]; running {
		return fmt.Errorf("wipe the disk of %v: it is running", broker)
	}
	return os.RemoveAll(c.Config.DataDirectory(broker.ID))
}

// RestoreDisk replaces the disk of a broker that is not running with the last
// copy that CopyDisk saved.
func (c *Cluster) RestoreDisk(broker config.Identity) error {
	if err := c.WipeDisk(broker); err != nil {
		return err
	}
	return os.CopyFS(c.Config.DataDirectory(broker.ID), os.DirFS(c.resolveCopyDirectory(broker)))
}
