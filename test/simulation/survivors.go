package simulation

import (
	"bytes"
	"errors"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

// checkSurvivingDisks applies core.SelectLog to every subset of the disks that have lost nothing, as if the others were
// destroyed at this moment. It draws no random number, so it changes no run.
func (s *simulation) checkSurvivingDisks() {
	var intact []*server
	for _, target := range s.servers {
		if !target.lostData && len(target.disk.content.Groups) == s.layout.GroupCount {
			intact = append(intact, target)
		}
	}
	for group := range core.GroupID(s.layout.GroupCount) {
		for subset := 1; subset < 1<<len(intact); subset++ {
			var stored []core.Write
			for index, target := range intact {
				if subset&(1<<index) != 0 {
					stored = append(stored, target.disk.content.Groups[group])
				}
			}
			s.checkSelectedLog(group, stored)
		}
	}
}

// checkSelectedLog requires that the selected entries agree with all that any replica has applied,
// and that a complete log has them all.
func (s *simulation) checkSelectedLog(group core.GroupID, stored []core.Write) {
	selection, err := core.SelectLog(stored)
	if errors.Is(err, core.ErrNoSurvivor) {
		return
	} else if err != nil {
		s.failf("selection among %d disks of group %d: %v", len(stored), group, err)
	}
	h := &s.checker.histories[group]
	if selection.IsComplete {
		s.count("complete log selected")
	} else {
		s.count("partial log selected")
	}
	if selection.IsComplete && selection.LastIndex < h.lastAppliedIndex {
		s.failf("the complete log of group %d ends at index %d, but index %d is committed", group, selection.LastIndex, h.lastAppliedIndex)
	}
	for _, entry := range stored[selection.DiskIndex].Entries {
		applied, isApplied := h.entryByIndex[entry.GetIndex()]
		_, isProposed := s.checker.requests[string(entry.GetData())]
		if entry.GetIndex() > min(selection.LastIndex, h.lastAppliedIndex) {
			break
		}
		if (isApplied || isProposed) && !bytes.Equal(applied, entry.GetData()) {
			s.failf("the selected log of group %d has an entry at index %d that the group has replaced", group, entry.GetIndex())
		}
	}
}
