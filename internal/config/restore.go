package config

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// RestoreStagingName is the directory that a data directory has until `restore` has finished it.
const RestoreStagingName = ".restore-unfinished"

// Restore is the [restore] table: the identity of the history that a node or an admin token belongs to. Only a restore
// discards history, and each one starts a new identity. A cluster that was never restored, or only by a release
// before 0.5.0, has the zero value.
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

// ParseRestore parses the result of String. An empty text is the zero value too.
func ParseRestore(text string) (Restore, error) {
	if text == "" || text == (Restore{}).String() {
		return Restore{}, nil
	}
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

// RestoreOrder is the result of [Restore.Compare].
type RestoreOrder int

const (
	// SameRestore means that both sides belong to one history.
	SameRestore RestoreOrder = iota
	// EarlierRestore means that the other side has missed a restore.
	EarlierRestore
	// LaterRestore means that this side has missed a restore.
	LaterRestore
	// ConflictingRestore means that two restores have started one generation, from two copies of the configuration.
	ConflictingRestore
)

// Compare returns the order of other relative to r.
func (r Restore) Compare(other Restore) RestoreOrder {
	switch {
	case other == r:
		return SameRestore
	case other.Generation < r.Generation:
		return EarlierRestore
	case other.Generation > r.Generation:
		return LaterRestore
	}
	return ConflictingRestore
}

// GetLastGeneration returns the highest generation that the operator's commands have started.
// The disks and the archive that survive a failure may not know it.
func (c *Cluster) GetLastGeneration() uint16 { return max(c.Restore.Generation, c.OverrideGeneration) }

// HashIdentity returns the number by which disks and replicas tell the cluster under restoreID from others.
func (c *Cluster) HashIdentity(restoreID string) uint64 {
	hasher := fnv.New64a()
	hasher.Write([]byte(c.ID + restoreID))
	return hasher.Sum64()
}

// SetRestore starts the history of restore, whose generation must exceed GetLastGeneration.
func (c *Cluster) SetRestore(restore Restore) {
	c.Restore = restore
	c.OverrideGeneration, c.Override = 0, nil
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

// DescribeOutdatedToken returns the refusal of an admin token that was not issued after restore, with the remedy.
func DescribeOutdatedToken(restore Restore) error {
	return fmt.Errorf("the admin token is from before restore %v. Issue a new one with `chunkpay admin-token` and the current %s", restore, FileName)
}
