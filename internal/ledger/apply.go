package ledger

import (
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// handlers holds the function that executes each kind of operation.
var handlers [256]func(*Shard, op.Operation, *Result) protocol.Code

// registerHandler makes handle execute the operations of its parameter's type.
func registerHandler[Pointer op.Operation](handle func(*Shard, Pointer, *Result) protocol.Code) {
	var operation Pointer
	handlers[operation.Definition().Kind] = func(s *Shard, operation op.Operation, result *Result) protocol.Code {
		return handle(s, operation.(Pointer), result)
	}
}

// Apply applies the entry that a [Batch] built, and writes the outcomes to
// results unless that is nil. An error means that the entry cannot be decoded
// and had no effect. The state keeps no reference to entry.
func (s *Shard) Apply(entry []byte, results *Results) error {
	s.lockWithScratch()
	defer s.unlockWithScratch()
	if err := s.entry.decode(entry); err != nil {
		return err
	}
	if s.snapshotCount.Load() == 0 {
		s.versions.firstPrivate = 0
	}
	s.results = results
	if results == nil {
		s.results = &s.discardedResults
	}
	s.results.reset()
	s.operator, s.lookup, s.writeID = "", nil, op.WriteID{}
	s.prefetchCounterparts(len(s.entry.operations))
	texts, operationIndex := s.entry.texts, uint32(0)
	for window := -prefetchLevelCount; window*prefetchWindow < len(s.entry.operations); window++ {
		s.prefetchOperations(s.entry.operations, window)
		operations := selectWindow(s.entry.operations, window)
		s.discardedResults.reset()
		outcomes := extendArena(&s.results.Operations, len(operations))
		for index, operation := range operations {
			s.text = nil
			if len(texts) > 0 && texts[0].operationIndex == operationIndex {
				s.text = texts[0].text
				texts = texts[1:]
			}
			outcomes[index].Code = s.executeOperation(operation, false, &outcomes[index])
			operationIndex++
		}
	}
	s.spillIfFull()
	s.results = nil
	s.entryCount, s.historyHash, s.wallMillis = s.entryCount+1, HashEntry(s.historyHash, StripTexts(entry)), s.entry.wallMillis
	return nil
}

// Read answers an operation whose definition has IsRead.
func (s *Shard) Read(operation op.Operation) (result Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result.Code = s.executeOperation(operation, true, &result)
	return result
}

func (s *Shard) executeOperation(operation op.Operation, isRead bool, result *Result) protocol.Code {
	definition, key := operation.Definition(), operation.RoutingKey()
	switch {
	case definition.IsRead != isRead || key != nil && key.Shard(s.shardCount) != s.id:
		return protocol.CodeInvalidArgument
	case definition.MinVersion > s.version:
		return protocol.CodeUnavailable
	}
	if definition.Outcomes != op.StoreNoOutcome && s.version >= op.Version4 && s.writeID != (op.WriteID{}) {
		return s.executeWriteOnce(operation, result)
	}
	return handlers[definition.Kind](s, operation, result)
}
