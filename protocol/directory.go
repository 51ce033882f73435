package protocol

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// Paths that every gateway serves.
const (
	// ConnectPath is the path of the viewer WebSocket.
	ConnectPath = "/v1/connect"
	// DirectoryPath serves the Directory as JSON.
	DirectoryPath = "/v1/directory"
	// BinaryDirectoryPath serves the Directory in the encoding of its Transcode method,
	// for clients that link no JSON decoder.
	BinaryDirectoryPath = DirectoryPath + "?format=binary"
)

// Limits on the fields of a Directory.
const (
	MaxDirectoryGateways = 4096
	MaxAddressLength     = 262
)

// Directory lists the public addresses of the gateways. It is public and the same for all viewers,
// so a CDN can cache it.
type Directory struct {
	// Version is the version of the viewer protocol.
	Version uint16 `json:"version"`
	// Gateways holds host:port addresses, each of which serves every viewer and title.
	Gateways []string `json:"gateways"`
}

// Types of the messages that name other gateways.
const (
	TypeGetDirectory Type = iota + 30
	TypeDirectory
)

// GetDirectory asks for up to four addresses of the cluster. The reply is a Directory, which
// is empty if the cluster has only one.
type GetDirectory struct{}

// Type implements Message.
func (*GetDirectory) Type() Type { return TypeGetDirectory }

// Transcode implements Message.
func (*GetDirectory) Transcode(*codec.Codec) {}

// Type implements Message.
func (*Directory) Type() Type { return TypeDirectory }

// Transcode implements the binary encoding.
func (d *Directory) Transcode(c *codec.Codec) {
	c.Uint16(&d.Version)
	if d.Version != Version {
		c.Fail(fmt.Errorf("%w: directory has version %d, expected %d", codec.ErrInvalid, d.Version, Version))
	}
	for index := range codec.List(c, "gateways", &d.Gateways, MaxDirectoryGateways) {
		c.String("gateway address", &d.Gateways[index], MaxAddressLength)
	}
	c.Uint8(new(uint8)) // reserved, and always 0
}
