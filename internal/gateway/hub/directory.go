package hub

import (
	"math/rand/v2"

	"github.com/novellastream/chunkpay/protocol"
)

const (
	// maxSentAddresses limits the addresses that follow a Welcome.
	maxSentAddresses = 4
	// maxLoginOccupancy leaves the last connections for fetches of the directory.
	maxLoginOccupancy = 0.98
)

// sendDirectory names other addresses of the cluster, if it has several. A viewer may know only
// this gateway, and could not fetch the directory from it once it has failed. The addresses
// are spread evenly over the list, in which neighbours often share a host.
func (a *authenticator) sendDirectory(v *viewer) {
	addresses := a.hub.metadata.Directory.Gateways
	if len(addresses) < 2 {
		return
	}
	sample, offset := make([]string, min(len(addresses), maxSentAddresses)), rand.N(len(addresses))
	for index := range sample {
		sample[index] = addresses[(offset+index*len(addresses)/len(sample))%len(addresses)]
	}
	a.hub.outbox.sendMessage(v, 0, &protocol.Directory{Version: protocol.Version, Gateways: sample})
}

// checkOccupancy sends new viewers to the cluster's other addresses, if it has any, while
// this gateway can still tell them which those are.
func (a *authenticator) checkOccupancy() *protocol.Error {
	if len(a.hub.metadata.Directory.Gateways) > 1 && a.hub.getOccupancy() > maxLoginOccupancy {
		return protocol.NewError(protocol.CodeGatewayFull)
	}
	return nil
}
