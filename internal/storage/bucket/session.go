package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/storage/archive"
)

const (
	// Times of files are compared in whole seconds, which is all that a copy by tar keeps. So a file that was
	// captured within minTrustedAge of its write can have been replaced without a change of its time.
	minTrustedAge = 2 * time.Second
	// listingInterval is the time between two comparisons of the data objects with the index.
	listingInterval = time.Hour
)

// ErrOtherArchive reports a bucket that the working copy does not continue.
var ErrOtherArchive = errors.New("the bucket holds another archive, or a later state of this one, which a mirror would delete")

// session extends the index of a bucket from the state that it has read. Any failure ends it, since the
// outcome of a request may be unknown. One call of writeCheckpoint and one of writeTail may be concurrent.
type session struct {
	*Mirror
	index recordLog

	// Only writeCheckpoint uses these fields. checkpoint has the files of the last one, by path.
	checkpoint    map[string]fileRecord
	capturedAt    time.Time
	nextListingAt time.Time

	// mutex orders the records, and guards the remaining fields.
	mutex sync.Mutex
	// head is the last record, without its files.
	head     recordHeader
	headHash string
	// copiedSizes has the bytes of each file of entries that the bucket has. It is nil while
	// no tail can continue the bucket, which only the next checkpoint changes.
	copiedSizes map[string]int64
	// owners has, for each object, the sequence of the tail or record that it belongs to, or else 0.
	owners map[string]uint64
}

// openSession reads the last record and the last checkpoint.
func (m *Mirror) openSession(ctx context.Context) (*session, error) {
	s := &session{Mirror: m, index: recordLog{m.store, indexPrefix, m.key}, owners: map[string]uint64{}}
	sequences, err := s.index.listSequences(ctx)
	if err != nil || len(sequences) == 0 {
		return s, err
	}
	for _, sequence := range sequences {
		s.owners[s.index.formatKey(sequence)] = sequence
	}
	head, checkpoint, err := s.index.readHead(ctx, slices.Max(sequences))
	if errors.Is(err, ErrDamaged) {
		return nil, fmt.Errorf("%w. Back up to a new prefix", err)
	} else if err != nil {
		return nil, err
	}
	if err := m.writer.CheckDescent(head.Progress); err != nil {
		return nil, fmt.Errorf("%s: %w: %w. Replace the working copy with `chunkpay bucket download-archive`, or back up to a new prefix",
			m.store.FormatURL(""), ErrOtherArchive, err)
	}
	s.head, s.headHash = head.recordHeader, head.hash
	s.head.Files = nil
	s.rememberCheckpoint(&checkpoint.recordHeader)
	m.status.recordProgress(head.Progress.AsOf)
	return s, nil
}

// readHead returns the index record with sequence, and the checkpoint that it extends.
func (l recordLog) readHead(ctx context.Context, sequence uint64) (head, checkpoint *record, err error) {
	head, err = l.readRecord(ctx, sequence)
	if err != nil || head.Checkpoint == sequence {
		return head, head, err
	}
	checkpoint, err = l.readRecord(ctx, head.Checkpoint)
	return head, checkpoint, err
}

func (s *session) rememberCheckpoint(header *recordHeader) {
	s.checkpoint, s.capturedAt = map[string]fileRecord{}, header.Time
	for _, file := range header.Files {
		s.checkpoint[file.Path] = file
	}
}

func (s *session) newBuilder() *recordBuilder {
	return &recordBuilder{store: s.store, key: s.key, limits: s.limits}
}

// appendRecordLocked writes header with the files of builder as the next record.
func (s *session) appendRecordLocked(ctx context.Context, header recordHeader, builder *recordBuilder) error {
	header.Sequence, header.PreviousHash, header.Files = s.head.Sequence+1, s.headHash, builder.files
	hash, err := s.index.createRecord(ctx, &header, builder.payload)
	if err != nil {
		return err
	}
	header.Files = nil
	s.head, s.headHash = header, hash
	s.owners[s.index.formatKey(header.Sequence)] = header.Sequence
	s.status.recordProgress(header.Progress.AsOf)
	return nil
}

