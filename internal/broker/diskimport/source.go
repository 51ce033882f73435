package diskimport

import (
	"context"
	"io"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/internal/storage/references"
	"github.com/novellastream/chunkpay/protocol"
)

// maxReadSize bounds the records that one call of ReadEntries encodes.
const maxReadSize = 4 << 20

// source implements archive.Source for one shard. It answers as a leader with the state of replay would.
// Feeds and files are verified by their hashes, so it takes those from any of disks.
type source struct {
	*replay
	disks []disk
}

func (s source) ReadEntries(_ context.Context, shard uint16, after ledger.Position) ([]byte, *ledger.Position, error) {
	end := s.recorder.Ledger.Position()
	if position, found := s.findPosition(after.EntryCount); found && position.Hash == after.Hash {
		var records []byte
		for index := int(after.EntryCount - s.start.EntryCount); index < len(s.records) && len(records) < maxReadSize; index++ {
			records = codec.Append(records, &s.records[index])
		}
		return records, &end, nil
	}
	for _, next := range s.disks {
		spool, err := shardstate.OpenSpoolForReading(next.directory, shard)
		if err != nil {
			return nil, nil, err
		}
		records, err := spool.Read(after)
		// The log has the later entries, and only there are they compared with the state.
		if records = truncateRecords(records, s.start.EntryCount); err != nil || len(records) > 0 {
			return records, &end, err
		}
	}
	return nil, nil, protocol.Errorf(protocol.CodeNotFound, "no disk has the entry after entry %d of shard %d", after.EntryCount, shard)
}

// truncateRecords returns the records up to the one that ends at entryCount.
func truncateRecords(records []byte, entryCount uint64) []byte {
	for rest := records; ; {
		record, next, err := feed.ParseRecord(rest)
		if err != nil || record.Position.EntryCount > entryCount {
			return records[:len(records)-len(rest)]
		}
		rest = next
	}
}

func (s source) ReadSnapshot(_ context.Context, _ uint16, consume func(ledger.Position, io.Reader) error) error {
	snapshot := s.recorder.Snapshot()
	snapshot.RemoveTexts()
	position := snapshot.Position()
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		defer snapshot.Release()
		_, err := snapshot.WriteTo(writer)
		writer.CloseWithError(err)
	}()
	return consume(position, reader)
}

func (s source) ReadHistoryFile(_ context.Context, shard uint16, segment history.Segment) ([]byte, error) {
	if closed := s.closedSegments[segment]; closed != nil {
		return history.EncodeFile(segment, closed.BuildRecords()), nil
	}
	for _, next := range s.disks {
		if file, err := shardstate.LocateHistory(next.directory, shard).ReadVerified(segment); err == nil {
			return file, nil
		}
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "no disk has an intact file %s of shard %d", segment.FormatName(), shard)
}

func (s source) ReadSpill(_ context.Context, shard uint16, name string) ([]byte, error) {
	if file := s.spillsByName[name]; file != nil {
		return file, nil
	}
	spills := s.recorder.Ledger.ListSpills()
	for index, spill := range spills {
		if references.FormatName(index, spill.Checksum) != name {
			continue
		}
		for _, next := range s.disks {
			if file, _ := shardstate.LocateSpills(next.directory, shard).Read(spills, index); file != nil {
				return file, nil
			}
		}
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "no disk has an intact file %s of shard %d", name, shard)
}

func (s source) ReadNames(context.Context, uint16) ([]byte, error) {
	snapshot := s.recorder.Ledger.Snapshot()
	defer snapshot.Release()
	return snapshot.EncodeNames(), nil
}

func (s source) ReadOpenItems(context.Context, uint16) ([]byte, error) {
	return history.EncodeFile(s.recorder.ListOpenItems()), nil
}

// ReadRecentItems only bridges the time until a running backup updates the history, which an import does at once.
func (s source) ReadRecentItems(context.Context, uint16, ledger.Position) ([]byte, error) {
	return nil, protocol.NewError(protocol.CodeNotFound)
}
