package history

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// A snapshot is that of the ledger, followed by a trailer: a magic string and one
// block. Releases without a history ignore the trailer, so replicas of different
// releases can exchange snapshots. Without a trailer, the history starts there.
const (
	trailerMagic = "chunkpay history state 1\n"
	// readBufferSize is at least that of ledger.Shard.Restore, which then uses this
	// buffer instead of its own, and so leaves the trailer in it.
	readBufferSize = 1 << 20
)

// Snapshot is an immutable view of a Recorder, until Release.
type Snapshot struct {
	*ledger.Snapshot
	trailer trailer
}

type trailer struct {
	catalog    Catalog
	rows       []accountTotals
	items      []accountItem
	payments   DayPayments
	deliveries []op.Delivery
}

// Snapshot captures the state. The caller must call Release.
func (r *Recorder) Snapshot() *Snapshot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &Snapshot{r.Ledger.Snapshot(), trailer{r.catalog, r.totals.copyRows(), r.items, r.payments, slices.Clone(r.deliveries.Rows)}}
}

// Report is [ledger.Snapshot.Report] with the times of the shard's losses.
func (s *Snapshot) Report() ledger.Report {
	report := s.Snapshot.Report()
	report.Losses = s.trailer.catalog.Losses
	return report
}

// RemoveTexts removes all names and notes, for a snapshot that no erasure will reach.
func (s *Snapshot) RemoveTexts() {
	s.OmitNames()
	s.trailer.items = removeNotes(s.trailer.items, func(payword.AccountID) bool { return true })
}

// WriteTo writes the snapshot in the format that [Recorder.Restore] reads.
func (s *Snapshot) WriteTo(output io.Writer) (int64, error) {
	size, err := s.Snapshot.WriteTo(output)
	if err != nil {
		return size, err
	}
	const estimatedRowSize = 32
	data := append(make([]byte, 0, estimatedRowSize*len(s.trailer.rows)), trailerMagic...)
	trailerSize, err := output.Write(appendChecksum(codec.Append(data, &s.trailer), len(trailerMagic), 0))
	return size + int64(trailerSize), err
}

func (t *trailer) Code(c *codec.Codec) {
	catalog := &t.catalog
	for index := range codec.List(c, "segments", &catalog.Closed, math.MaxInt32) {
		catalog.Closed[index].Code(c)
	}
	catalog.Open.Code(c)
	for index := range codec.List(c, "erasures", &catalog.Erasures, math.MaxInt32) {
		c.Array(catalog.Erasures[index].Account[:])
		c.Uint64(&catalog.Erasures[index].EntryCount)
	}
	for index := range codec.List(c, "losses", &catalog.Losses, math.MaxUint16) {
		loss := &catalog.Losses[index]
		c.Uint16(&loss.Shard)
		c.Uint16(&loss.Generation)
		codeTime(c, &loss.LostAfter)
		codeTime(c, &loss.ResumedAt)
	}
	for index := range codec.List(c, "days", &catalog.Payments, math.MaxInt32) {
		catalog.Payments[index].code(c)
	}
	t.payments.code(c)
	op.CodeDeliveries(c, &t.deliveries)
	for index := range codec.List(c, "accounts", &t.rows, math.MaxInt32) {
		c.Array(t.rows[index].account[:])
		t.rows[index].code(c)
	}
	for index := range codec.List(c, "items", &t.items, math.MaxInt32) {
		item := &t.items[index]
		c.Array(item.account[:])
		if item.code(c); c.Decoding() {
			item.Note = bytes.Clone(item.Note)
		}
	}
}

func codeTime(c *codec.Codec, value *time.Time) {
	millis := value.UnixMilli()
	if c.Int64(&millis); c.Decoding() {
		*value = convertMillis(millis)
	}
}

// Restore replaces the state with the snapshot in input. After an error, the
// Recorder must be reset or restored again.
func (r *Recorder) Restore(input io.Reader) error {
	buffered := bufio.NewReaderSize(input, readBufferSize)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.Ledger.Restore(buffered); err != nil {
		return err
	}
	data, err := io.ReadAll(buffered)
	if err != nil {
		return err
	}
	restored := r.Ledger.Snapshot()
	defer restored.Release()
	t := trailer{catalog: Catalog{Open: newEmptySegment(restored.Position(), restored.Time().UnixMilli())}}
	if len(data) > 0 {
		block, hasMagic := bytes.CutPrefix(data, []byte(trailerMagic))
		content, err := verifyChecksum(block, 0)
		if !hasMagic {
			err = errors.New("unknown magic string")
		}
		if err == nil {
			err = codec.Decode(content, &t)
		}
		if err != nil {
			return fmt.Errorf("%w: history trailer: %w", ledger.ErrCorruptSnapshot, err)
		}
	}
	r.catalog, r.segmentContent = t.catalog, segmentContent{totals: totalsTable{rows: t.rows}, items: t.items, payments: t.payments}
	r.deliveries.Add(t.deliveries...)
	return nil
}
