package registry

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
)

const (
	// noticeInterval is the longest delay between a change and its Notice.
	noticeInterval = 500 * time.Millisecond
	maxPeerCount   = 64
)

// OrderPath is where the public and the admin address of a gateway take a POST of an
// OrderRequest, and answer with an OrderReceipt.
const OrderPath = "/v1/rollout-order"

// OrderRequest carries the token of an auth.RolloutOrder.
type OrderRequest struct {
	Order string `json:"order"`
}

// OrderReceipt confirms that a host has stored an order, or knows something later.
type OrderReceipt struct {
	// LatestMillis is the time of the host's latest order or rollout setting.
	LatestMillis int64  `json:"latest_ms"`
	Peers        []Peer `json:"peers"`
}

// Peer is a host of the pool, as the others know it.
type Peer struct {
	Address         string `json:"address"`
	AdminAddress    string `json:"admin_address"`
	StartedAtMillis int64  `json:"started_at_ms"`
}

// RolloutSetting identifies the last setting of the rollout in the ledger.
type RolloutSetting struct {
	// SetAtMillis lifts the orders up to that time, for metadata of at least MetadataRevision.
	SetAtMillis      int64  `json:"set_at_ms"`
	MetadataRevision uint64 `json:"metadata_revision"`
}

// Notice is what a host must know for the time when it reaches no broker.
type Notice struct {
	Peers []Peer `json:"peers"`
	// AdminKeySet is the JWKS document that verifies orders.
	AdminKeySet []byte `json:"admin_key_set"`
	// Order is the token of the latest auth.RolloutOrder that the broker has heard of.
	Order   string         `json:"order,omitempty"`
	Rollout RolloutSetting `json:"rollout"`
}

// ListPeers returns the hosts of the pool that have started most recently.
func (t *Table) ListPeers() (peers []Peer) {
	for _, host := range t.ListHosts() {
		if host.IsInPool() && host.Address != "" {
			peers = append(peers, Peer{host.Address, host.AdminAddress, host.StartedAtMillis})
		}
	}
	slices.SortFunc(peers, func(a, b Peer) int {
		return cmp.Or(cmp.Compare(b.StartedAtMillis, a.StartedAtMillis), cmp.Compare(a.AdminAddress, b.AdminAddress))
	})
	return peers[:min(len(peers), maxPeerCount)]
}

// sendNotices writes each new result of buildNotice, until ctx ends or a write fails.
func sendNotices(ctx context.Context, connection net.Conn, buildNotice func() Notice) {
	var sent []byte
	for ; ctx.Err() == nil; _ = sleep.Until(ctx, time.Now().Truncate(noticeInterval).Add(noticeInterval)) {
		line, _ := json.Marshal(buildNotice()) // No field can fail to encode.
		if bytes.Equal(line, sent) {
			continue
		}
		if _, err := connection.Write(append(line, '\n')); err != nil {
			return
		}
		sent = line
	}
}