// writeTail adds the new entries and notes. It reports whether the bucket also needs a checkpoint at once.
func (s *session) writeTail(ctx context.Context) (needsCheckpoint bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.copiedSizes == nil {
		return true, nil
	}
	header := s.head
	header.Time, header.Progress = time.Now(), s.writer.GetProgress()
	capture, err := s.writer.CaptureEntries(s.head.Progress, func(file archive.FileInfo) bool { return file.Size > s.copiedSizes[file.Path] })
	if capture == nil {
		s.copiedSizes = nil
		return true, err
	}
	defer capture.Close()
	notes, hasAllNotes := s.notes.takeFiles()
	if !hasAllNotes {
		s.copiedSizes = nil
		return true, nil
	}
	builder := s.newBuilder()
	for _, file := range notes {
		err = errors.Join(err, builder.addInline(file.FileInfo, bytes.NewReader(file.content), 0))
	}
	for _, file := range capture.Files {
		if file.Content != nil {
			err = errors.Join(err, builder.addInline(file.FileInfo, file.Content, s.copiedSizes[file.Path]))
			s.copiedSizes[file.Path] = file.Size
		}
	}
	// Only a checkpoint adds the history files of a gap.
	for id := range header.Progress.Shards {
		shard, hadHistory := &header.Progress.Shards[id], s.head.Progress.Shards[id].HasHistory
		needsCheckpoint = needsCheckpoint || shard.HasHistory && !hadHistory
		shard.HasHistory = hadHistory
	}
	if err != nil || len(builder.files) == 0 {
		return needsCheckpoint, err
	}
	if err := builder.uploadExtents(ctx, transferConcurrency); err != nil {
		return false, err
	}
	for key := range listDataKeys(builder.files) {
		s.owners[key] = s.head.Sequence + 1
	}
	return needsCheckpoint, s.appendRecordLocked(ctx, header, builder)
}

func listDataKeys(files []fileRecord) map[string]uint64 {
	keys := map[string]uint64{}
	for _, file := range files {
		for _, part := range file.Extents {
			keys[part.getKey()] = 0
		}
	}
	return keys
}

// writeCheckpoint uploads the files that have changed, lists one state of the archive, and deletes what that makes needless.
func (s *session) writeCheckpoint(ctx context.Context) error {
	if err := s.compareListing(ctx); err != nil {
		return err
	}
	header, capture, err := s.captureCheckpoint(ctx)
	if err != nil {
		return err
	}
	defer capture.Close()
	builder := s.newBuilder()
	for _, file := range capture.Files {
		if file.IsShortLived() {
			err = errors.Join(err, builder.addInline(file.FileInfo, file.Content, 0))
			continue
		}
		entry := fileRecord{Path: file.Path, ModTime: file.ModTime.UnixNano(), Extents: s.findValidExtents(file.FileInfo)}
		builder.addExtents(entry, file.Content, file.Size)
	}
	if err == nil {
		err = builder.uploadExtents(ctx, s.selectCheckpointConcurrency())
	}
	if err != nil {
		return err
	}
	sequence, garbage, err := s.commitCheckpoint(ctx, header, builder)
	if err != nil {
		return err
	}
	header.Files = builder.files
	s.rememberCheckpoint(&header)
	return s.deleteGarbage(ctx, sequence, garbage)
}

func (s *session) selectCheckpointConcurrency() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.copiedSizes == nil {
		return transferConcurrency
	}
	return backgroundConcurrency
}

