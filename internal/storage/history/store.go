package history

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/base/sys/filelimit"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
)

// LastErasureName is the file that holds the last erasure that all files reflect.
// Without it, every erasure is applied again. Release 0.3.0 wrote the file "erased",
// which is ignored because a crash could make it wrong.
const LastErasureName = "last-erasure"

// Store is the directory with the files of one shard's closed segments. Reads may
// be concurrent with anything, but writes not with each other.
type Store struct{ Directory string }

// GetPath returns the path of the file of segment.
func (s Store) GetPath(segment Segment) string {
	return filepath.Join(s.Directory, segment.FormatName())
}

// Exists reports whether the directory exists.
func (s Store) Exists() bool {
	_, err := os.Stat(s.Directory)
	return err == nil
}

// HasFile reports whether the file of segment exists.
func (s Store) HasFile(segment Segment) bool {
	_, err := os.Stat(s.GetPath(segment))
	return err == nil
}

// HasIntactFile reports whether the file with name exists and is not known to be damaged.
func (s Store) HasIntactFile(name string) bool {
	data, err := os.ReadFile(filepath.Join(s.Directory, filepath.Base(name)))
	if err == nil {
		_, _, err = DecodeFile(data)
	}
	return err == nil || filelimit.IsExhausted(err)
}

// Write replaces the file of segment, durably, without the notes that erasures remove.
func (s Store) Write(segment Segment, records []Record, erasures []Erasure) error {
	EraseNotes(records, erasures)
	return s.writeErasedFile(segment, EncodeFile(segment, records), erasures)
}

// writeErasedFile replaces the file of segment with data, which has no note that erasures remove.
func (s Store) writeErasedFile(segment Segment, data []byte, erasures []Erasure) error {
	// During a replay, erasures lacks the later ones that the other files already reflect.
	if _, isListed := s.findPendingErasures(erasures); !isListed {
		if err := s.replaceFile(filepath.Join(s.Directory, LastErasureName), nil); err != nil {
			return err
		}
	}
	return s.replaceFile(s.GetPath(segment), data)
}

