package history

import (
	"iter"
	"math"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// itemLog holds the items of the open segment in their encoding, because every
// snapshot of the day writes them. A copy is an immutable view: data is only
// appended to or replaced.
type itemLog struct {
	// data has an account and the length and encoding of an Item, count times.
	data  []byte
	count uint32
	// initialCapacity is allocated for the first item, so that the log is not copied again and again as it grows.
	initialCapacity int
}

func (l *itemLog) add(account payword.AccountID, item *Item) {
	var buffer [256]byte
	encoder := codec.NewEncoder(buffer[:0])
	item.transcode(&encoder)
	if l.data == nil {
		l.data = make([]byte, 0, l.initialCapacity)
	}
	if cap(l.data)-len(l.data) < len(buffer) {
		// append grows a large slice by a quarter, which would copy each item five times.
		l.data = slices.Grow(l.data, len(l.data))
	}
	encoded, c := encoder.Buffer(), codec.NewEncoder(append(l.data, account[:]...))
	c.Bytes("item", &encoded, math.MaxInt32)
	l.data, l.count = c.Buffer(), l.count+1
}

// skipThrough returns the log without the items of the first entryCount entries.
func (l itemLog) skipThrough(entryCount uint64) itemLog {
	for ; l.count > 0; l.count-- {
		var encoded []byte
		c := codec.NewDecoder(l.data[len(payword.AccountID{}):])
		c.Bytes("item", &encoded, math.MaxInt32)
		// Item.EntryCount is encoded first.
		var itemEntryCount uint64
		decoder := codec.NewDecoder(encoded)
		if decoder.Uint64(&itemEntryCount); itemEntryCount > entryCount {
			break
		}
		l.data = c.Buffer()
	}
	return l
}

func selectAll(payword.AccountID) bool { return true }

// listItems yields the items of the accounts that isSelected accepts, in order. Notes alias the log.
func (l itemLog) listItems(isSelected func(payword.AccountID) bool) iter.Seq2[payword.AccountID, Item] {
	return func(yield func(payword.AccountID, Item) bool) {
		// Decoding into the previous item shares its kind and operator if they are equal.
		var item Item
		for c := codec.NewDecoder(l.data); len(c.Buffer()) > 0; {
			var account payword.AccountID
			var encoded []byte
			c.Array(account[:])
			if c.Bytes("item", &encoded, math.MaxInt32); isSelected(account) {
				decoder := codec.NewDecoder(encoded)
				if item.transcode(&decoder); !yield(account, item) {
					return
				}
			}
		}
	}
}

// removeNotes returns the log without the notes that each account has among the first getItemCount(account) items.
func (l itemLog) removeNotes(getItemCount func(payword.AccountID) uint32) (result itemLog) {
	hasNotes := false
	for _, item := range l.listItems(func(account payword.AccountID) bool { return getItemCount(account) > 0 }) {
		hasNotes = hasNotes || len(item.Note) > 0
	}
	if !hasNotes {
		return l
	}
	for account, item := range l.listItems(selectAll) {
		if result.count < getItemCount(account) {
			item.Note = nil
		}
		result.add(account, &item)
	}
	return result
}
