package config

import (
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/base/localpath"
)

const maxBatchWindow = 100 * time.Millisecond

// BrokerSettings is the [broker] table, which applies to every broker.
type BrokerSettings struct {
	// BatchWindow is the interval between two rounds of log entries under load.
	// A longer one saves CPU time and adds latency.
	BatchWindow time.Duration `toml:"batch_window"`
	// AccountRequestRate limits the requests a second of one account, after a
	// burst of four seconds' worth. Every 256 hashes count as a further request.
	// 1/250 of it limits the account's chains, and its writes that credit nothing.
	AccountRequestRate int `toml:"account_request_rate"`
	// AccountFailureRate limits the failed verifications a second of one
	// account, after a burst of a minute's worth.
	AccountFailureRate int `toml:"account_failure_rate"`
	// RuntimeDirectory is on a tmpfs, and lets a restarted process prove that its
	// disk is current. The default is /dev/shm on Linux; "none" disables it.
	RuntimeDirectory string `toml:"runtime_directory,omitempty"`
	// RebuildDelay is how long a broker must be silent before its replicas are
	// rebuilt on another.
	RebuildDelay time.Duration `toml:"rebuild_delay"`
	// FeedRetentionMiB is the disk space for recent log entries, from which
	// `chunkpay backup` continues an archive.
	FeedRetentionMiB int `toml:"feed_retention_mib"`
	// Founders records the brokers with which the cluster was created. It must
	// not change when brokers are added or removed; only a restore replaces it.
	Founders []Founder `toml:"founders"`
}

// Founder is one of the brokers with which a cluster was created.
type Founder struct {
	ID   uint16 `toml:"id"`
	Zone string `toml:"zone,omitempty"`
	// Spare brokers host replicas only while too few others are available.
	Spare bool `toml:"spare,omitempty"`
}

// RecordFounders makes the listed brokers the founders, unless founders are set.
func (c *Cluster) RecordFounders() {
	if len(c.Broker.Founders) == 0 {
		for _, node := range c.Brokers {
			c.Broker.Founders = append(c.Broker.Founders, Founder{ID: node.ID, Zone: node.Zone})
		}
	}
}

func newBrokerSettings() BrokerSettings {
	return BrokerSettings{BatchWindow: 40 * time.Millisecond, AccountRequestRate: 500, AccountFailureRate: 4, RebuildDelay: time.Minute, FeedRetentionMiB: 2048}
}

func (s *BrokerSettings) validate() error {
	switch {
	case s.BatchWindow < 0 || s.BatchWindow > maxBatchWindow:
		return fmt.Errorf("broker.batch_window is %v, expected 0s to %v", s.BatchWindow, maxBatchWindow)
	case s.FeedRetentionMiB < 1:
		return fmt.Errorf("broker.feed_retention_mib is %d, expected at least 1", s.FeedRetentionMiB)
	case s.RebuildDelay < time.Second:
		return fmt.Errorf(`broker.rebuild_delay is %v, expected at least "1s"`, s.RebuildDelay)
	case s.AccountRequestRate < 1 || s.AccountFailureRate < 1:
		return fmt.Errorf("broker.account_request_rate (%d) and account_failure_rate (%d) must each be at least 1",
			s.AccountRequestRate, s.AccountFailureRate)
	}
	if err := localpath.Check(s.RuntimeDirectory); err != nil {
		return fmt.Errorf("broker.runtime_directory: %w", err)
	}
	return nil
}
