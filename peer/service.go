package peer

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// ServiceUser is a Transport that uses the ICE servers that the gateways name.
type ServiceUser interface {
	Transport
	// UseService follows each Welcome, and must not block. connectedAt is the time of the first Welcome
	// on the current gateway connection. If it has advanced, the device may be on another network.
	UseService(iceServers []protocol.ICEServer, connectedAt time.Time)
}

func (c *Connection) handleDisconnectionLocked(error) { c.connectedAt = time.Time{} }

// configureTransportsLocked passes the last Welcome to the transports of the current Peer.
func (c *Connection) configureTransportsLocked() {
	for _, transport := range c.peer.transports {
		if user, isUser := transport.(ServiceUser); isUser {
			user.UseService(c.welcome.ICEServers, c.connectedAt)
		}
	}
}
