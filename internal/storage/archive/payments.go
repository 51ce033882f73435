package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/rings"
	"github.com/novellastream/chunkpay/payword"
)

// A day of entries is too large to replay for a ring report, so the backup sums who
// paid whom as it goes, into one encoded rings.Graph for each hour.
const (
	graphDirectoryName = "payments"
	graphSpan          = time.Hour
	// graphWriteShare limits the time for rewriting the open graph, of a running backup.
	graphWriteShare = 20
)

// graphCatalog lists the files. It is part of the manifest.
type graphCatalog struct {
	Files []graphRecord `json:"files"`
	// Cursors holds, by shard, the last entry that the files include.
	Cursors []Cursor `json:"cursors"`
	// Since is the time from which the files have every archived payment.
	Since time.Time `json:"since"`
	// RetainedFrom is the end of the last hour that the retention has deleted.
	RetainedFrom time.Time `json:"retained_from,omitzero"`
	// Until is the time up to which the files include every shard, or zero before release 0.5.0.
	Until time.Time `json:"until,omitzero"`
}

type graphRecord struct {
	Hour time.Time `json:"hour"`
	// Serial rises with each write, so a rewrite does not disturb the listed file.
	Serial   uint64 `json:"serial"`
	Checksum uint64 `json:"checksum,string"`
}

func (a *Archive) getGraphPath(record graphRecord) string {
	return filepath.Join(a.directory, graphDirectoryName, fmt.Sprintf("%s-%d.graph", record.Hour.Format("2006-01-02T15"), record.Serial))
}

// redemption is the part of an EventEarned that a graph needs.
type redemption struct {
	chain payword.ChainID
	rings.Payment
}

// paymentLog collects what one shard's indexer sees of payments between two updates of the graph.
type paymentLog struct {
	redemptions []redemption
	// payers holds the chains that have settled, and previousPayers those of the round before.
	payers, previousPayers map[payword.ChainID]payword.AccountID
	// after is the last entry whose redemptions are counted already.
	after Cursor
}

func (l *paymentLog) addEvent(cursor Cursor, event *ledger.Event) {
	if !cursor.isAfter(l.after) {
		return
	}
	if event.Kind == ledger.EventEarned {
		l.redemptions = append(l.redemptions, redemption{event.Chain, rings.NewPayment(event)})
	} else if event.Kind == ledger.EventSettled && event.Amount > 0 {
		if l.payers == nil {
			l.payers = map[payword.ChainID]payword.AccountID{}
		}
		l.payers[event.Chain] = event.Account
	}
}

// findPayer fails for a chain whose open the shard's replay has not reached.
func (i *indexer) findPayer(chain payword.ChainID) (payer payword.AccountID, found bool) {
	if payer, found = i.payments.payers[chain]; !found {
		if payer, found = i.state.FindPayer(chain); !found {
			payer, found = i.payments.previousPayers[chain]
		}
	}
	return payer, found
}

// graphBuilder holds the graph of the latest hour. A restart begins a second file for that hour.
type graphBuilder struct {
	graph *rings.Graph
	hour  time.Time
	// stored is the file that graph has been written to, if any.
	stored graphRecord
	// cursors holds, by shard, the last entry that the graphs include.
	cursors []Cursor
	// deferred holds the redemptions whose payer the previous round did not find.
	deferred            []redemption
	isChanged           bool
	earliestNextWriteAt time.Time
}

// updateGraphs joins the redemptions that the indexers have replayed with their payers.
func (w *Writer) updateGraphs() error {
	b := &w.graphs
	windows, isWriteDue := map[int64][]rings.Payment{}, time.Now().After(b.earliestNextWriteAt)
	addRedemptions := func(redemptions []redemption) (unmatched []redemption) {
		for _, next := range redemptions {
			var found bool
			if next.Payer, found = w.shards[next.chain.PayerShard].indexer.findPayer(next.chain); found {
				windows[next.FindRateWindow()] = append(windows[next.FindRateWindow()], next.Payment)
			} else {
				unmatched = append(unmatched, next)
			}
		}
		return unmatched
	}
	addRedemptions(b.deferred)
	b.deferred, b.cursors = nil, nil
	for _, shard := range w.shards {
		b.deferred = append(b.deferred, addRedemptions(shard.indexer.payments.redemptions)...)
	}
	for _, shard := range w.shards {
		log := &shard.indexer.payments
		*log = paymentLog{previousPayers: log.payers, after: log.after}
		b.cursors = append(b.cursors, shard.indexer.cursor)
	}
	for _, window := range slices.Sorted(maps.Keys(windows)) {
		if hour := time.UnixMilli(windows[window][0].TimeMillis).UTC().Truncate(graphSpan); !hour.Equal(b.hour) {
			if err := w.writeGraph(); err != nil {
				return err
			}
			b.graph, b.hour, b.stored = rings.NewGraph(), hour, graphRecord{}
		}
		for index := range windows[window] {
			b.graph.AddPayment(&windows[window][index])
		}
		b.isChanged = true
	}
	if !isWriteDue {
		return nil
	}
	return w.writeGraph()
}

