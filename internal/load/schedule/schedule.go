// Package schedule expands a workload into the timed actions of its viewers.
//
// The result depends only on the workload, its seed and the number of generator
// processes, so every process builds it alone and keeps its own Part. A swarm
// cell is the viewers of one title in one part; peers meet only inside a cell,
// so both ends of every chain are in one process.
package schedule

import (
	"math/rand/v2"
	"time"

	"github.com/novellastream/chunkpay/internal/load/workload"
)

// Viewer is one account. It watches in one or more sessions.
type Viewer struct {
	// Index is unique among the viewers of all parts.
	Index int32
	// Title is the first title that the viewer watches. Only a Switch changes it.
	Title int32
	// Ring numbers the ring, over all parts, of a viewer whose Behavior is workload.Ring.
	Ring int32
	// Class indexes Workload.UploadClasses.
	Class uint8
	// Initial marks a viewer that is already watching at second 0.
	Initial bool
	// LowBalance marks an honest viewer that is funded for about 30 s.
	LowBalance bool
	Behavior   workload.Behavior
	// Linger is how long the device stays online after a Leave.
	Linger time.Duration
}

// Kind is the type of an Action.
type Kind uint8

// The kinds of Action. A viewer's sessions never overlap.
const (
	// Resume begins the session of an initial viewer, before second 0.
	Resume Kind = iota
	// Arrive begins the first session of a later viewer.
	Arrive
	// Return begins a session with the wallet that an Abort left.
	Return
	Seek
	// Leave ends a session with a last redemption.
	Leave
	// Abort ends a session with no message.
	Abort
	// Disconnect cuts a session off from all gateways.
	Disconnect
	// Linger connects, before second 0, a device whose playback has already ended.
	// Its Leave is at second 0.
	Linger
	// Prepare brings a device online before its Arrive.
	Prepare
	// Switch starts the next episode within a session. All viewers of an episode began with one title.
	Switch
)

// IsInitial reports whether an action of this kind precedes second 0.
func (k Kind) IsInitial() bool { return k == Resume || k == Linger }

// Action is one step of one viewer.
type Action struct {
	At time.Duration
	// For is the length of a Disconnect, or the time that a Linger has played up to Position.
	For time.Duration
	// Viewer indexes the Viewers of the same Schedule or Part.
	Viewer int32
	// Position is the chunk at which a session begins or a Seek lands.
	Position uint32
	// Title is the one that a Switch starts.
	Title int32
	Kind  Kind
}

// Schedule is the whole audience of a run.
type Schedule struct {
	workload *workload.Workload
	// Viewers are in order of first arrival. Only their Index, Title and Initial are set.
	Viewers []Viewer
	// Actions are in order of At, which is less than the workload's duration.
	Actions []Action
	// PeakCount is the largest number of simultaneous sessions.
	PeakCount int
	// TitleCount exceeds every title. The episodes of switch events follow the workload's own titles.
	TitleCount int
}

// Part is the share of a Schedule that one generator process runs.
type Part struct {
	Viewers []Viewer
	Actions []Action
	// TitleCount is that of the Schedule.
	TitleCount int
}

// CountAudiences returns the number of viewers that begin with each title that has any.
func (p *Part) CountAudiences() map[int32]int { return countAudiences(p.Viewers) }

func countAudiences(viewers []Viewer) map[int32]int {
	audiences := map[int32]int{}
	for _, viewer := range viewers {
		audiences[viewer.Title]++
	}
	return audiences
}

// Independent random streams of one seed.
const (
	audienceStream = iota
	roleStream
	lingerStream
)

func newRandom(seed int64, stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(seed), stream))
}

// ExtractPart returns part partIndex of partCount, with classes and behaviors assigned.
func (s *Schedule) ExtractPart(partIndex, partCount int) *Part {
	partOf := s.assignParts(partCount)
	viewers, partOf, lingerActions := s.addLinger(s.assignRoles(partOf, partCount), partOf)
	part := &Part{TitleCount: s.TitleCount}
	localIndexes := make([]int32, len(viewers))
	for index, viewer := range viewers {
		if int(partOf[index]) == partIndex {
			localIndexes[index] = int32(len(part.Viewers))
			part.Viewers = append(part.Viewers, viewer)
		}
	}
	for _, actions := range [][]Action{lingerActions, s.Actions} {
		for _, action := range actions {
			if int(partOf[action.Viewer]) == partIndex {
				action.Viewer = localIndexes[action.Viewer]
				part.Actions = append(part.Actions, action)
			}
		}
	}
	return part
}
