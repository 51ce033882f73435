package rings

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
)

const (
	testPrice     = 100
	honestCount   = 4000
	titleCount    = 1500
	ringCount     = 40
	titleSeconds  = 2700
	pairSeconds   = 120
	nightSeconds  = 6 * 3600
	uploaderCount = 4
)

var nightCount = flag.Uint64("nights", 2, "number of generated nights for precision and recall")

type transfer struct{ second, payer, payee, tokenCount int }

// ringShapes gives the payee of a member, or -1 if the member does not pay.
var ringShapes = []struct {
	name      string
	pickPayee func(random *rand.Rand, member, size int) int
}{
	{"cycle", func(_ *rand.Rand, member, size int) int { return (member + 1) % size }},
	{"mesh", func(random *rand.Rand, member, size int) int { return (member + 1 + random.IntN(size-1)) % size }},
	{"funnel", func(_ *rand.Rand, member, _ int) int { return min(member, 1) - 1 }},
	{"tree", func(_ *rand.Rand, member, _ int) int { return (member+1)/2 - 1 }},
}

// night is one evening of honest viewing with rings mixed in.
type night struct {
	random    *rand.Rand
	transfers []transfer
	// ringShape maps each member of a ring to its index in ringShapes.
	ringShape map[int]int
}

func generateNight(seed uint64) *night {
	n := &night{random: rand.New(rand.NewPCG(seed, 0)), ringShape: map[int]int{}}
	var viewers []int
	for account := range honestCount {
		viewers = append(viewers, account)
	}
	for ring := range ringCount {
		members := n.addRing(ring % len(ringShapes))
		// The members of half of the rings also watch.
		if n.random.IntN(2) == 0 {
			viewers = append(viewers, members...)
		}
	}
	n.addViewing(viewers)
	slices.SortStableFunc(n.transfers, func(a, b transfer) int { return a.second - b.second })
	return n
}

// addRing draws 2 to 25 members, 0.5 to 16 times the playback rate, and 10 minutes to 6 hours.
func (n *night) addRing(shape int) (members []int) {
	drawLogUniform := func(low, high float64) float64 { return low * math.Pow(high/low, n.random.Float64()) }
	size, rate, duration := int(drawLogUniform(2, 26)), drawLogUniform(0.5, 16), int(drawLogUniform(600, nightSeconds))
	for range size {
		members = append(members, honestCount+len(n.ringShape))
		n.ringShape[members[len(members)-1]] = shape
	}
	for second := 0; second < duration; second += pairSeconds {
		for member := range members {
			if payee := ringShapes[shape].pickPayee(n.random, member, size); payee >= 0 {
				n.transfers = append(n.transfers, transfer{second, members[member], members[payee], int(rate * chunksPerSecond * pairSeconds)})
			}
		}
	}
	return members
}

// addViewing lets each viewer watch one to three titles, by Zipf popularity, and
// pay viewers who are ahead in the same title. Most titles have a tiny audience.
func (n *night) addViewing(viewers []int) {
	type viewing struct{ account, start int }
	audiences, popularity := make([][]viewing, titleCount), rand.NewZipf(n.random, 1.01, 1, titleCount-1)
	for _, account := range viewers {
		start := n.random.IntN(nightSeconds - 3*titleSeconds)
		for episode := range 1 + n.random.IntN(3) {
			title := popularity.Uint64()
			audiences[title] = append(audiences[title], viewing{account, start + episode*titleSeconds})
		}
	}
	for _, audience := range audiences {
		slices.SortStableFunc(audience, func(a, b viewing) int { return a.start - b.start })
		for index, viewer := range audience {
			for second := viewer.start; index > 0 && second < viewer.start+titleSeconds; second += pairSeconds {
				for range uploaderCount {
					uploader := audience[index-1-n.random.IntN(min(index, 20))]
					if uploader.account != viewer.account && second < uploader.start+titleSeconds {
						n.transfers = append(n.transfers, transfer{second, viewer.account, uploader.account, chunksPerSecond * pairSeconds / uploaderCount})
					}
				}
			}
		}
	}
}

func makeAccountID(number int) (id payword.AccountID) {
	binary.LittleEndian.PutUint32(id[:], uint32(number))
	return id
}

func buildGraph(transfers []transfer) *Graph {
	graph := NewGraph()
	for sequence, transfer := range transfers {
		event := ledger.Event{TimeMillis: int64(transfer.second) * 1000, Class: payword.Allowance, Chain: payword.ChainID{Sequence: uint64(sequence)}}
		event.Kind, event.Account = ledger.EventEscrowed, makeAccountID(transfer.payer)
		graph.AddEvent(&event)
		event.Kind, event.Account, event.Amount = ledger.EventEarned, makeAccountID(transfer.payee), int64(transfer.tokenCount)*testPrice
		graph.AddEvent(&event)
		event.Kind = ledger.EventSettled
		graph.AddEvent(&event)
	}
	return graph
}

