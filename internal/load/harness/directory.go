package harness

import (
	"fmt"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/protocol"
)

func (g *generator) getSwarmName(title int32) string {
	return fmt.Sprintf("title-%d-%d-%s", title, g.job.PartIndex, g.job.RunID)
}

// buildDirectory lists the cluster's gateways.
func (g *generator) buildDirectory() client.DirectorySource {
	directory := &protocol.Directory{Version: protocol.Version}
	for _, gateway := range g.Cluster.Gateways {
		directory.Gateways = append(directory.Gateways, gateway.Address)
	}
	return client.StaticDirectory(directory)
}
