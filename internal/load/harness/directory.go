package harness

import (
	"fmt"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// gatewayCapacity is the number of viewers that a gateway holds within maxFilesPerProcess.
	gatewayCapacity = 19_000
	// minSwarmSize is the audience below which a title is never spread over gateways.
	minSwarmSize = 200
)

func (g *generator) getSwarmName(title int32) string {
	return fmt.Sprintf("title-%d-%d-%s", title, g.job.PartIndex, g.job.RunID)
}

// buildDirectory lists the cluster's gateways, and widens the large titles as an
// operator would before a finale. peakCount is the audience of all generators.
//
// If no gateway holds more than size viewers of one title, the variance of a
// gateway's load is at most size times its mean. The size is chosen to put the
// capacity three standard deviations above that mean.
func (g *generator) buildDirectory(peakCount int) client.DirectorySource {
	directory := &protocol.Directory{Version: protocol.Version}
	for _, gateway := range g.Cluster.Gateways {
		directory.Gateways = append(directory.Gateways, gateway.Address)
	}
	meanLoad := peakCount/len(directory.Gateways) + 1
	headroom := max(gatewayCapacity-meanLoad, 0)
	size := max(headroom*headroom/(9*meanLoad), minSwarmSize)

	for title, audience := range g.Part.CountAudiences() {
		if width := min((audience+size-1)/size, len(directory.Gateways)); width > 1 {
			directory.Widths = append(directory.Widths, protocol.TitleWidth{Title: g.getSwarmName(title), Width: uint16(width)})
		}
	}
	return client.StaticDirectory(directory)
}