// writeGraph stores the open graph if it has changed, and applies the retention.
func (w *Writer) writeGraph() error {
	b, start, content := &w.graphs, time.Now(), w.getGraphCatalog()
	previous := content.Files
	var replayers []*replayer
	for id, shard := range w.shards {
		replayers = append(replayers, shard.indexer.replayer)
		if end := time.UnixMilli(shard.indexer.recorder.GetCatalog().Open.EndMillis).UTC(); id == 0 || end.Before(content.Until) {
			content.Until = end
		}
		if shard.indexer.startTime.After(content.Since) {
			content.Since = shard.indexer.startTime
		}
	}
	if clusterStart, found := findStartIfAnyIsEmpty(replayers); found {
		content.Until = clusterStart
	}
	content.Files, content.Cursors = slices.Clone(previous), b.cursors
	record := b.stored
	if b.isChanged {
		data := codec.Append(nil, b.graph)
		record = graphRecord{Hour: b.hour, Checksum: xxh3.Hash(data)}
		if len(previous) > 0 {
			record.Serial = previous[len(previous)-1].Serial + 1
		}
		if err := writeBytes(w.getGraphPath(record), data); err != nil {
			return err
		}
		content.Files = append(slices.DeleteFunc(content.Files, func(other graphRecord) bool {
			isExpired := other != b.stored && w.Retention > 0 && time.Since(other.Hour) > w.Retention+graphSpan
			if end := other.Hour.Add(graphSpan); isExpired && end.After(content.RetainedFrom) {
				content.RetainedFrom = end
			}
			return other == b.stored || isExpired
		}), record)
	}
	if err := w.editManifest(func(edited *manifest) { edited.Graphs = &content }); err != nil {
		return err
	}
	b.stored, b.isChanged, b.earliestNextWriteAt = record, false, start.Add(graphWriteShare*time.Since(start))
	var err error
	for _, other := range previous {
		if !slices.Contains(content.Files, other) {
			err = errors.Join(err, os.RemoveAll(w.getGraphPath(other)))
		}
	}
	return err
}

func (w *Writer) getGraphCatalog() graphCatalog {
	w.manifestMutex.Lock()
	defer w.manifestMutex.Unlock()
	return w.manifest.getGraphs()
}

func (m *manifest) getGraphs() graphCatalog {
	if m.Graphs == nil {
		return graphCatalog{}
	}
	return *m.Graphs
}

// visitGraphs passes each intact file from the hour of since on to visit, newest
// first, and returns the damage. It follows a running backup that replaces a file.
func (a *Archive) visitGraphs(since time.Time, visit func(data []byte) error) (damage error) {
	visited, files := map[graphRecord]bool{}, a.manifest.getGraphs().Files
	for index := len(files) - 1; index >= 0; index-- {
		record := files[index]
		if visited[record] || record.Hour.Before(since.Truncate(graphSpan)) {
			continue
		}
		data, err := os.ReadFile(a.getGraphPath(record))
		var current manifest
		if err != nil && readManifest(filepath.Join(a.directory, manifestName), &current) == nil && !slices.Contains(current.getGraphs().Files, record) {
			files = current.getGraphs().Files
			index = len(files)
			continue
		}
		if err == nil && xxh3.Hash(data) != record.Checksum {
			err = fmt.Errorf("checksum is %d, expected %d", xxh3.Hash(data), record.Checksum)
		}
		if visited[record] = true; err == nil {
			err = visit(data)
		}
		if err != nil {
			damage = errors.Join(damage, fmt.Errorf("%s is damaged or missing, so a ring report lacks that hour: %w", a.getGraphPath(record), err))
		}
	}
	return damage
}

// Payments is who paid whom between Since and Until.
type Payments struct {
	*rings.Graph
	// Since is later than requested if the retention has deleted payments. Until is zero if it is unknown.
	Since, Until time.Time
}

// ReadPayments returns the payments from since on. For more than an hour, it
// begins at the full hour. Otherwise, or if the backup has not summed that time, it
// replays the entries, which is far slower.
func (a *Archive) ReadPayments(ctx context.Context, since time.Time) (*Payments, error) {
	payments, content := &Payments{Graph: rings.NewGraph(), Since: since}, a.manifest.getGraphs()
	if content.Cursors == nil || content.Since.After(since) || time.Since(since) < graphSpan {
		return payments, a.replayPayments(ctx, payments)
	}
	if payments.Until = content.Until; content.RetainedFrom.After(since) {
		payments.Since = content.RetainedFrom
	}
	var damage error
	for _, s := range a.shards {
		damage = errors.Join(damage, s.entries.inventoryErr)
	}
	return payments, errors.Join(damage, a.visitGraphs(since, func(data []byte) error { return codec.Decode(data, payments.Graph) }))
}
