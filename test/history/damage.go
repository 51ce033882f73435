package history

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/novellastream/chunkpay/internal/config"
)

// flipBits flips one bit in random files of a stopped broker.
func (n *injector) flipBits(target config.Identity) error {
	return n.damageFiles(target, func(data []byte, offset int) []byte {
		data[offset] ^= 1 << n.random.IntN(8)
		return data
	})
}

// truncateFiles truncates random files of a stopped broker.
func (n *injector) truncateFiles(target config.Identity) error {
	return n.damageFiles(target, func(data []byte, offset int) []byte { return data[:offset] })
}

// damageFiles rewrites a random, non-empty subset of a broker's files. offset
// lies before the zeros with which a file may be preallocated.
func (n *injector) damageFiles(target config.Identity, damage func(data []byte, offset int) []byte) error {
	var paths []string
	err := filepath.WalkDir(n.cluster.Config.DataDirectory(target.ID), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "damaged" {
			return filepath.SkipDir // The broker never reads it again.
		}
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return err
	}
	n.random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	damagedCount := 0
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		size := len(bytes.TrimRight(data, "\x00"))
		if size == 0 || (damagedCount > 0 && drawPercent(n.random, 70)) {
			continue
		}
		if err := os.WriteFile(path, damage(data, n.random.IntN(size)), 0o600); err != nil {
			return err
		}
		damagedCount++
	}
	if damagedCount == 0 {
		return fmt.Errorf("%v has no file with content", target)
	}
	return nil
}
