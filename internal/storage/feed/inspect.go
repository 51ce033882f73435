package feed

import (
	"errors"
	"fmt"
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger"
)

// Locate names the file in which Read expects the record after entryCount, and says
// what is wrong with it.
func (l *Log) Locate(entryCount uint64) string {
	l.mutex.Lock()
	segments := slices.Clone(l.segments)
	l.mutex.Unlock()
	missing := segment{startCount: entryCount}
	if len(segments) > 0 {
		missing.serial = max(segments[0].serial, 1) - 1
	}
	for _, s := range slices.Backward(segments) {
		if s.startCount > entryCount {
			continue
		}
		data, err := l.readSegment(s)
		start, startErr := findStart(data)
		if size, end := MeasureRun(data, start); err != nil || startErr != nil || size < len(data) || end.EntryCount != entryCount {
			return l.getPath(s) + " is damaged"
		}
		missing.serial = s.serial + 1
		return fmt.Sprintf("%s is truncated, or %s is missing", l.getPath(s), l.getPath(missing))
	}
	return l.getPath(missing) + " is missing"
}

// FindPath returns the path of the newest file that starts at or before the entry
// after entryCount, or the directory if there is none.
func (l *Log) FindPath(entryCount uint64) string {
	if candidates := l.listCandidates(ledger.Position{EntryCount: entryCount}); len(candidates) > 0 {
		return l.getPath(candidates[0])
	}
	return l.directory
}

// FindContradiction returns the path of a file whose record at the entry count of
// position has another hash, or "" if there is none.
func (l *Log) FindContradiction(position ledger.Position) string {
	if end := l.End(); position.EntryCount == 0 || end.EntryCount == position.EntryCount && end.Hash == position.Hash {
		return ""
	}
	if record, path := l.FindRecord(position.EntryCount); record.Position.Hash != position.Hash {
		return path
	}
	return ""
}

// FindRecord returns the record whose position has entryCount, and the path of its file. The path is "" if no file has that record intact.
func (l *Log) FindRecord(entryCount uint64) (record Record, path string) {
	for _, candidate := range l.listCandidates(ledger.Position{EntryCount: entryCount - 1}) {
		data, _ := l.readSegment(candidate) // Read reports the same failure.
		for record, rest, err := ParseRecord(data); err == nil; record, rest, err = ParseRecord(rest) {
			if record.Position.EntryCount == entryCount {
				return record, l.getPath(candidate)
			}
		}
	}
	return Record{}, ""
}

// HasCorruptTail reports whether the last file has a whole record after End, which
// an interrupted write does not leave.
func (l *Log) HasCorruptTail() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.appendable || len(l.segments) == 0 {
		return false
	}
	data, _ := l.readSegment(l.segments[len(l.segments)-1]) // OpenLog has read it
	start, _ := findStart(data)                             // the same failure follows below
	size, _ := MeasureRun(data, start)
	_, _, err := ParseRecord(data[size:])
	return err == nil || errors.Is(err, ErrChecksum)
}

// Span is the entries after StartCount, up to EndCount. One of the files in Paths must hold them all.
type Span struct {
	StartCount, EndCount uint64
	Paths                []string
}

// ListSpans returns the spans of a log without gaps and forks, in order.
func (l *Log) ListSpans() (spans []Span) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var paths []string
	for index, s := range l.segments {
		span := Span{s.startCount, l.end.EntryCount, append(paths, l.getPath(s))}
		if index+1 < len(l.segments) {
			span.EndCount = l.segments[index+1].startCount
		}
		if paths = span.Paths; span.EndCount != span.StartCount {
			paths = nil
		}
		if span.EndCount > span.StartCount {
			spans = append(spans, span)
		}
	}
	return spans
}

// Verify returns an error unless the file at path holds the entries of s.
func (s Span) Verify(path string) error {
	data, err := readSegmentFile(path)
	if err != nil {
		return err
	}
	start, err := findStart(data)
	if _, end := MeasureRun(data, start); err != nil || start.EntryCount != s.StartCount || end.EntryCount < s.EndCount {
		return fmt.Errorf("it lacks valid records up to entry %d", s.EndCount)
	}
	return nil
}
