// Package references keeps the billing references that a ledger shard has spilled
// from memory.
//
// A [Store] holds the spills, which are immutable files that the shard's state
// identifies by checksum. An [Index] is a broker's sorted copy of them, which it can
// always rebuild.
package references

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/ledger"
)

// FileSuffix ends the name of each spill.
const FileSuffix = ".references"

// Store is the directory with the spills of one shard. Its methods take all spills
// of the shard and the index of one.
type Store struct{ Directory string }

// FormatName returns the name of the file of the spill with index and checksum.
func FormatName(index int, checksum uint64) string {
	return fmt.Sprintf("%08d-%016x%s", index, checksum, FileSuffix)
}

func (s Store) getPath(spills []ledger.Spill, index int) string {
	return filepath.Join(s.Directory, FormatName(index, spills[index].Checksum))
}

// IsMissing reports whether a spill that is not lost has no file.
func (s Store) IsMissing(spills []ledger.Spill, index int) bool {
	_, err := os.Stat(s.getPath(spills, index))
	return err != nil && !spills[index].IsLost
}

// Read returns the verified file, or nil for a lost spill.
func (s Store) Read(spills []ledger.Spill, index int) ([]byte, error) {
	if spills[index].IsLost {
		return nil, nil
	}
	file, err := os.ReadFile(s.getPath(spills, index))
	if err == nil {
		err = ledger.VerifySpill(spills, index, file)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged or missing, so its deposits could be credited again: %w", s.getPath(spills, index), err)
	}
	return file, nil
}

// Write verifies file, and stores it durably.
func (s Store) Write(spills []ledger.Spill, index int, file []byte) error {
	if err := errors.Join(ledger.VerifySpill(spills, index, file), durable.MakeDirectory(s.Directory)); err != nil {
		return fmt.Errorf("write %s: %w", s.getPath(spills, index), err)
	}
	return durable.ReplaceFile(s.getPath(spills, index), func(output io.Writer) error {
		_, err := output.Write(file)
		return err
	})
}

// CopyTo writes the files of all spills to destination.
func (s Store) CopyTo(destination Store, spills []ledger.Spill) error {
	for index := range spills {
		file, err := s.Read(spills, index)
		if file != nil {
			err = destination.Write(spills, index, file)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
