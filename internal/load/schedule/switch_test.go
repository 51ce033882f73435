package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// loadStaticAudience returns 2,300 viewers of 10 titles, who neither seek nor exit on their own.
func loadStaticAudience(t *testing.T, events ...workload.Event) *workload.Workload {
	t.Helper()
	source := loadScaled(t, "autoplay", 0.001)
	source.Viewers.MeanSession, source.Viewers.SeeksPerHour, source.Catalog.TitleDuration = 1e12, 0, 1e8
	source.Events = events
	return source
}

func groupSwitchesByEpisode(actions []Action) map[int32][]Action {
	switches := map[int32][]Action{}
	for _, action := range actions {
		if action.Kind == Switch {
			switches[action.Title] = append(switches[action.Title], action)
		}
	}
	return switches
}

func TestSwitchTakesThePopularTitlesAndTheViewersFurthestAheadFirst(t *testing.T) {
	const switchCount, firstEpisode = 1000, 78
	built := Build(loadStaticAudience(t,
		workload.Event{At: 30, Type: workload.Switch, Count: switchCount, Over: 10},
		workload.Event{At: 60, Type: workload.Join, Count: 1, Title: new(firstEpisode - 1)},
	))
	// Each list holds the positions of a title's viewers, furthest ahead first.
	positions := map[int32][]uint32{}
	for _, action := range built.Actions {
		title := built.Viewers[action.Viewer].Title
		if action.Kind == Resume {
			positions[title] = append(positions[title], action.Position)
		}
	}
	switches := groupSwitchesByEpisode(built.Actions)
	testutil.RequireEqual(t, "episode count", len(switches), 2)
	testutil.RequireEqual(t, "TitleCount", built.ExtractPart(0, 2).TitleCount, firstEpisode+2)
	for title, expectedCount := range []int{len(positions[0]), switchCount - len(positions[0])} {
		actions, expectedPositions := switches[int32(firstEpisode+title)], positions[int32(title)]
		slices.Sort(expectedPositions)
		slices.Reverse(expectedPositions)
		testutil.RequireEqual(t, "switch count", len(actions), expectedCount)
		for ordinal, action := range actions {
			// The first action of each initial viewer has the viewer's index.
			testutil.RequireEqual(t, "earlier position", built.Actions[action.Viewer].Position, expectedPositions[ordinal])
			testutil.RequireEqual(t, "earlier title", built.Viewers[action.Viewer].Title, int32(title))
			testutil.RequireEqual(t, "new position", action.Position, 0)
			expectedAt := 30*time.Second + 10*time.Second*time.Duration(ordinal)/time.Duration(expectedCount)
			testutil.RequireEqual(t, "error of the time", (action.At - expectedAt).Round(time.Millisecond), 0)
		}
	}
}

func TestOverlappingSwitchesMoveEachViewerOnce(t *testing.T) {
	counts := countKinds(Build(loadStaticAudience(t,
		workload.Event{At: 30, Type: workload.Switch, Count: 2000, Over: 10},
		workload.Event{At: 29, Type: workload.Switch, Count: 2000},
		workload.Event{At: 30.001, Type: workload.Switch, Count: 9999, Over: 1},
	)).Actions)
	// The third event finds the 300 that the first one spared, and the first viewer of each title that it took.
	if count := counts[Switch]; count < 4300 || count > 4320 {
		t.Errorf("%d switches, expected 4,300 to 4,320", count)
	}
}

func TestLeaveOfATitleSparesThoseWhoSwitched(t *testing.T) {
	built := Build(loadStaticAudience(t,
		workload.Event{At: 30, Type: workload.Switch, Count: 100},
		workload.Event{At: 60, Type: workload.Leave, Count: 9999, Title: new(0)},
	))
	testutil.RequireEqual(t, "exit count", countKinds(built.Actions)[Leave], countAudiences(built.Viewers)[0]-100)
}

func TestSwitchReplacesTheExitAtTheEndOfTheEarlierTitle(t *testing.T) {
	source := loadStaticAudience(t, workload.Event{At: 0, Type: workload.Switch, Count: 9999})
	source.Catalog.TitleDuration = 100
	for _, action := range Build(source).Actions {
		if isExit := action.Kind == Leave || action.Kind == Abort; isExit && action.At < 100*time.Second {
			t.Fatalf("viewer %d exits at %v, expected the end of the next episode at 100 s", action.Viewer, action.At)
		}
	}
}
