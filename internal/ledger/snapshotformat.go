package ledger

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// A snapshot is a magic string, the shard's version, a header with the small fields, the
// tables and chain blocks as little-endian memory images, and the XXH3 hash of
// all that.
const (
	snapshotMagic      = "chunkpay ledger\n"
	snapshotBufferSize = 256 << 10
	minBufferSize      = 64
)

// ErrCorruptSnapshot reports a snapshot that is damaged or belongs to another shard.
var ErrCorruptSnapshot = errors.New("corrupt ledger snapshot")

func init() {
	if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
		panic("ledger: the snapshot format requires a little-endian processor")
	}
}

// Transcode implements the encoding of the snapshot's header.
func (s *state) Transcode(c *codec.Codec) {
	c.Uint16(&s.id)
	c.Uint16(&s.shardCount)
	c.Uint16(&s.generation)
	c.Bool(&s.mayHaveLostEntries)
	c.Uint64(&s.entryCount)
	c.Uint64(&s.historyHash)
	c.Int64(&s.wallMillis)
	s.policy.Transcode(c)
	c.Int64((*int64)(&s.servingTime))
	c.Int64((*int64)(&s.epochStart))
	c.Int64((*int64)(&s.epochSealDelay))
	s.totals.transcode(c, s.version)
	for index := range codec.List(c, "closed periods", &s.closedPeriods, math.MaxInt32) {
		c.Int64(&s.closedPeriods[index].ClosedAtMillis)
		s.closedPeriods[index].Totals.transcode(c, s.version)
	}
	c.Uint64(&s.metadataVersion)
	c.Bytes("metadata", &s.metadata, MaxMetadataSize)
	c.Uint32(&s.sessionCursor)
	for index := range codec.List(c, "counterparts", &s.counterparts, MaxShardCount) {
		s.counterparts[index].transcode(c)
	}
	if s.version >= op.Version2 {
		c.Fields(24).Uint64(&s.nameRevision).Uint64(&s.erasureCount).Uint64(&s.plainNamesEnd).End()
		s.transcodeSpills(c)
		for index := range codec.List(c, "operators", &s.operators, math.MaxInt32) {
			c.String("operator", &s.operators[index], math.MaxInt32)
		}
	}
	if s.version >= op.Version3 {
		c.Uint32(&s.assignmentCursor)
		for index := range codec.List(c, "restores", &s.restores, math.MaxUint16) {
			c.Uint16(&s.restores[index].generation)
			c.Array(s.restores[index].id[:])
		}
	}
	if s.version >= op.Version4 {
		c.Fields(24).Int64((*int64)(&s.writes.rotatedAt)).Int64((*int64)(&s.appliedWrites.rotatedAt)).Int64((*int64)(&s.refusedWrites.rotatedAt)).End()
		c.Int64((*int64)(&s.endedSessions.rotatedAt))
		s.transcodeFirstNumbers(c)
		c.Uint32(&s.earlierAccountCount)
		s.transcodeTimelines(c)
		c.Uint32(&s.freeBillingRecordNumber)
	}
	if s.version >= op.Version5 {
		s.transcodeAlignment(c)
		s.sessionTimeLimits.transcode(c)
		s.writers.transcode(c)
		c.Uint16(&s.confirmedGeneration)
		s.transcodeChainCounts(c)
		s.issuance.transcode(c)
	}
}

func (p *counterpart) transcode(c *codec.Codec) {
	for index := range codec.List(c, "issued generations", &p.issued, math.MaxUint16+1) {
		issued := &p.issued[index]
		if c.Decoding() {
			*issued = newIssuedChains(0)
		}
		issued.transcode(c)
		c.Uint64(&issued.ended)
		c.Uint64(&issued.next)
	}
	for index := range codec.List(c, "received generations", &p.received, math.MaxUint16+1) {
		received := &p.received[index]
		if c.Decoding() {
			*received = newReceivedChains(0)
		}
		received.transcode(c)
		c.Uint16(&received.successor)
		c.Uint64(&received.survivorCount)
	}
	flows := &p.flows
	for _, counter := range []*int64{
		&p.openChainCount, &flows.Escrowed, &flows.Refunded, &flows.Settled, &flows.SettledTokens, &flows.Redeemed, &flows.RedeemedTokens,
	} {
		c.Int64(counter)
	}
	transcodeSettlementItems(c, &p.outbox, math.MaxInt32)
	c.Uint64(&p.outboxOffset)
	p.inboxCursor.Transcode(c)
}

