package tlsrecord

import (
	"crypto/tls"
	"net"
)

// AcceptOptional is Accept for a socket from a proxy, which may have terminated
// TLS. Unless the input begins with a handshake, the Conn and its Session pass data
// through unchanged.
func AcceptOptional(socket net.Conn, config *tls.Config) (*Conn, error) {
	c := &Conn{Conn: socket}
	if err := c.receiveInput(); err != nil {
		return nil, err
	}
	if c.session.plaintext = contentType(c.input[0]) != typeHandshake; c.session.plaintext {
		return c, nil
	}
	return c.performHandshake(config)
}

// IsPlaintext reports whether a proxy has terminated the connection's TLS.
func (c *Conn) IsPlaintext() bool { return c.session.plaintext }
