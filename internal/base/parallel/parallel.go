// Package parallel applies a function to many items with bounded concurrency.
package parallel

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// ForEach calls process for every item, also after an error. At most workerCount calls run at a time, and they
// start in order. Unlike an errgroup, it returns the error of the earliest item, whichever call has failed first.
func ForEach[Item any](items []Item, workerCount int, process func(Item) error) error {
	failures := make([]error, len(items))
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for range min(workerCount, len(items)) {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < int64(len(items)); index = startedCount.Add(1) - 1 {
				failures[index] = process(items[index])
			}
		})
	}
	workers.Wait()
	return cmp.Or(failures...)
}
