package adminclient

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/protocol"
)

// viewTimeout lets a broker pass a few paused others.
const viewTimeout = 6 * time.Second

// StatusView is one broker's answer to a request for the status.
type StatusView struct {
	AdminAddress string
	// Status is nil if Failure is set.
	Status  *admin.Status
	Failure *protocol.Error
	// isAnswered is true if Status or Failure is from the broker.
	isAnswered bool
}

// countReached returns the number of shards with a leader and of reachable brokers in v. Without a
// status, shardCount is negative, and lower if the broker has not even sent a refusal.
func (v StatusView) countReached() (shardCount, brokerCount int) {
	if !v.isAnswered {
		return -2, 0
	} else if v.Status == nil {
		return -1, 0
	}
	for _, shard := range v.Status.Shards {
		if shard.Leader != 0 {
			shardCount++
		}
	}
	for _, broker := range v.Status.Brokers {
		if broker.Reachable {
			brokerCount++
		}
	}
	return shardCount, brokerCount
}

// ListStatusViews asks every broker once, concurrently. A broker that is cut off describes the
// others as stopped, so the views are ordered with the one that reaches the most first.
func (c *Client) ListStatusViews(ctx context.Context) []StatusView {
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	views := make([]StatusView, len(c.addresses))
	var requests sync.WaitGroup
	for index, address := range c.addresses {
		requests.Go(func() {
			view := StatusView{AdminAddress: address, Status: new(admin.Status)}
			if view.isAnswered, view.Failure = c.send(ctx, http.MethodGet, "https://"+address+admin.PathStatus, "", nil, view.Status); view.Failure != nil {
				view.Status = nil
			}
			views[index] = view
		})
	}
	requests.Wait()
	slices.SortStableFunc(views, func(a, b StatusView) int {
		firstShardCount, firstBrokerCount := a.countReached()
		secondShardCount, secondBrokerCount := b.countReached()
		return cmp.Or(secondShardCount-firstShardCount, secondBrokerCount-firstBrokerCount)
	})
	return views
}

// GetBestStatus is GetStatus for a caller that acts on the result. Unless the first broker that answers
// reaches a leader of every shard, it returns the best view of all, and later calls go to that broker.
func (c *Client) GetBestStatus(ctx context.Context) (*admin.Status, error) {
	status, err := c.GetStatus(ctx)
	if err != nil || status.Serving {
		return status, err
	}
	if best := c.ListStatusViews(ctx)[0]; best.Status != nil {
		c.preferred.Store(int64(slices.Index(c.addresses, best.AdminAddress)))
		return best.Status, nil
	}
	return status, nil
}

// PreferServingBroker asks every broker for the settings concurrently, and sends later calls to the first that has them. A caller
// with a short deadline needs it, because a broker that is cut off takes seconds to refuse. If none answers, nothing changes.
func (c *Client) PreferServingBroker(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var requests sync.WaitGroup
	for index, address := range c.addresses {
		requests.Go(func() {
			if _, failure := c.send(ctx, http.MethodGet, "https://"+address+admin.PathSettings, "", nil, new(admin.Settings)); failure == nil {
				c.preferred.Store(int64(index))
				cancel()
			}
		})
	}
	requests.Wait()
}
