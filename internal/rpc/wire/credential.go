package wire

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// The flags with which a broker states what its connection carries. Those of a gateway have no effect.
const (
	// HelloPrivileged is for settlement and admin operations, and for no data of a viewer or a gateway.
	HelloPrivileged = 1 << 7
	// HelloReports is for viewers' delivery reports, and for nothing else.
	HelloReports = 1 << 6
)

// TypeCredential is the type of Credential.
const TypeCredential protocol.Type = 80

// Credential is the first request of a batch of admin operations, and applies to that batch
// only. The receiver verifies it. Its reply is an Error without meaning, as from a broker
// that does not know the type.
type Credential struct{ AdminToken string }

// Type implements protocol.Message.
func (*Credential) Type() protocol.Type { return TypeCredential }

// Transcode implements protocol.Message.
func (m *Credential) Transcode(c *codec.Codec) {
	c.String("admin token", &m.AdminToken, protocol.MaxLoginTokenSize)
}
