package harness

import (
	"fmt"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/protocol"
)

func (g *generator) getSwarmName(title int32) string {
	return fmt.Sprintf("title-%d-%d-%s", title, g.job.PartIndex, g.job.RunID)
}

// buildDirectory lists the cluster's pool and gateways.
func (g *generator) buildDirectory() client.DirectorySource {
	return client.StaticDirectory(&protocol.Directory{Version: protocol.Version, Gateways: g.Cluster.ListPublicAddresses()})
}
