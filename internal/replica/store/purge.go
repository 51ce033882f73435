package store

import "errors"

// BeginPurge ends the current segment. Until FinishPurge succeeds or CancelPurge
// is called, no byte of the ended segments reaches a later one. It returns, by
// group, the index that a snapshot must reach to make them obsolete. None of the
// three methods may be concurrent with Write.
func (s *Store) BeginPurge() (snapshotIndexes []uint64, err error) {
	s.purgeEnd = s.segments[len(s.segments)-1].number + 1
	snapshotIndexes = make([]uint64, s.options.Layout.GroupCount)
	for _, ended := range s.segments {
		for group, index := range ended.lastIndexes {
			snapshotIndexes[group] = max(snapshotIndexes[group], index)
		}
	}
	return snapshotIndexes, s.startSegment()
}

// FinishPurge deletes the segments that BeginPurge ended, and the copy of a damaged
// log. It returns false if one of the segments is still needed.
func (s *Store) FinishPurge() (isFinished bool, err error) {
	if s.segments[s.countDeadSegments()].number < s.purgeEnd {
		return false, nil
	}
	// Only a new header releases the dead segments.
	if err := s.startSegment(); err != nil {
		return false, err
	}
	for s.segments[0].number < s.purgeEnd {
		if err := s.removeOldestSegment(); err != nil {
			return false, err
		}
	}
	s.CancelPurge()
	return true, errors.Join(s.options.FS.RemoveAll(s.joinPath(damagedName)), s.syncDirectory(s.joinPath(logName)), s.syncDirectory(s.options.Directory))
}

// CancelPurge lets the log reuse its files again.
func (s *Store) CancelPurge() { s.purgeEnd = 0 }
