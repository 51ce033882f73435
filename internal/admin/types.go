// Package admin defines the HTTPS and JSON API for billing, support and operators.
// Package adminserver serves it, and package adminclient calls it.
//
// Accounts are named by their login subject, and amounts are in micro-credits.
// Every write is idempotent, so a request whose outcome is unknown can be repeated.
package admin

import (
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
	"github.com/novellastream/chunkpay/payword"
)

// Limits of the API.
const (
	// MaxItemsPerRequest is the limit on the list in one request.
	MaxItemsPerRequest = 10_000
	// MaxReferenceLength is the limit on a billing reference, in bytes.
	MaxReferenceLength = op.MaxReferenceLength
	MaxBodySize        = 16 << 20
)

// Paths of the API.
const (
	PathStatus   = "/v1/status"
	PathAudit    = "/v1/audit"
	PathSettings = "/v1/settings"
	PathBalances = "/v1/balances"
	PathAccounts = "/v1/accounts/"
	PathBrokers  = "/v1/brokers/"
)

// Account is the result of a linearizable read of one account.
type Account struct {
	Account string            `json:"account"`
	ID      payword.AccountID `json:"id"`
	Shard   uint16            `json:"shard"`
	op.AccountState
}

// Status describes the cluster as one broker sees it.
type Status struct {
	// Serving reports whether every shard is serving.
	Serving bool           `json:"serving"`
	Brokers []BrokerStatus `json:"brokers"`
	Shards  []ShardStatus  `json:"shards"`
	// LeaderZones is that of the Settings.
	LeaderZones []string `json:"leader_zones,omitempty"`
	// Gateways lists the hosts that have registered with any broker.
	Gateways []registry.Host `json:"gateways,omitempty"`
}

// BrokerStatus describes one broker.
type BrokerStatus struct {
	ID      uint16 `json:"id"`
	Address string `json:"address"`
	Member
	Reachable bool `json:"reachable"`
	// Error says why the broker is not reachable.
	Error        string `json:"error,omitempty"`
	LeaderCount  int    `json:"leader_count"`
	ReplicaCount int    `json:"replica_count"`
	// KeyIDs lists the ledger keys that are installed on the broker.
	KeyIDs []uint16 `json:"key_ids"`
	// ErasurePending reports that the broker has not confirmed that its files reflect every erasure.
	ErasurePending bool `json:"erasure_pending,omitempty"`
	// ClockUnconfirmed reports that the broker has no agreed time, and so refuses deposits and purchases.
	ClockUnconfirmed bool `json:"clock_unconfirmed,omitempty"`
}

// Member holds the settings that decide which replicas a broker hosts.
type Member struct {
	Zone string `json:"zone,omitempty"`
	// Spare brokers host replicas only while too few others are available.
	Spare bool `json:"spare,omitempty"`
	// Draining brokers give up all their replicas.
	Draining bool `json:"draining,omitempty"`
}

// BrokerChange adds a broker or changes its Member settings.
type BrokerChange struct {
	// Address is required for a broker that the cluster does not know.
	Address string `json:"address,omitempty"`
	// RemovedIDs lists the brokers that a release before 0.5.0 has removed, of which the ledger has no record. It is nil if they are
	// unknown. A cluster that such a release has changed adds no broker until it has received the list, and ignores it afterwards.
	RemovedIDs []uint16 `json:"removed_ids,omitzero"`
	Member
}

// ShardStatus describes one shard.
type ShardStatus struct {
	Shard uint16 `json:"shard"`
	// Serving reports whether the shard has a leader, and that leader completes writes.
	Serving bool `json:"serving"`
	// Leader is the ID of the broker that leads the shard, or 0.
	Leader uint16 `json:"leader"`
	// WaitReason says why the shard is not serving.
	WaitReason string          `json:"wait_reason,omitempty"`
	Replicas   []ReplicaStatus `json:"replicas"`
	// The remaining fields come from the leader.
	// AtMinimumQuorum reports that one more reboot or failure would stop the shard.
	AtMinimumQuorum bool `json:"at_minimum_quorum,omitempty"`
	// CriticalZone names a zone whose loss would stop the shard.
	CriticalZone   string `json:"critical_zone,omitempty"`
	LedgerVersion  uint16 `json:"ledger_version"`
	Generation     uint16 `json:"generation"`
	Period         uint32 `json:"period"`
	AccountCount   int    `json:"account_count"`
	OpenChainCount int    `json:"open_chain_count"`
	// OutboxLength counts the settlement items that are not yet acknowledged.
	OutboxLength int       `json:"outbox_length"`
	LostFiles    LostFiles `json:"lost_files,omitzero"`
}

// LostFiles counts the files of a shard of which no broker has an intact copy.
type LostFiles struct {
	HistoryCount   int `json:"history_count"`
	ReferenceCount int `json:"reference_count"`
}

// ReplicaStatus describes one replica of a shard.
type ReplicaStatus struct {
	Broker uint16 `json:"broker"`
	// Role is leader, follower, candidate, learner, recovering, damaged, absent or unreachable.
	Role         string `json:"role"`
	WaitReason   string `json:"wait_reason,omitempty"`
	Term         uint64 `json:"term"`
	LastIndex    uint64 `json:"last_index"`
	AppliedIndex uint64 `json:"applied_index"`
}

// Audit is the result of the online audit.
type Audit struct {
	// Replicas with different state hashes are among the violations.
	ledger.AuditResult
	// ComparedReplicaCount counts the replicas, of all shards, whose state
	// hashes were compared. Unreachable and lagging replicas are left out.
	ComparedReplicaCount int `json:"compared_replica_count"`
}
