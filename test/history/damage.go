package history

import (
	"bytes"
	"fmt"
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

// damageFiles rewrites one random file in each of some subdirectories of a
// broker's disk, at least one. offset lies before the zeros with which a file
// may be preallocated.
func (n *injector) damageFiles(target config.Identity, damage func(data []byte, offset int) []byte) error {
	damagedCount := 0
	patterns := []string{"log/*", "snapshots/*", "feed/*/*", "history/*/*", "references/shard-*/*", "references/index/*"}
	// The log and the snapshots hold the promised state, so one of them comes first.
	n.random.Shuffle(2, func(i, j int) { patterns[i], patterns[j] = patterns[j], patterns[i] })
	for _, pattern := range patterns {
		paths, err := filepath.Glob(filepath.Join(n.cluster.Config.DataDirectory(target.ID), pattern))
		if err != nil {
			return err
		}
		if damagedCount > 0 && drawPercent(n.random, 50) {
			continue
		}
		for _, index := range n.random.Perm(len(paths)) {
			data, err := os.ReadFile(paths[index])
			if err != nil {
				return err
			}
			if size := len(bytes.TrimRight(data, "\x00")); size > 0 {
				if err := os.WriteFile(paths[index], damage(data, n.random.IntN(size)), 0o600); err != nil {
					return err
				}
				damagedCount++
				break
			}
		}
	}
	if damagedCount == 0 {
		return fmt.Errorf("%v has no file with content that matches %v", target, patterns)
	}
	return nil
}
