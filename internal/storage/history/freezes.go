package history

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
)

func isFreezeKind(kind ledger.EventKind) bool {
	return kind == ledger.EventFrozen || kind == ledger.EventUnfrozen
}

// FindLastFreezes returns the last freeze or unfreeze of each of accounts that has one. It
// ends the search at a segment that it cannot read, and returns the gap of that segment.
func (r *DurableRecorder) FindLastFreezes(accounts []payword.AccountID) (map[payword.AccountID]Movement, []Gap) {
	r.mutex.Lock()
	catalog, openItems := r.catalog, r.items
	r.mutex.Unlock()
	_ = r.Flush() // A failure shows as an unreadable segment.

	found, isSelected := map[payword.AccountID]Movement{}, map[payword.AccountID]bool{}
	for _, account := range accounts {
		isSelected[account] = true
	}
	for account, item := range openItems.listItems(func(account payword.AccountID) bool { return isSelected[account] }) {
		if isFreezeKind(item.Kind) {
			found[account] = newMovement(&item)
		}
	}
	for _, segment := range slices.Backward(catalog.Closed) {
		if len(found) == len(isSelected) {
			break
		}
		if r.Store.openFile(segment, func(file *fileReader) error {
			return addLastFreezes(found, file, accounts, catalog.Erasures)
		}) != nil {
			return found, []Gap{newUnreadableGap(segment)}
		}
	}
	return found, nil
}

// addLastFreezes adds to found what file has about those of accounts that found lacks.
func addLastFreezes(found map[payword.AccountID]Movement, file *fileReader, accounts []payword.AccountID, erasures []Erasure) error {
	for _, account := range accounts {
		if _, isFound := found[account]; isFound {
			continue
		}
		record, err := file.findRecord(account)
		if err != nil {
			return err
		}
		if record == nil || !slices.ContainsFunc(record.Items, func(item Item) bool { return isFreezeKind(item.Kind) }) {
			continue
		}
		// An erasure reaches the files only a moment after it is acknowledged.
		EraseNotes([]Record{*record}, filterErasures(erasures, account))
		for index := range record.Items {
			if item := &record.Items[index]; isFreezeKind(item.Kind) {
				found[account] = newMovement(item)
			}
		}
	}
	return nil
}