// captureCheckpoint captures the files between two tails, so that the later tails extend that state.
func (s *session) captureCheckpoint(ctx context.Context) (recordHeader, *archive.Capture, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.copiedSizes == nil {
		s.notes.reset(true)
	}
	header := recordHeader{Time: time.Now(), FirstTail: s.head.Sequence + 1, Progress: s.writer.GetProgress()}
	capture, err := s.writer.CaptureFiles(ctx, func(file archive.FileInfo) bool {
		return file.IsShortLived() || sumSizes(s.findValidExtents(file)) < file.Size
	})
	return header, capture, err
}

// findValidExtents returns the extents of the last checkpoint with which file still begins.
func (s *session) findValidExtents(file archive.FileInfo) []extent {
	known := s.checkpoint[file.Path]
	knownSize, count := sumSizes(known.Extents), len(known.Extents)
	knownTime := time.Unix(0, known.ModTime)
	switch {
	case file.IsAppendOnly() && file.Size > knownSize && count > 0 && known.Extents[count-1].Size < s.limits.minExtent:
		return known.Extents[:count-1]
	case file.IsAppendOnly() && file.Size >= knownSize:
		return known.Extents
	case file.Size == knownSize && file.ModTime.Unix() == knownTime.Unix() && s.capturedAt.Sub(knownTime) > minTrustedAge:
		return known.Extents
	}
	return nil
}

// commitCheckpoint writes the record, and returns its sequence and the keys of the objects that no longer count.
func (s *session) commitCheckpoint(ctx context.Context, header recordHeader, builder *recordBuilder) (_ uint64, garbage []string, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	header.Checkpoint = s.head.Sequence + 1
	hasTails := header.FirstTail < header.Checkpoint
	if hasTails {
		header.Progress.AsOf = s.head.Progress.AsOf
		for id := range header.Progress.Shards {
			header.Progress.Shards[id].End = s.head.Progress.Shards[id].End
		}
	}
	if err := s.appendRecordLocked(ctx, header, builder); err != nil {
		return 0, nil, err
	}
	if !hasTails {
		s.copiedSizes = map[string]int64{}
		for _, file := range builder.files {
			s.copiedSizes[file.Path] = sumSizes(file.Extents)
		}
	}
	listed := listDataKeys(builder.files)
	for key, owner := range s.owners {
		if _, isListed := listed[key]; !isListed && owner < header.FirstTail {
			garbage = append(garbage, key)
			delete(s.owners, key)
		}
	}
	maps.Copy(s.owners, listed)
	return header.Checkpoint, garbage, nil
}

// deleteGarbage deletes the objects that the checkpoint with sequence has replaced.
func (s *session) deleteGarbage(ctx context.Context, sequence uint64, garbage []string) error {
	// Another writer may have written and deleted this sequence already, in which case the record did not conflict.
	sequences, err := s.index.listSequences(ctx)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	headSequence := s.head.Sequence
	s.mutex.Unlock()
	if !slices.Contains(sequences, sequence) || slices.Max(sequences) > headSequence {
		return fmt.Errorf("another backup writes to %s: %w", s.store.FormatURL(""), ErrExists)
	}
	return s.store.Delete(ctx, garbage)
}

// compareListing finds the objects that an interrupted upload has left, which the next checkpoint
// deletes, and the files with a missing or truncated object, which it uploads again.
func (s *session) compareListing(ctx context.Context) error {
	if time.Now().Before(s.nextListingAt) {
		return nil
	}
	sizes, err := s.store.List(ctx, dataPrefix)
	if err != nil {
		return err
	}
	for path, file := range s.checkpoint {
		if index := slices.IndexFunc(file.Extents, func(part extent) bool { return sizes[part.getKey()] != part.ObjectSize }); index >= 0 {
			s.writer.Logger.Warn("an object is missing or truncated, so its file is uploaded again",
				"object", s.store.FormatURL(file.Extents[index].getKey()), "file", path)
			delete(s.checkpoint, path)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range sizes {
		if _, isKnown := s.owners[key]; !isKnown && isDataKey(key) {
			s.owners[key] = 0
		}
	}
	s.nextListingAt = time.Now().Add(listingInterval)
	return nil
}
