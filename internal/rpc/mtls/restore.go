package mtls

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
)

// After a restore, every ALPN name ends in restoreSeparator and the config.Restore of the client.
// A broker of a release that knows no restores therefore fails the handshake.
const restoreSeparator = "/"

// dialLoadTimeout is the time by which a blocked configuration file delays a dial.
const dialLoadTimeout = 100 * time.Millisecond

// OtherRestoreError reports a node whose configuration has another restore than the broker's.
type OtherRestoreError struct {
	Peer                    config.Identity
	PeerRestore, OwnRestore config.Restore
}

func (e *OtherRestoreError) Error() string {
	return fmt.Sprintf("%v belongs to restore %v, and this broker to restore %v; send both their bundles", e.Peer, e.PeerRestore, e.OwnRestore)
}

// followRestore returns the function that gives the restore of a node. That of a broker belongs to its
// open disk. A gateway keeps running through a restore, and follows its configuration file. It reads that
// again in getForDial, because a connection that is dialed with an outdated restore fails with its requests a second later.
func followRestore(cluster *config.Cluster, identity config.Identity) (get, getForDial func() config.Restore) {
	if identity.Role == config.RoleGateway {
		current, err := cluster.Follow()
		if err == nil {
			return func() config.Restore { return current.Peek().Restore }, func() config.Restore { return current.PeekAfterLoad(dialLoadTimeout).Restore }
		}
	}
	restore := cluster.Restore
	get = func() config.Restore { return restore }
	return get, get
}

// restoreBoundConnection is a gateway's connection to a broker. It fails once the gateway's
// configuration names another restore than at the dial, because the broker may have missed that one.
type restoreBoundConnection struct {
	net.Conn
	restore    config.Restore
	getRestore func() config.Restore
}

func (c *restoreBoundConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if current := c.getRestore(); current != c.restore {
		return 0, fmt.Errorf("the connection belongs to restore %v, and %s now names restore %v", c.restore, config.FileName, current)
	}
	return size, err
}

func formatProtocol(protocol string, restore config.Restore) string {
	if restore == (config.Restore{}) {
		return protocol
	}
	return protocol + restoreSeparator + restore.String()
}

// GetProtocol returns the protocol of a connection from [Network.AcceptNode].
func GetProtocol(connection *tls.Conn) string {
	protocol, _, _ := strings.Cut(connection.ConnectionState().NegotiatedProtocol, restoreSeparator)
	return protocol
}

// addOfferedNames returns protocols with those offered names that add a restore to one of them.
func addOfferedNames(protocols, offered []string) []string {
	names := slices.Clone(protocols)
	for _, name := range offered {
		if protocol, _, hasRestore := strings.Cut(name, restoreSeparator); hasRestore && slices.Contains(protocols, protocol) {
			names = append(names, name)
		}
	}
	return names
}

// checkRestore refuses a broker of another restore, and a gateway of a later one, whose requests this broker must not serve.
// A gateway of an earlier restore is served, because gateways keep running through a restore.
func (n *Network) checkRestore(connection *tls.Conn, peer config.Identity) error {
	_, text, _ := strings.Cut(connection.ConnectionState().NegotiatedProtocol, restoreSeparator)
	peerRestore, err := config.ParseRestore(text)
	if err != nil {
		return err
	}
	ownRestore := n.getRestore()
	order := ownRestore.Compare(peerRestore)
	if order == config.SameRestore || order == config.EarlierRestore && peer.Role == config.RoleGateway {
		return nil
	}
	return &OtherRestoreError{peer, peerRestore, ownRestore}
}
