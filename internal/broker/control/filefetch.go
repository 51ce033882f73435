package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/base/sys/filelimit"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
)

// fileRequest is part of the argument of each method that returns a file.
type fileRequest struct {
	// AcceptsBinary permits a binary answer. Release 0.5.0 neither sets nor reads it.
	AcceptsBinary bool
}

// fileAnswer is the result of a method that returns a file.
type fileAnswer struct {
	// content is the intact file, empty if the broker has no intact copy, or nil if an error leaves that unknown.
	content  []byte
	isBinary bool
}

// MarshalJSON encodes an answer that is not binary.
func (a fileAnswer) MarshalJSON() ([]byte, error) { return json.Marshal(a.content) }

// buildAnswer returns the answer for a read that has returned file and err.
func (r fileRequest) buildAnswer(file []byte, err error) fileAnswer {
	switch {
	case filelimit.IsExhausted(err) || errors.Is(err, durable.ErrUnwritten):
		return fileAnswer{}
	case err != nil || file == nil:
		file = []byte{}
	}
	return fileAnswer{content: file, isBinary: r.AcceptsBinary}
}

// fileFetcher is the state of one round of concurrent fetches for one shard.
type fileFetcher struct {
	members *memberDirectory
	// leader is the ID of the broker that serves the shard, or 0.
	leader  uint16
	sources []config.Node

	// mutex guards the next two fields while fetches run.
	mutex sync.Mutex
	// unreachableIDs are not asked again in this round, so that each costs one timeout.
	unreachableIDs []uint16
	// results has the name of each file that was not found.
	results map[string]shardstate.FetchResult
}

func (f *fileFetcher) findSource(id uint16) int {
	return slices.IndexFunc(f.sources, func(node config.Node) bool { return node.ID == id })
}

// fetchFile returns the first copy of the file with name that method finds on another broker.
func fetchFile[Argument any](ctx context.Context, f *fileFetcher, name string, method controlMethod[Argument, fileAnswer], argument Argument) ([]byte, error) {
	for _, node := range f.sources {
		if f.isUnreachable(node.ID) {
			continue
		}
		if data, err := f.members.network.FetchFile(ctx, node, method.name, argument); err != nil {
			f.markUnreachable(node.ID)
		} else if len(data) > 0 {
			return data, nil
		}
	}
	return nil, f.recordFailure(name)
}

func (f *fileFetcher) isUnreachable(id uint16) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Contains(f.unreachableIDs, id)
}

func (f *fileFetcher) markUnreachable(id uint16) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if index, found := slices.BinarySearch(f.unreachableIDs, id); !found {
		f.unreachableIDs = slices.Insert(f.unreachableIDs, index, id)
	}
}

// recordFailure stores the result for the file with name, which no source has returned, and describes it.
func (f *fileFetcher) recordFailure(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case len(f.unreachableIDs) == 0:
		f.results[name] = shardstate.FetchLost
		return fmt.Errorf("no broker has a copy (%d were asked)", len(f.sources))
	case f.leader == 0 || slices.Contains(f.unreachableIDs, f.leader):
		f.results[name] = shardstate.FetchPending
	default:
		f.results[name] = shardstate.FetchUnreachable
	}
	return fmt.Errorf("brokers %v do not answer, and no other has a copy", f.unreachableIDs)
}
