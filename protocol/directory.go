package protocol

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/codec"
)

// Paths that every gateway serves.
const (
	// ConnectPath is the path of the viewer WebSocket.
	ConnectPath = "/v1/connect"
	// DirectoryPath serves the Directory as JSON.
	DirectoryPath = "/v1/directory"
	// BinaryDirectoryPath serves the Directory in the encoding of its Code method,
	// for clients that link no JSON decoder.
	BinaryDirectoryPath = DirectoryPath + "?format=binary"
)

// Limits on the fields of a Directory.
const (
	MaxDirectoryGateways = 4096
	MaxDirectoryTitles   = 4096
	MaxAddressLength     = 262
)

// Directory maps titles to gateways. It is public and the same for all viewers,
// so a CDN can cache it.
type Directory struct {
	// Version is the version of the viewer protocol.
	Version uint16 `json:"version"`
	// Gateways holds the host:port of every gateway.
	Gateways []string `json:"gateways"`
	// Widths lists the titles whose audience is spread over more than one gateway.
	Widths []TitleWidth `json:"widths"`
}

// TitleWidth is the number of gateways that share the audience of Title.
type TitleWidth struct {
	Title string `json:"title"`
	Width uint16 `json:"width"`
}

// Code implements the binary encoding.
func (d *Directory) Code(c *codec.Codec) {
	c.Uint16(&d.Version)
	if d.Version != Version {
		c.Fail(fmt.Errorf("%w: directory has version %d, expected %d", codec.ErrInvalid, d.Version, Version))
	}
	for index := range codec.List(c, "gateways", &d.Gateways, MaxDirectoryGateways) {
		c.String("gateway address", &d.Gateways[index], MaxAddressLength)
	}
	for index := range codec.List(c, "widths", &d.Widths, MaxDirectoryTitles) {
		c.String("title", &d.Widths[index].Title, MaxTitleLength)
		c.Uint16(&d.Widths[index].Width)
	}
}
