package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// RestoreStagingName is the directory that a data directory has until `restore` has finished it.
const RestoreStagingName = ".restore-unfinished"

// Restore is the [restore] table, which identifies the cluster's last restore. A cluster that
// was never restored, or only by a release before 0.5.0, has the zero value.
type Restore struct {
	// Generation is the one that the restore started. It orders restores.
	Generation uint16 `toml:"generation"`
	// ID is random, because two restores can start the same generation.
	ID string `toml:"id"`
}

var restoreIDPattern = regexp.MustCompile(`^[0-9a-f]{32}$`)

// String returns GENERATION-ID, or "none" for the zero value.
func (r Restore) String() string {
	if r == (Restore{}) {
		return "none"
	}
	return fmt.Sprintf("%d-%s", r.Generation, r.ID)
}

// ParseRestore parses GENERATION-ID.
func ParseRestore(text string) (Restore, error) {
	number, id, _ := strings.Cut(text, "-")
	generation, err := strconv.ParseUint(number, 10, 16)
	restore := Restore{uint16(generation), id}
	return restore, errors.Join(err, restore.validate())
}

func (r Restore) validate() error {
	if r != (Restore{}) && (r.Generation == 0 || !restoreIDPattern.MatchString(r.ID)) {
		return fmt.Errorf("restore.generation (%d) and restore.id (%q) are not what `chunkpay restore` writes", r.Generation, r.ID)
	}
	return nil
}

// CanServe reports whether a broker of restore r may serve a caller whose configuration has the restore caller.
// Callers keep running through a restore, so an earlier one is accepted.
func (r Restore) CanServe(caller Restore) bool {
	return caller == r || caller.Generation < r.Generation
}

// GetLastGeneration returns the highest generation that the operator's commands have started.
// The disks and the archive that survive a failure may not know it.
func (c *Cluster) GetLastGeneration() uint16 { return max(c.Restore.Generation, c.OverrideGeneration) }

// RecordOverride raises OverrideGeneration to generation, and saves any change.
func (c *Cluster) RecordOverride(generation uint16) error {
	if generation <= c.OverrideGeneration {
		return nil
	}
	c.OverrideGeneration = generation
	return c.Save()
}

// CheckRestoreFinished returns an error if a restore has started, and not finished, the disk in dataDirectory.
func CheckRestoreFinished(dataDirectory string) error {
	if _, err := os.Stat(filepath.Join(dataDirectory, RestoreStagingName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%s is incomplete, because `chunkpay restore` did not finish; run that again", dataDirectory)
}
