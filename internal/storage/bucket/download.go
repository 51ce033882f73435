package bucket

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/durable"
)

// maxListedDamage bounds the objects that an error names.
const maxListedDamage = 20

// downloader builds the archive of a bucket in a directory.
type downloader struct {
	index     recordLog
	key       RecoveryKey
	directory string

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// written has, for each file in directory, the extents with which it begins.
	written map[string][]extent
	damage  []string
}

// Download creates the latest state of the bucket's archive in directory, which must be empty or missing. A backup may be running.
// It returns ErrDamaged for any missing, altered or truncated object. With acceptsDamage it omits those instead, and describes them.
func Download(ctx context.Context, store Store, key RecoveryKey, directory string, acceptsDamage bool) (damage []string, _ error) {
	d := &downloader{index: recordLog{store, indexPrefix, key.DeriveIndexKey()}, key: key, directory: directory, written: map[string][]extent{}}
	sequences, err := d.index.listSequences(ctx)
	if err != nil {
		return nil, err
	} else if len(sequences) == 0 {
		return nil, fmt.Errorf("%s is missing: the prefix is wrong, no backup into it has finished, or its index is deleted", store.FormatURL(indexPrefix))
	}
	for {
		d.damage = nil
		downloadErr := d.downloadState(ctx, sequences)
		if downloadErr != nil && !errors.Is(downloadErr, ErrDamaged) || downloadErr == nil && d.damage == nil {
			return nil, downloadErr
		}
		// A running backup deletes the objects that a new checkpoint replaces. Each further
		// pass downloads only the files that have changed, so it is shorter.
		previous := sequences
		if sequences, err = d.index.listSequences(ctx); err != nil {
			return nil, err
		} else if len(sequences) > 0 && d.hasNewCheckpoint(ctx, slices.Max(previous), slices.Max(sequences)) {
			continue
		}
		if downloadErr != nil {
			return nil, downloadErr
		} else if acceptsDamage {
			return d.damage, nil
		}
		return nil, fmt.Errorf("%w, with %d unusable objects:\n%s\nUse another copy of the archive, or repeat with --accept-data-loss",
			ErrDamaged, len(d.damage), strings.Join(d.damage[:min(len(d.damage), maxListedDamage)], "\n"))
	}
}

// hasNewCheckpoint reports whether a checkpoint follows the record with previous. last is the sequence of the last record.
func (d *downloader) hasNewCheckpoint(ctx context.Context, previous, last uint64) bool {
	if last <= previous {
		return false
	}
	// If that record is deleted already, a still later checkpoint has replaced it.
	head, err := d.index.readRecord(ctx, last)
	return err != nil || head.Checkpoint > previous
}

// recordDamage returns err, unless that is damage, which it records.
func (d *downloader) recordDamage(err error) error {
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if text := strings.TrimPrefix(err.Error(), ErrDamaged.Error()+": "); !slices.Contains(d.damage[:min(len(d.damage), maxListedDamage)], text) {
		d.damage = append(d.damage, text)
	}
	return nil
}

// downloadState writes the last checkpoint and its tails. It returns ErrDamaged if it finds no checkpoint.
func (d *downloader) downloadState(ctx context.Context, sequences []uint64) error {
	head, checkpoint, err := d.findHead(ctx, sequences)
	if err != nil {
		return err
	}
	if err := d.removeUnlistedFiles(checkpoint); err != nil {
		return err
	}
	if err := d.writeFiles(ctx, checkpoint); err != nil {
		return err
	}
	if err := d.recordDamage(d.writeTails(ctx, checkpoint, head.Sequence)); err != nil {
		return err
	}
	return d.syncFiles()
}

// findHead returns the last record whose checkpoint is intact, and that checkpoint.
func (d *downloader) findHead(ctx context.Context, sequences []uint64) (head, checkpoint *record, firstErr error) {
	for _, sequence := range slices.Backward(sequences) {
		head, checkpoint, err := d.index.readHead(ctx, sequence)
		if !errors.Is(err, ErrDamaged) {
			return head, checkpoint, err
		}
		if _ = d.recordDamage(err); firstErr == nil {
			firstErr = err
		}
	}
	return nil, nil, firstErr
}

// writeTails applies the tails of checkpoint up to the sequence last, and verifies the chain of hashes.
// It ends at the first damage, since later entries could not be replayed.
func (d *downloader) writeTails(ctx context.Context, checkpoint *record, last uint64) (err error) {
	var previousHash string
	for sequence := checkpoint.FirstTail; sequence <= last; sequence++ {
		next := checkpoint
		if sequence != checkpoint.Sequence {
			if next, err = d.index.readRecord(ctx, sequence); err != nil {
				return err
			}
		}
		if previousHash != "" && next.PreviousHash != previousHash {
			return describeDamage(d.index.store, d.index.formatKey(sequence), "or the record before it is altered: the two belong to different chains")
		}
		previousHash = next.hash
		if next == checkpoint {
			continue
		}
		damageCount := len(d.damage)
		if err := d.writeFiles(ctx, next); err != nil || len(d.damage) > damageCount {
			return err
		}
	}
	return nil
}

