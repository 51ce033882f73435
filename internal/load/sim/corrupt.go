package sim

import (
	"context"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

// corruptingTransport makes a peer a corrupt_chunk cheater: it inverts one byte
// of every chunk that the peer uploads.
type corruptingTransport struct {
	peer.ReachabilityReporter
	recorder *measure.Recorder
}

func (t corruptingTransport) Answer(ctx context.Context, offer []byte) ([]byte, func() (peer.Conn, error), error) {
	answer, accept, err := t.ReachabilityReporter.Answer(ctx, offer)
	return answer, func() (peer.Conn, error) {
		conn, err := accept()
		return corruptingConn{conn, t.recorder}, err
	}, err
}

type corruptingConn struct {
	peer.Conn
	recorder *measure.Recorder
}

// Write relies on the peer writing each piece by itself, with its header.
func (c corruptingConn) Write(data []byte) (int, error) {
	var piece peerwire.Piece
	if message, body, err := protocol.SplitMessage(data); err == nil && message.Decode(&piece) == nil && piece.Offset == 0 {
		body[0] ^= 0xff
		c.recorder.AddCheaterResult(workload.CorruptChunk, measure.CheaterResult{AttemptCount: 1})
	}
	return c.Conn.Write(data)
}