// buildHourlyGraphs stores and merges one graph for each hour, as an archive does.
func buildHourlyGraphs(t *testing.T, transfers []transfer) *Graph {
	merged := NewGraph()
	for len(transfers) > 0 {
		count := sort.Search(len(transfers), func(index int) bool { return transfers[index].second/3600 > transfers[0].second/3600 })
		testutil.RequireNoError(t, codec.Decode(codec.Append(nil, buildGraph(transfers[:count])), merged))
		transfers = transfers[count:]
	}
	return merged
}

var dayAccountCount = flag.Int("accounts", 50_000, "active accounts of BenchmarkDay; a full-size day has 5,000,000")

// BenchmarkDay merges the hourly graphs of a day and searches them. Each account
// watches for 6 hours, and has 8 stored edges in each, within a swarm of 50.
func BenchmarkDay(b *testing.B) {
	const hourCount, watchedHourCount, edgeCount, swarmSize = 24, 6, 8, 50
	random, files, size := rand.New(rand.NewPCG(1, 0)), make([][]byte, hourCount), 0
	for hour := range files {
		graph, viewers := NewGraph(), random.Perm(*dayAccountCount)[:*dayAccountCount*watchedHourCount/hourCount]
		for swarm := range slices.Chunk(viewers, swarmSize) {
			for _, payer := range swarm {
				for range edgeCount {
					payee := swarm[random.IntN(len(swarm))]
					graph.AddPayment(&Payment{Payer: makeAccountID(payer), Payee: makeAccountID(payee), Value: 20_000 + random.Int64N(50_000), Class: payword.Allowance})
				}
			}
		}
		files[hour] = codec.Append(nil, graph)
		size += len(files[hour])
	}
	for b.Loop() {
		graph := NewGraph()
		for _, file := range files {
			testutil.RequireNoError(b, codec.Decode(file, graph))
		}
		graph.FindRings(testPrice)
	}
	b.ReportMetric(float64(size)/1e6, "MB/day")
}

// The thresholds were chosen without these seeds.
func TestPrecisionAndRecall(t *testing.T) {
	var reportedCount, correctCount, memberCount float64
	foundByShape, totalByShape := make([]float64, len(ringShapes)), make([]float64, len(ringShapes))
	for seed := uint64(100); seed < 100+*nightCount; seed++ {
		n := generateNight(seed)
		for _, shape := range n.ringShape {
			totalByShape[shape]++
			memberCount++
		}
		for _, ring := range buildHourlyGraphs(t, n.transfers).FindRings(testPrice) {
			for _, id := range ring.Accounts {
				reportedCount++
				if shape, isMember := n.ringShape[int(binary.LittleEndian.Uint32(id[:]))]; isMember {
					correctCount++
					foundByShape[shape]++
				}
			}
		}
	}
	for shape := range ringShapes {
		t.Logf("recall for the shape %s: %.3f", ringShapes[shape].name, foundByShape[shape]/totalByShape[shape])
	}
	precision, recall := correctCount/reportedCount, correctCount/memberCount
	t.Logf("precision %.3f and recall %.3f over %.0f members", precision, recall, memberCount)
	if !(precision >= 0.9 && recall >= 0.6) {
		t.Errorf("precision is %.3f and recall %.3f, expected at least 0.9 and 0.6", precision, recall)
	}
}

func TestHonestPeersOfAMemberAreNotListed(t *testing.T) {
	found := buildGraph([]transfer{{0, 1, 2, 9000}, {0, 2, 3, 9000}, {0, 3, 1, 9000}, {0, 1, 4, 900}, {0, 5, 2, 900}}).FindRings(testPrice)
	if len(found) != 1 || len(found[0].Accounts) != 3 {
		t.Errorf("rings are %+v, expected only the cycle of 3", found)
	}
}

func TestEvidence(t *testing.T) {
	for _, testCase := range []struct {
		name      string
		transfers []transfer
		expected  []string
	}{
		{"two viewers of a rare title", []transfer{{0, 1, 2, 2400}, {600, 1, 2, 2400}}, nil},
		{"mutual payments", []transfer{{0, 1, 2, 500}, {0, 2, 1, 500}}, []string{"100% of the value moves in a circle"}},
		{"payments to oneself", []transfer{{0, 1, 1, 500}}, []string{"100% of the value moves in a circle"}},
		{"a small swarm with one strong uploader", []transfer{{0, 1, 2, 500}, {0, 2, 1, 100}, {0, 3, 2, 500}, {0, 2, 3, 100}}, nil},
		{"two viewers that share their chunks", []transfer{{0, 1, 2, 120}, {0, 2, 1, 120}, {60, 1, 2, 120}, {60, 2, 1, 120}, {120, 1, 2, 120}, {120, 2, 1, 120}}, nil},
		{"small mutual payments", []transfer{{0, 1, 2, 50}, {0, 2, 1, 50}}, nil},
		{"fast payments", []transfer{{0, 1, 2, 7200}}, []string{"a member paid for 3.0 times the playback rate over 10m0s"}},
	} {
		var evidence []string
		for _, ring := range buildGraph(testCase.transfers).FindRings(testPrice) {
			evidence = append(evidence, ring.Evidence...)
		}
		if !slices.Equal(evidence, testCase.expected) {
			t.Errorf("%s: evidence is %q, expected %q", testCase.name, evidence, testCase.expected)
		}
	}
}