func (s Store) replaceFile(path string, data []byte) error {
	if err := durable.MakeDirectory(s.Directory); err != nil {
		return err
	}
	return durable.ReplaceFile(path, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// Install is Write with the content of a file from another store. A rebuild installs
// months of history, so only a file that still has an erased note is decoded.
func (s Store) Install(segment Segment, data []byte, erasures []Erasure) error {
	file, err := newFileReader(bytes.NewReader(data), int64(len(data)))
	hasNotes := false
	if err = cmp.Or(err, verifyFile(segment, data)); err == nil {
		hasNotes, err = file.hasErasedNotes(erasures)
	}
	if err == nil && !hasNotes {
		return s.writeErasedFile(segment, data, erasures)
	}
	records, err := decodeSegment(segment, data)
	if err != nil {
		return fmt.Errorf("received copy of %s: %w", segment.FormatName(), err)
	}
	return s.Write(segment, records, erasures)
}

// CopyTo writes the intact files of catalog to destination, without the notes that its erasures remove. A restore
// copies months of history, so only a file that still has such a note is decoded.
func (s Store) CopyTo(destination Store, catalog Catalog) error {
	pending, _ := s.findPendingErasures(catalog.Erasures)
	for _, segment := range catalog.Closed {
		data, err := s.ReadVerified(segment)
		if err != nil {
			continue
		}
		if err := destination.replaceFile(destination.GetPath(segment), data); err != nil {
			return err
		}
		if err := destination.eraseInFile(segment, pending); err != nil {
			return err
		}
	}
	return nil
}

func decodeSegment(expected Segment, data []byte) ([]Record, error) {
	segment, records, err := DecodeFile(data)
	return records, cmp.Or(err, checkSegment(segment, expected))
}

// describeFailure names the file of segment and what is lost with it.
func (s Store) describeFailure(segment Segment, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s is damaged or missing, so the statements of %s are incomplete: %w", s.GetPath(segment), formatDate(segment.StartMillis), err)
}

// Read verifies the whole file of segment, and returns its records.
func (s Store) Read(segment Segment) (records []Record, err error) {
	data, err := os.ReadFile(s.GetPath(segment))
	if err == nil {
		records, err = decodeSegment(segment, data)
	}
	return records, s.describeFailure(segment, err)
}

// ReadVerified verifies the checksums of the file of segment, and returns its content.
func (s Store) ReadVerified(segment Segment) (data []byte, err error) {
	data, err = os.ReadFile(s.GetPath(segment))
	if err == nil {
		err = verifyFile(segment, data)
	}
	return data, s.describeFailure(segment, err)
}

// FindRecord returns the record of account in the file of segment, or nil.
func (s Store) FindRecord(segment Segment, account payword.AccountID) (record *Record, err error) {
	err = s.openFile(segment, func(file *fileReader) (err error) {
		record, err = file.findRecord(account)
		return err
	})
	return record, err
}

func (s Store) openFile(segment Segment, read func(*fileReader) error) error {
	return s.describeFailure(segment, openPath(s.GetPath(segment), read))
}

func openPath(path string, read func(*fileReader) error) error {
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return err
	}
	file, err := newFileReader(input, info.Size())
	if err != nil {
		return err
	}
	return read(&file)
}

// ListSegments returns the segments of the files with a valid header, in order.
func (s Store) ListSegments() (segments []Segment) {
	files, _ := os.ReadDir(s.Directory) // an unreadable directory has no valid file
	for _, file := range files {
		_ = openPath(filepath.Join(s.Directory, file.Name()), func(reader *fileReader) error {
			if reader.segment.FormatName() == file.Name() {
				segments = append(segments, reader.segment)
			}
			return nil
		})
	}
	slices.SortFunc(segments, func(a, b Segment) int { return cmp.Compare(a.End.EntryCount, b.End.EntryCount) })
	return segments
}

// DeleteOthers deletes the files that belong to none of segments and that no entry after
// position recreates, and the temporary files of interrupted writes. Both may hold erased notes.
func (s Store) DeleteOthers(segments []Segment, position ledger.Position) error {
	files, err := os.ReadDir(s.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	isKept := map[string]bool{}
	for _, segment := range segments {
		isKept[segment.FormatName()] = true
	}
	for _, file := range files {
		if !isKept[file.Name()] && s.isObsolete(file.Name(), position) {
			err = errors.Join(err, os.Remove(filepath.Join(s.Directory, file.Name())))
		}
	}
	return err
}

func (s Store) isObsolete(name string, position ledger.Position) (isObsolete bool) {
	// The fields are year, month, day, start, end and hash.
	fields := strings.Split(name, "-")
	if len(fields) != 6 || !strings.HasSuffix(name, fileSuffix) {
		return strings.HasSuffix(name, fileSuffix+".partial")
	}
	if end, err := strconv.ParseUint(fields[4], 10, 64); err == nil && end <= position.EntryCount {
		return true
	}
	// A file without a valid header stays until position passes its end.
	_ = openPath(filepath.Join(s.Directory, name), func(file *fileReader) error {
		isObsolete = file.segment.End.Generation < position.Generation
		return nil
	})
	return isObsolete
}

func formatErasure(erasure Erasure) string { return fmt.Sprintln(erasure.EntryCount, erasure.Account) }

// findPendingErasures returns those of erasures that follow the one in the file LastErasureName.
// isListed is false if that file may hold an erasure that erasures lacks.
func (s Store) findPendingErasures(erasures []Erasure) (pending []Erasure, isListed bool) {
	last, err := os.ReadFile(filepath.Join(s.Directory, LastErasureName))
	for index, erasure := range slices.Backward(erasures) {
		if formatErasure(erasure) == string(last) {
			return erasures[index+1:], true
		}
	}
	return erasures, errors.Is(err, fs.ErrNotExist) || err == nil && len(last) == 0
}

// ApplyErasures removes the erased notes from the files of segments, and skips the
// erasures of earlier calls. It deletes a damaged file, which may hold such notes.
func (s Store) ApplyErasures(segments []Segment, erasures []Erasure) error {
	pending, _ := s.findPendingErasures(erasures)
	if len(pending) == 0 {
		return nil
	}
	for _, segment := range segments {
		if err := s.eraseInFile(segment, pending); err != nil {
			return err
		}
	}
	return s.replaceFile(filepath.Join(s.Directory, LastErasureName), []byte(formatErasure(erasures[len(erasures)-1])))
}

func (s Store) eraseInFile(segment Segment, erasures []Erasure) error {
	hasNotes := false
	err := s.openFile(segment, func(file *fileReader) (err error) {
		hasNotes, err = file.hasErasedNotes(erasures)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || err == nil && !hasNotes {
		return nil
	}
	records, err := s.Read(segment)
	if _, isSystemError := errors.AsType[*fs.PathError](err); isSystemError {
		return err
	} else if err != nil {
		return errors.Join(err, os.Remove(s.GetPath(segment)))
	}
	return s.Write(segment, records, erasures)
}

// EraseNotes removes the notes that erasures cover, and reports whether there were any.
func EraseNotes(records []Record, erasures []Erasure) (changed bool) {
	erasedThrough := map[payword.AccountID]uint64{}
	for _, erasure := range erasures {
		erasedThrough[erasure.Account] = erasure.EntryCount
	}
	for _, record := range records {
		for index := range record.Items {
			if item := &record.Items[index]; len(item.Note) > 0 && item.EntryCount <= erasedThrough[record.Account] {
				item.Note, changed = nil, true
			}
		}
	}
	return changed
}
