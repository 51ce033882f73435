// Package authoritytest creates cluster directories for tests that start no process.
package authoritytest

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
)

// CreateCluster returns a cluster with one broker and one gateway.
func CreateCluster(t *testing.T) *config.Cluster {
	t.Helper()
	cluster := config.NewCluster()
	cluster.ReplicaCount = 1
	cluster.Origin.Address = "127.0.0.1:1"
	cluster.Brokers = []config.Node{{ID: 1, Address: "127.0.0.1:2", AdminAddress: "127.0.0.1:3"}}
	cluster.Gateways = []config.Node{{ID: 1, Address: "127.0.0.1:4", AdminAddress: "127.0.0.1:5"}}
	if err := authority.CreateCluster(cluster, t.TempDir()); err != nil {
		t.Fatal(err)
	}
	return cluster
}
