package history

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// A snapshot is that of the ledger, followed by a trailer: a magic string, the
// sizes and the memory images of the accounts' totals and the items, and a block with the rest. Releases without a history ignore the trailer, so replicas of different
// releases can exchange snapshots. Without a trailer, the history starts there.
const (
	trailerMagic = "chunkpay history state 1\n"
	// readBufferSize is at least that of ledger.Shard.Restore, which then uses this
	// buffer instead of its own, and so leaves the trailer in it.
	readBufferSize = 1 << 20
	rowSize        = int(unsafe.Sizeof(uint32(0)) + unsafe.Sizeof(ChainTotals{}))
)

// Snapshot is an immutable view of a Recorder, until Release.
type Snapshot struct {
	*ledger.Snapshot
	trailer trailer
}

type trailer struct {
	catalog    Catalog
	active     activeAccounts
	items      itemLog
	payments   DayPayments
	deliveries []op.Delivery
	playback   []op.Playback
}

// Snapshot captures the state. The caller must call Release.
func (r *Recorder) Snapshot() *Snapshot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	active := r.totals.copyRows()
	return &Snapshot{r.Ledger.Snapshot(), trailer{r.catalog, active, r.items, r.payments, slices.Clone(r.deliveries.Rows), slices.Clone(r.playback.Rows)}}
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
	s.trailer.items = s.trailer.items.removeNotes(func(payword.AccountID) uint32 { return s.trailer.items.count })
}

// WriteTo writes the snapshot in the format that [Recorder.Restore] reads.
func (s *Snapshot) WriteTo(output io.Writer) (int64, error) {
	size, err := s.Snapshot.WriteTo(output)
	if err != nil {
		return size, err
	}
	active, items := s.trailer.active, s.trailer.items.data
	header := binary.LittleEndian.AppendUint64([]byte(trailerMagic), uint64(len(active.indexes)))
	header = binary.LittleEndian.AppendUint64(header, uint64(len(items)))
	for _, data := range [][]byte{header, codec.ViewBytes(active.indexes), codec.ViewBytes(active.chains), items, appendChecksum(codec.Append(nil, &s.trailer), 0, s.trailer.hashImages())} {
		partSize, err := output.Write(data)
		if size += int64(partSize); err != nil {
			return size, err
		}
	}
	return size, nil
}

func (t *trailer) hashImages() uint64 {
	return xxh3.HashSeed(t.items.data, xxh3.HashSeed(codec.ViewBytes(t.active.chains), xxh3.Hash(codec.ViewBytes(t.active.indexes))))
}

func (t *trailer) decode(data []byte, accountCount uint32) error {
	data, hasMagic := bytes.CutPrefix(data, []byte(trailerMagic))
	var rowCount, itemsSize uint64
	c := codec.NewDecoder(data)
	c.Uint64(&rowCount)
	if c.Uint64(&itemsSize); !hasMagic || rowCount > uint64(len(c.Buffer())/rowSize) || itemsSize > uint64(len(c.Buffer())) {
		return fmt.Errorf("invalid header: magic present = %t, with %d rows and %d bytes of items in %d bytes", hasMagic, rowCount, itemsSize, len(c.Buffer()))
	}
	t.active, t.items.data = activeAccounts{make([]uint32, rowCount), make([]ChainTotals, rowCount)}, make([]byte, itemsSize)
	c.Array(codec.ViewBytes(t.active.indexes))
	c.Array(codec.ViewBytes(t.active.chains))
	c.Array(t.items.data)
	content, err := verifyChecksum(c.Buffer(), t.hashImages())
	if err != nil {
		return err
	}
	if rowCount > 0 && slices.Max(t.active.indexes) >= accountCount {
		return fmt.Errorf("a row refers to account %d of %d", slices.Max(t.active.indexes), accountCount)
	}
	return codec.Decode(content, t)
}

// Transcode encodes all but the memory images.
func (t *trailer) Transcode(c *codec.Codec) {
	catalog := &t.catalog
	for index := range codec.List(c, "segments", &catalog.Closed, math.MaxInt32) {
		catalog.Closed[index].Transcode(c)
	}
	catalog.Open.Transcode(c)
	for index := range codec.List(c, "erasures", &catalog.Erasures, math.MaxInt32) {
		c.Array(catalog.Erasures[index].Account[:])
		c.Uint64(&catalog.Erasures[index].EntryCount)
	}
	for index := range codec.List(c, "losses", &catalog.Losses, math.MaxUint16) {
		loss := &catalog.Losses[index]
		c.Uint16(&loss.Shard)
		c.Uint16(&loss.Generation)
		transcodeTime(c, &loss.LostAfter)
		transcodeTime(c, &loss.ResumedAt)
	}
	for index := range codec.List(c, "days", &catalog.Payments, math.MaxInt32) {
		catalog.Payments[index].transcode(c)
	}
	t.payments.transcode(c)
	op.TranscodeDeliveries(c, &t.deliveries)
	c.Uint32(&t.items.count)
	// Only a shard from op.Version5 on has these rows.
	if c.HasSuffix(len(t.playback) > 0) {
		op.TranscodePlayback(c, &t.playback)
	}
}

func transcodeTime(c *codec.Codec, value *time.Time) {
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
		if err := t.decode(data, r.Ledger.CountAccounts()); err != nil {
			return fmt.Errorf("%w: history trailer: %w", ledger.ErrCorruptSnapshot, err)
		}
	}
	totals := newTotalsTable(t.active, r.Ledger.CountAccounts())
	r.catalog, r.segmentContent = t.catalog, segmentContent{totals: totals, items: t.items, payments: t.payments}
	r.deliveries.Add(t.deliveries...)
	r.playback.Add(t.playback...)
	return nil
}
