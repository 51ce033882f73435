package hub

import (
	"math/rand/v2"

	"github.com/novellastream/chunkpay/protocol"
)

const (
	// maxSentAddresses limits the addresses in the reply to GetDirectory.
	maxSentAddresses = 4
	// maxLoginOccupancy leaves the last connections for fetches of the directory.
	maxLoginOccupancy = 0.98
)

// handleGetDirectory names other addresses of the cluster, if it has several. A viewer may know only
// this gateway, and could not fetch the directory from it once it has failed. The addresses
// are spread evenly over the list, in which neighbours often share a host.
func (a *authenticator) handleGetDirectory(v *viewer, message protocol.RawMessage) *protocol.Error {
	if refusal := message.Decode(new(protocol.GetDirectory)); refusal != nil {
		return refusal
	}
	reply := protocol.Directory{Version: protocol.Version}
	if addresses := a.hub.metadata.Directory.Gateways; len(addresses) > 1 {
		count, offset := min(len(addresses), maxSentAddresses), rand.N(len(addresses))
		for index := range count {
			reply.Gateways = append(reply.Gateways, addresses[(offset+index*len(addresses)/count)%len(addresses)])
		}
	}
	a.hub.outbox.sendMessage(v, message.RequestID(), &reply)
	return nil
}

// checkOccupancy sends new viewers to the cluster's other addresses, if it has any, while
// this gateway can still tell them which those are.
func (a *authenticator) checkOccupancy() *protocol.Error {
	if len(a.hub.metadata.Directory.Gateways) > 1 && a.hub.getOccupancy() > maxLoginOccupancy {
		return protocol.NewError(protocol.CodeGatewayFull)
	}
	return nil
}
