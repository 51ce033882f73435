package gatewaytest

import (
	"crypto/ed25519"
	"testing"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

var LedgerKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func NewMetadata(revision uint64, rolloutPercent uint8) *wire.Metadata {
	return &wire.Metadata{
		Revision: revision, RolloutPercent: rolloutPercent,
		Parameters: protocol.Parameters{
			ShardCount: 16, Price: 100, Fee: 10,
			PublicKeys: []protocol.PublicKey{{ID: 1, Key: LedgerKey.Public().(ed25519.PublicKey)}},
		},
		Directory: protocol.Directory{Version: protocol.Version, Gateways: []string{"gateway.example:443"}},
	}
}

func SplitFrame(t testing.TB, frame []byte) (messages []protocol.RawMessage) {
	for len(frame) > 0 {
		message, rest, refusal := protocol.SplitMessage(frame)
		if refusal != nil {
			t.Errorf("gateway sent an invalid frame: %v", refusal)
			break
		}
		messages, frame = append(messages, message), rest
	}
	return messages
}

// BuildFrame numbers the requests from 1.
func BuildFrame(messages ...protocol.Message) (frame []byte) {
	for index, message := range messages {
		frame = protocol.AppendMessage(frame, uint32(index+1), message)
	}
	return frame
}

func NewHello(token string) *protocol.Hello {
	return &protocol.Hello{Version: protocol.Version, LoginToken: token}
}

func NewAnnounce(title string) *protocol.Announce {
	return &protocol.Announce{Title: title, ChunksPerMinute: 240, HeldAhead: 10, SpareKbps: 5000, Transports: 1}
}

// NewRelease returns the signal with which payer returns a commitment to payee at peer.
func NewRelease(peer protocol.PeerID, payer, payee payword.AccountID) *protocol.Signal {
	commitment := payword.Commitment{Terms: payword.Terms{Payer: payer, Payee: payword.Handle{Account: payee}}}
	return &protocol.Signal{Peer: peer, Kind: protocol.SignalRelease, Payload: codec.Append(nil, &commitment)}
}

func EncodeClientFrame(operation ws.OpCode, final bool, payload []byte) []byte {
	return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(operation, final, payload)))
}
