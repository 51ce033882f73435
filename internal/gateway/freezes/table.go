// Package freezes keeps a gateway host current with the frozen accounts of each shard.
//
// One process of the host runs a [Poller], which reads the lists from the ledger into a [Table].
// The host's supervisor copies that table to the other processes, so the brokers' work does not
// grow with the number of processes.
package freezes

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/payword"
)

// List holds all frozen accounts of a shard. It is immutable.
type List struct {
	Shard uint16
	// Accounts is in ascending order.
	Accounts []payword.AccountID
}

// Table holds the latest List of each shard. It is safe for concurrent use.
type Table struct {
	mutex sync.Mutex
	// lists is indexed by shard. An element is nil until the shard has been read.
	lists []*List
	// changed is closed and replaced by each call of SetList.
	changed chan struct{}
}

// NewTable returns a Table without lists.
func NewTable(shardCount uint16) *Table {
	return &Table{lists: make([]*List, shardCount), changed: make(chan struct{})}
}

// SetList replaces the list of list.Shard.
func (t *Table) SetList(list *List) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lists[list.Shard] = list
	close(t.changed)
	t.changed = make(chan struct{})
}

// FollowLists passes the present lists and later ones to receive, until ctx ends or receive fails.
// A slow receiver skips the lists that are replaced meanwhile, and delays no other.
func (t *Table) FollowLists(ctx context.Context, receive func(*List) error) error {
	passed := make([]*List, len(t.lists))
	for {
		t.mutex.Lock()
		lists, changed := slices.Clone(t.lists), t.changed
		t.mutex.Unlock()
		for shard, list := range lists {
			if list == passed[shard] {
				continue
			}
			if err := receive(list); err != nil {
				return err
			}
		}
		passed = lists
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		}
	}
}

// SendLists is FollowLists for the ReceiveLists of another process.
func (t *Table) SendLists(ctx context.Context, output io.Writer) error {
	encoder := gob.NewEncoder(output)
	return t.FollowLists(ctx, func(list *List) error { return encoder.Encode(list) })
}

// ReceiveLists stores the output of SendLists, until input ends or fails.
func (t *Table) ReceiveLists(input io.Reader) error {
	decoder := gob.NewDecoder(input)
	for {
		list := new(List)
		if err := decoder.Decode(list); err != nil {
			return err
		}
		if int(list.Shard) >= len(t.lists) {
			return fmt.Errorf("list of frozen accounts has shard %d, expected one below %d", list.Shard, len(t.lists))
		}
		t.SetList(list)
	}
}