func (p *sealProgress) transcode(c *codec.Codec) {
	c.Uint16(&p.generation)
	c.Uint64(&p.sealed)
	for index := range codec.List(c, "epochs", &p.epochs, math.MaxInt32) {
		c.Uint64(&p.epochs[index].end)
		c.Int64((*int64)(&p.epochs[index].deadline))
	}
}

// section is a part of the state that is stored as memory images.
type section interface {
	write(w *snapshotWriter)
	read(r *snapshotReader)
}

func (s *state) listSections() []section {
	sections := []section{&s.accounts.table, &s.extensions, &s.names, &s.billCredits, &s.deposits.current.table, &s.claims.current.table, &s.sessions}
	if s.version >= op.Version2 {
		sections = append(sections, &s.sessionNames, &s.funds.table, &s.lots.table, &s.deposits.previous.table, &s.claims.previous.table)
	}
	if s.version >= op.Version3 {
		sections = append(sections, &s.assignments, &s.correctionLists.table, &s.corrections, &s.writes.current.table, &s.writes.previous.table,
			&s.topUpLists.table, &s.assumedAllowances.table)
	}
	if s.version >= op.Version4 {
		sections = append(sections, &s.appliedWrites.current.table, &s.appliedWrites.previous.table, &s.refusedWrites.current.table, &s.refusedWrites.previous.table,
			&s.billingHistories.table, &s.billingRecords, &s.endedSessions.current.table, &s.endedSessions.previous.table)
	}
	if s.version >= op.Version5 {
		sections = append(sections, &s.survivors.rows, &s.batches.table, &s.batchRows)
	}
	for counterpartIndex := range s.counterparts {
		counterpart := &s.counterparts[counterpartIndex]
		for index := range counterpart.issued {
			sections = append(sections, &counterpart.issued[index].chains)
		}
		for index := range counterpart.received {
			sections = append(sections, &counterpart.received[index].marks)
		}
	}
	return sections
}

// snapshotWriter hashes what it writes. Its bufio.Writer keeps the first error.
type snapshotWriter struct {
	output *bufio.Writer
	hasher *xxh3.Hasher
	size   int64
}

func newSnapshotWriter(output io.Writer, bufferSize int) *snapshotWriter {
	return &snapshotWriter{output: bufio.NewWriterSize(output, bufferSize), hasher: xxh3.New()}
}

func (w *snapshotWriter) writeBytes(data []byte) {
	_, _ = w.hasher.Write(data)
	size, _ := w.output.Write(data)
	w.size += int64(size)
}

func (w *snapshotWriter) writeNumber(number uint64) {
	w.writeBytes(binary.LittleEndian.AppendUint64(w.output.AvailableBuffer(), number))
}

// WriteTo writes the snapshot in the format that [Shard.Restore] reads.
func (s *Snapshot) WriteTo(output io.Writer) (int64, error) {
	w := newSnapshotWriter(output, snapshotBufferSize)
	s.write(w, s.omitsNames)
	w.writeNumber(w.hasher.Sum64())
	err := w.output.Flush()
	return w.size - int64(w.output.Buffered()), err
}

func (s *state) write(w *snapshotWriter, omitsNames bool) {
	w.writeBytes([]byte(snapshotMagic))
	w.writeNumber(uint64(s.version))
	header := codec.Append(nil, s)
	w.writeNumber(uint64(len(header)))
	w.writeBytes(header)
	for _, section := range s.listSections() {
		if omitsNames && s.version >= op.Version2 && section == any(&s.names) {
			section = blankNames{&s.names}
		}
		section.write(w)
	}
}

func (t *table[Row]) write(w *snapshotWriter) {
	w.writeNumber(uint64(t.rowCount))
	for index, page := range t.pages {
		w.writeBytes(codec.ViewBytes(page.rows[:t.countRowsInPage(index)]))
	}
}

func (t *table[Row]) countRowsInPage(index int) int {
	return min(rowsPerPage, int(t.rowCount)-index*rowsPerPage)
}

func (t *chainTable[Value]) write(w *snapshotWriter) {
	w.writeNumber(uint64(len(t.blocks)))
	for _, numbered := range t.blocks {
		w.writeNumber(numbered.number)
		w.writeBytes(codec.ViewBytes(numbered.block.present[:]))
		w.writeBytes(codec.ViewBytes(numbered.block.values))
	}
}

// snapshotReader hashes what it reads and keeps the first error. Its users
// allocate only as data arrives, so a damaged count cannot exhaust memory.
type snapshotReader struct {
	input  io.Reader
	hasher *xxh3.Hasher
	number [8]byte
	err    error
}

