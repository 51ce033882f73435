package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

var streamSeedCount = flag.Uint64("stream-seeds", 3, "number of seeds of TestStreamHasEachEventOnce")

func init() { checkpointSize = 2000 }

// warehouse is a reader that stores events together with the checkpoint that follows them.
type warehouse struct {
	cursor string
	lines  [testShardCount][]string
}

// storeLines discards the lines after the last whole checkpoint.
func (w *warehouse) storeLines(t *testing.T, output string) {
	var pending [testShardCount][]string
	for line := range strings.Lines(output[:strings.LastIndex(output, "\n")+1]) {
		var fields struct {
			Kind   ledger.EventKind
			Shard  int
			Cursor string
		}
		testutil.RequireNoError(t, json.Unmarshal([]byte(line), &fields))
		if fields.Kind != EventCheckpoint {
			pending[fields.Shard] = append(pending[fields.Shard], line)
			continue
		}
		w.cursor = fields.Cursor
		for shard := range pending {
			w.lines[shard], pending[shard] = append(w.lines[shard], pending[shard]...), nil
		}
	}
}

func readStream(t *testing.T, directory, cursor string) (string, error) {
	var output bytes.Buffer
	stream := EventStream{OpenArchive: func() (*Archive, error) { return Open(directory, testClusterID) }, Output: &output}
	err := stream.Run(t.Context(), cursor)
	return output.String(), err
}

// followStream calls each of steps between two rounds of a stream, and returns its output.
func followStream(t *testing.T, directory string, steps ...func()) string {
	var output bytes.Buffer
	isFirstView := true
	stream := EventStream{Output: &output, Follows: true, OpenArchive: func() (*Archive, error) {
		if len(steps) == 0 {
			return nil, context.Canceled
		} else if !isFirstView {
			steps[0]()
			steps = steps[1:]
		}
		isFirstView = false
		return Open(directory, testClusterID)
	}}
	if err := stream.Run(t.Context(), "start"); !errors.Is(err, context.Canceled) {
		t.Fatalf("the stream has ended with %v", err)
	}
	return output.String()
}

// A follower, and a reader that loses its connection at random bytes, both get what one replay of the final archive has.
func TestStreamHasEachEventOnce(t *testing.T) {
	t.Parallel()
	for seed := range *streamSeedCount {
		synctest.Test(t, func(t *testing.T) {
			c, directory, resumer := newTestCluster(t, seed), t.TempDir(), warehouse{cursor: "start"}
			c.upgradeToLatest()
			c.backUp(directory)
			step := func() {
				c.runSteps(40)
				switch c.random.IntN(8) {
				case 0:
					c.dropRecords()
				case 1:
					c.restore(directory, RestoreOptions{})
				case 2:
					c.forceSnapshots(directory)
				}
				c.updateArchive(directory, func(writer *Writer) { testutil.RequireNoError(t, writer.Fetch(t.Context(), c)) })
				if c.random.IntN(2) == 0 {
					c.backUp(directory)
				}
				output := testutil.Must(readStream(t, directory, resumer.cursor))
				resumer.storeLines(t, output[:c.random.IntN(len(output))])
			}
			var follower warehouse
			follower.storeLines(t, followStream(t, directory, append(slices.Repeat([]func(){step}, 12), func() { c.backUp(directory) })...))
			resumer.storeLines(t, testutil.Must(readStream(t, directory, resumer.cursor)))
			testutil.RequireEqual(t, "last cursor", resumer.cursor, follower.cursor)
			for shard := range uint16(testShardCount) {
				var expected strings.Builder
				encode := func(event *Event) { testutil.RequireNoError(t, json.NewEncoder(&expected).Encode(event)) }
				testutil.RequireNoError(t, c.openArchive(directory).ReplayShard(t.Context(), shard, EventCursor{}, encode))
				testutil.RequireEqual(t, "presence of events", expected.Len() > 0, true)
				testutil.RequireEqual(t, "events of the follower", strings.Join(follower.lines[shard], ""), expected.String())
				testutil.RequireEqual(t, "events of the resuming reader", strings.Join(resumer.lines[shard], ""), expected.String())
			}
		})
	}
}

func TestFollowerWaitsWithinAnEntryForItsReference(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, directory := newTestCluster(t, 1), t.TempDir()
		c.upgradeToLatest()
		c.backUp(directory)
		output := followStream(t, directory, func() {
			c.applyBatch(0, func(b *ledger.Batch) {
				b.AppendRequest(&op.Request{
					Operation: &op.Deposit{Account: testPayer, Reference: op.HashReference("invoice"), Amount: 7, Class: payword.Cash},
					Note:      codec.Append(nil, &op.Note{Reference: "invoice"}),
				})
			})
			c.updateArchive(directory, func(writer *Writer) {
				s := writer.shards[0]
				timeline, _ := s.entries.findReadableEnd()
				testutil.RequireNoError(t, timeline.log.Append(codec.Append(nil, &c.records[0][len(c.records[0])-1])))
			})
		}, func() {}, func() { c.backUp(directory) })
		testutil.RequireEqual(t, "count of deposits", strings.Count(output, `"deposited"`), 1)
		testutil.RequireEqual(t, "count of references", strings.Count(output, `"reference":"invoice"`), 1)
		earlier, _, _ := strings.Cut(output, `"deposited"`)
		testutil.RequireEqual(t, "rounds before the deposit", strings.Count(earlier, `"at_end":true`), 3)
	})
}

func TestStreamSaysWhatARestoreHasDiscarded(t *testing.T) {
	c, directory, reader := newTestCluster(t, 1), t.TempDir(), warehouse{cursor: "start"}
	c.upgradeToLatest()
	c.depositRange(1, 3)
	c.backUp(directory)
	older := copyArchive(t, directory)
	c.depositRange(4, 9)
	c.backUp(directory)
	reader.storeLines(t, testutil.Must(readStream(t, directory, reader.cursor)))
	c.restore(older, RestoreOptions{})
	c.now = c.now.Add(10 * time.Second)
	c.depositRange(10, 11)
	c.backUp(older)
	c.backUp(directory)

	output := testutil.Must(readStream(t, directory, reader.cursor))
	testutil.RequireEqual(t, "count of gaps that discard", strings.Count(output, `"discarded_after_entry":4`), 1)
	output, err := readStream(t, older, reader.cursor)
	refusal, isRefused := errors.AsType[*ResumeError](err)
	if !isRefused || output != "" {
		t.Fatalf("the other copy yields %q and %v, expected only a *ResumeError", output, err)
	}
	testutil.RequireEqual(t, "cursor of shard 0 at which to resume", refusal.Resume[0], EventCursor{Cursor: Cursor{0, 4}})
	output = testutil.Must(readStream(t, older, refusal.Resume.String()))
	testutil.RequireEqual(t, "count of deposits after that cursor", strings.Count(output, `"deposited"`), 2)
}

func FuzzParseStreamCursor(f *testing.F) {
	for _, text := range []string{"start", "", "0-1,0-2", "0-1-00000000000000ff,2-3-f", "0-1,0-2,0-3", "0-1 ,+0-2", "0-1-2-3,0-0"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		cursor, err := ParseStreamCursor(text, 2)
		if err == nil && text != "start" && fmt.Sprint(cursor) != text || err != nil && !errors.Is(err, ErrInvalidCursor) {
			t.Errorf("ParseStreamCursor(%q) = (%v, %v), expected the same text or ErrInvalidCursor", text, cursor, err)
		}
	})
}
