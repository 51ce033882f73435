package schedule

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/load/workload"
)

func loadScaled(t *testing.T, name string, scale float64) *workload.Workload {
	t.Helper()
	loaded, err := workload.Load(name)
	if err == nil {
		loaded, err = loaded.Scale(scale)
	}
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func countKinds(actions []Action) map[Kind]int {
	counts := map[Kind]int{}
	for _, action := range actions {
		counts[action.Kind]++
	}
	return counts
}

func TestSeedFixesTheSchedule(t *testing.T) {
	source := loadScaled(t, "cheaters", 0.002)
	first := Build(source).ExtractPart(1, 3)
	if !reflect.DeepEqual(first, Build(source).ExtractPart(1, 3)) {
		t.Error("two schedules of one seed differ")
	}
	source.Seed++
	if reflect.DeepEqual(first, Build(source).ExtractPart(1, 3)) {
		t.Error("schedules of two seeds are equal")
	}
}

func TestActionsFormValidSessions(t *testing.T) {
	for _, name := range workload.ListReferenceNames() {
		source := loadScaled(t, name, 0.002)
		part := Build(source).ExtractPart(0, 2)
		if !slices.IsSortedFunc(part.Actions, func(a, b Action) int { return cmp.Compare(a.At, b.At) }) {
			t.Errorf("%s: actions are not in order of time", name)
		}
		const unseen = Kind(math.MaxUint8)
		states := slices.Repeat([]Kind{unseen}, len(part.Viewers))
		for _, action := range part.Actions {
			previous := states[action.Viewer]
			isValid := previous != unseen && previous != Leave && previous != Abort
			switch action.Kind {
			case Resume, Linger, Prepare:
				isValid = previous == unseen
			case Arrive:
				isValid = previous == unseen || previous == Prepare
			case Return:
				isValid = previous == Abort
			default:
			}
			if !isValid || action.At >= source.Duration.Duration() || action.Position >= source.Catalog.ChunkCount() && action.Kind != Linger {
				t.Fatalf("%s: action %+v follows kind %d", name, action, previous)
			}
			states[action.Viewer] = action.Kind
		}
	}
}

func TestRatesMatchTheWorkload(t *testing.T) {
	source := loadScaled(t, "churn", 0.02)
	source.Viewers.MeanReturn = 0.001
	viewers := source.Viewers
	built := Build(source)
	counts := countKinds(built.Actions)
	exitCount := float64(counts[Leave] + counts[Abort])
	// Returning viewers add to the audience, evenly over the run.
	viewerSeconds := (float64(viewers.InitialCount) + float64(counts[Return])/2) * float64(source.Duration)
	firstTitleCount := 0
	for _, viewer := range built.Viewers {
		if viewer.Title == 0 {
			firstTitleCount++
		}
	}
	for _, rate := range []struct {
		name             string
		actual, expected float64
	}{
		{"exits", exitCount, viewerSeconds * float64(1/viewers.MeanSession+1/source.Catalog.TitleDuration)},
		{"abrupt exits", float64(counts[Abort]), exitCount * viewers.AbruptExitFraction},
		{"returns", float64(counts[Return]), float64(counts[Abort]) * viewers.ReturnFraction},
		{"replacements", float64(counts[Arrive]), exitCount},
		{"seeks", float64(counts[Seek]), viewerSeconds * viewers.SeeksPerHour / 3600},
		{"viewers of title 0", float64(firstTitleCount), float64(len(built.Viewers)) / (math.Log(200) + 0.58)},
	} {
		if math.Abs(rate.actual/rate.expected-1) > 0.05 {
			t.Errorf("%s: %.0f, expected %.0f within 5%%", rate.name, rate.actual, rate.expected)
		}
	}
}

func TestEventsAffectExactCounts(t *testing.T) {
	source := loadScaled(t, "finale", 0.0005)
	source.Viewers.MeanSession, source.Catalog.TitleDuration = 1e9, 1e9
	extraTitle := new(77)
	source.Events = []workload.Event{
		{At: 10, Type: workload.Join, Count: 100, Over: 10, Title: extraTitle},
		{At: 30, Type: workload.Disconnect, Count: 400, For: 5},
		{At: 40, Type: workload.Leave, Count: 150, Over: 10, Title: extraTitle},
		{At: 60, Type: workload.Leave, Count: 300},
	}
	built := Build(source)
	counts := countKinds(built.Actions)
	delete(counts, Seek)
	// The first leave event finds only the 100 viewers of its title.
	if expected := map[Kind]int{Resume: 1000, Arrive: 100, Disconnect: 400, Leave: 400}; !reflect.DeepEqual(counts, expected) || built.PeakCount != 1100 {
		t.Errorf("actions by kind are %v with peak %d, expected %v with peak 1100", counts, built.PeakCount, expected)
	}
}

func TestPartsCoverTheAudienceWithExactQuotas(t *testing.T) {
	const partCount = 9
	source := loadScaled(t, "finale", 0.0052)
	built := Build(source)
	seen := map[int32]bool{}
	classCounts, initialCounts, ringSizes := map[uint8]int{}, map[workload.Behavior]int{}, map[[2]int32]int{}
	for index := range partCount {
		part := built.ExtractPart(index, partCount)
		if share := float64(len(part.Viewers)*partCount) / float64(len(built.Viewers)); math.Abs(share-1) > 0.05 {
			t.Errorf("part %d has %.2f times the mean number of viewers", index, share)
		}
		for _, viewer := range part.Viewers {
			if seen[viewer.Index] {
				t.Fatalf("viewer %d is in two parts", viewer.Index)
			}
			seen[viewer.Index] = true
			if viewer.Initial {
				classCounts[viewer.Class]++
				initialCounts[viewer.Behavior]++
			}
			if viewer.Behavior == workload.Ring {
				ringSizes[[2]int32{int32(index), viewer.Ring}]++
			}
		}
	}
	if len(seen) != len(built.Viewers) {
		t.Errorf("the parts have %d viewers, expected %d", len(seen), len(built.Viewers))
	}
	if expected := map[uint8]int{0: 3640, 1: 3120, 2: 2600, 3: 1040}; !reflect.DeepEqual(classCounts, expected) {
		t.Errorf("initial viewers by class are %v, expected %v", classCounts, expected)
	}
	for _, quota := range source.Cheaters.ListQuotas() {
		expected := 11 // 10.4, rounded up
		if quota.Behavior == workload.Ring {
			expected = 15
		}
		if initialCounts[quota.Behavior] != expected {
			t.Errorf("%d initial viewers are %s, expected %d", initialCounts[quota.Behavior], quota.Behavior, expected)
		}
	}
	for key, size := range ringSizes {
		if size != source.Cheaters.RingSize {
			t.Errorf("part %d has %d members of ring %d, expected %d", key[0], size, key[1], source.Cheaters.RingSize)
		}
	}
}

func BenchmarkBuildFinale(b *testing.B) {
	source, err := workload.Load("finale")
	if err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	for b.Loop() {
		Build(source).ExtractPart(0, 200)
	}
}

// Over several session lengths, the audience forgets its uniform initial positions.
func TestInitialLingeringDevicesAreInSteadyState(t *testing.T) {
	source := loadScaled(t, "realistic", 0.01)
	source.Duration, source.Viewers.ReturnFraction = 12000, 0
	part := Build(source).ExtractPart(0, 1)
	var initialCount, finalCount float64
	for _, action := range part.Actions {
		viewer := part.Viewers[action.Viewer]
		if action.Kind == Linger {
			initialCount++
			if action.For.Seconds()*workload.ChunksPerSecond > float64(action.Position)+1 || source.UploadClasses[viewer.Class].MeanLinger == 0 {
				t.Fatalf("action %+v of viewer %+v holds more than it played, or its class does not linger", action, viewer)
			}
		}
		if action.Kind == Leave && action.At+viewer.Linger > source.Duration.Duration() {
			finalCount++
		}
	}
	if initialCount == 0 || math.Abs(initialCount/finalCount-1) > 0.15 {
		t.Errorf("%v devices linger at second 0 and %v at the end, expected equal counts within 15%%", initialCount, finalCount)
	}
}