func (r *snapshotReader) readBytes(data []byte) {
	if r.err != nil {
		return
	}
	_, r.err = io.ReadFull(r.input, data)
	if errors.Is(r.err, io.EOF) || errors.Is(r.err, io.ErrUnexpectedEOF) {
		r.err = fmt.Errorf("%w: %w", ErrCorruptSnapshot, io.ErrUnexpectedEOF)
	}
	_, _ = r.hasher.Write(data)
}

func (r *snapshotReader) readNumber() uint64 {
	r.readBytes(r.number[:])
	return binary.LittleEndian.Uint64(r.number[:])
}

func (r *snapshotReader) fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrCorruptSnapshot, fmt.Sprintf(format, arguments...))
	}
}

// Restore replaces the state with the snapshot in input, which must be of the
// same shard. After an error the state is unchanged.
func (s *Shard) Restore(input io.Reader) error {
	restored, err := readState(input)
	if err != nil {
		return fmt.Errorf("restore ledger shard: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if restored.id != s.id || restored.shardCount != s.shardCount {
		return fmt.Errorf("%w: it holds shard %d of %d, expected shard %d of %d",
			ErrCorruptSnapshot, restored.id, restored.shardCount, s.id, s.shardCount)
	}
	s.replaceState(restored)
	s.publishRestores()
	return nil
}

func readState(input io.Reader) (*state, error) {
	r := &snapshotReader{input: bufio.NewReaderSize(input, snapshotBufferSize), hasher: xxh3.New()}
	magic := make([]byte, len(snapshotMagic))
	r.readBytes(magic)
	if string(magic) != snapshotMagic {
		r.fail("magic is %q, expected %q", magic, snapshotMagic)
	}
	version := r.readNumber()
	if r.err == nil && (version == 0 || version > uint64(op.LatestVersion)) {
		return nil, fmt.Errorf("%w: snapshot version %d, expected 1 to %d", ErrUnsupportedVersion, version, op.LatestVersion)
	}
	var header []byte
	for size := r.readNumber(); r.err == nil && uint64(len(header)) < size; {
		r.readBytes(extendArena(&header, int(min(size-uint64(len(header)), snapshotBufferSize))))
	}
	s := &state{version: uint16(version)}
	if err := codec.Decode(header, s); err != nil {
		r.fail("header: %v", err)
	}
	s.metadata = bytes.Clone(s.metadata)
	for _, section := range s.listSections() {
		section.read(r)
	}
	if computed, stored := r.hasher.Sum64(), r.readNumber(); computed != stored {
		r.fail("checksum is %#x, expected %#x", computed, stored)
	}
	if r.err != nil {
		return nil, r.err
	}
	if err := s.checkStructure(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorruptSnapshot, err)
	}
	s.accounts.rebuildIndex()
	s.deposits.rebuildIndex()
	s.claims.rebuildIndex()
	s.funds.rebuildIndex()
	s.lots.rebuildIndex()
	s.batches.rebuildIndex()
	s.correctionLists.rebuildIndex()
	s.writes.rebuildIndex()
	s.appliedWrites.rebuildIndex()
	s.refusedWrites.rebuildIndex()
	s.billingHistories.rebuildIndex()
	s.endedSessions.rebuildIndex()
	s.topUpLists.rebuildIndex()
	s.assumedAllowances.rebuildIndex()
	s.rebuildSessionIndex()
	s.rebuildExpiryQueue()
	return s, nil
}

func (t *table[Row]) read(r *snapshotReader) {
	rowCount := r.readNumber()
	if rowCount > math.MaxUint32 {
		r.fail("row count is %d, maximum %d", rowCount, uint32(math.MaxUint32))
	}
	t.rowCount = uint32(rowCount)
	for r.err == nil && len(t.pages)*rowsPerPage < int(t.rowCount) {
		rows := make([]Row, rowsPerPage)
		r.readBytes(codec.ViewBytes(rows[:t.countRowsInPage(len(t.pages))]))
		t.pages = append(t.pages, page[Row]{rows: rows})
	}
}

func (t *chainTable[Value]) read(r *snapshotReader) {
	for blockCount := r.readNumber(); r.err == nil && uint64(len(t.blocks)) < blockCount; {
		number, block := r.readNumber(), new(chainBlock[Value])
		if number > math.MaxUint64/sequencesPerBlock || len(t.blocks) > 0 && number <= t.blocks[len(t.blocks)-1].number {
			r.fail("chain block %d is out of order", number)
		}
		r.readBytes(codec.ViewBytes(block.present[:]))
		block.values = make([]Value, block.computeRanks())
		r.readBytes(codec.ViewBytes(block.values))
		for _, value := range block.values {
			if value != t.tombstone {
				block.openCount++
			}
		}
		t.blocks = append(t.blocks, numberedBlock[Value]{number, block})
	}
}