// removeUnlistedFiles deletes what an earlier pass has written, and checkpoint lacks.
func (d *downloader) removeUnlistedFiles(checkpoint *record) (err error) {
	isListed := map[string]bool{}
	for _, file := range checkpoint.Files {
		isListed[file.Path] = true
	}
	for path := range d.written {
		if !isListed[path] {
			err = errors.Join(err, os.Remove(filepath.Join(d.directory, path)))
			delete(d.written, path)
		}
	}
	return err
}

// writeFiles writes the files of r concurrently. It records the damage of their objects.
func (d *downloader) writeFiles(ctx context.Context, r *record) error {
	payload, err := d.key.decryptContent(r.payload)
	if err != nil {
		return describeDamage(d.index.store, d.index.formatKey(r.Sequence), "cannot be decrypted: "+err.Error())
	}
	var inlineContents [][]byte
	for _, file := range r.Files {
		if _, err := filepath.Localize(file.Path); err != nil || file.InlineSize < 0 || file.InlineSize > int64(len(payload)) {
			return describeDamage(d.index.store, d.index.formatKey(r.Sequence), fmt.Sprintf("lists the invalid file %q", file.Path))
		}
		inlineContents = append(inlineContents, payload[:file.InlineSize])
		payload = payload[file.InlineSize:]
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(transferConcurrency)
	for index, file := range r.Files {
		group.Go(func() error {
			return d.recordDamage(d.writeFile(ctx, file, inlineContents[index], r.Checkpoint == r.Sequence))
		})
	}
	return group.Wait()
}

// writeFile replaces the file if isWhole, and otherwise writes into it.
func (d *downloader) writeFile(ctx context.Context, file fileRecord, inline []byte, isWhole bool) error {
	path := filepath.Join(d.directory, file.Path)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	d.mutex.Lock()
	written := d.written[file.Path]
	d.mutex.Unlock()
	keptCount := 0
	if isWhole {
		for keptCount < min(len(written), len(file.Extents)) && written[keptCount] == file.Extents[keptCount] {
			keptCount++
		}
		written = file.Extents[:keptCount]
		err = output.Truncate(sumSizes(written))
	}
	if err == nil {
		_, err = output.WriteAt(inline, file.Offset)
	}
	offset := file.Offset + sumSizes(file.Extents[:keptCount])
	for index := keptCount; err == nil && index < len(file.Extents); index++ {
		err = d.writeExtent(ctx, output, offset, file, index)
		offset += file.Extents[index].Size
		if err == nil && isWhole {
			written = file.Extents[:index+1]
		}
	}
	d.mutex.Lock()
	d.written[file.Path] = written
	d.mutex.Unlock()
	if err != nil {
		return err
	}
	// The retention and the next mirror read these times.
	return errors.Join(output.Close(), os.Chtimes(path, time.Time{}, time.Unix(0, file.ModTime)))
}

func (d *downloader) writeExtent(ctx context.Context, output *os.File, offset int64, file fileRecord, index int) error {
	content, err := d.readExtent(ctx, file.Extents[index])
	if err != nil {
		return fmt.Errorf("%w; it is a part of %s", err, file.Path)
	}
	_, err = output.WriteAt(content, offset)
	return err
}

func (d *downloader) readExtent(ctx context.Context, part extent) ([]byte, error) {
	store, key := d.index.store, part.getKey()
	object, err := readObject(ctx, store, key)
	switch {
	case err != nil:
		return nil, err
	case int64(len(object)) < part.ObjectSize:
		return nil, describeDamage(store, key, fmt.Sprintf("is truncated: it has %d bytes, expected %d", len(object), part.ObjectSize))
	case hashContent(object) != part.Hash:
		return nil, describeDamage(store, key, "is altered: its SHA-256 hash is "+hashContent(object))
	}
	content, err := d.key.decryptContent(object)
	if err != nil {
		return nil, describeDamage(store, key, "cannot be decrypted: "+err.Error())
	}
	return content, nil
}

// syncFiles makes all files and their directories durable.
func (d *downloader) syncFiles() error {
	directories := map[string]bool{}
	var group errgroup.Group
	group.SetLimit(transferConcurrency)
	for name := range d.written {
		for parent := filepath.Dir(name); !directories[parent]; parent = filepath.Dir(parent) {
			directories[parent] = true
			group.Go(func() error { return durable.SyncDirectory(filepath.Join(d.directory, parent)) })
		}
		group.Go(func() error {
			file, err := os.OpenFile(filepath.Join(d.directory, name), os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			return errors.Join(file.Sync(), file.Close())
		})
	}
	return group.Wait()
}
