package protocol

import "github.com/novellastream/chunkpay/internal/base/codec"

// Limits on the ICE servers of a Welcome.
const (
	MaxICEServers = 4
	// MaxICEServerURLs applies to each server.
	MaxICEServerURLs = 4
	// MaxICETextLength applies to a URL, a user name and a credential.
	MaxICETextLength = 300
)

// ICEServer is a STUN or TURN server.
type ICEServer struct {
	// URLs are of the form "stun:host:port" or "turn:host:port?transport=udp".
	URLs []string
	// Username and Credential authenticate to a TURN server.
	Username, Credential string
}

// Transcode implements the binary encoding.
func (s *ICEServer) Transcode(c *codec.Codec) {
	for index := range codec.List(c, "ICE server URLs", &s.URLs, MaxICEServerURLs) {
		c.String("ICE server URL", &s.URLs[index], MaxICETextLength)
	}
	c.String("TURN user name", &s.Username, MaxICETextLength)
	c.String("TURN credential", &s.Credential, MaxICETextLength)
}
