package client

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// proofDelay is how long the protocol.Proof waits for another frame, which is usually that of the first offers.
// The viewer is in no swarm meanwhile.
const proofDelay = 500 * time.Millisecond

// UpgradeConn is a Conn that can carry a sealed login. With any other Conn, the client ignores Config.GatewayKey.
type UpgradeConn interface {
	Conn
	// Upgrade performs the WebSocket handshake, and returns the subprotocol that the server has selected.
	// It precedes every ReadFrame and WriteFrame.
	Upgrade(subprotocols []string) (selected string, err error)
}

// replyOpener decrypts the gateway's Sealed messages, which must be passed in order.
type replyOpener interface {
	OpenReply(sealed *protocol.Sealed) (frame []byte, proof protocol.Proof, err error)
}

// sealingConn moves the login and the Join of the first frame into the upgrade request. It hides from
// its caller whether the gateway has accepted them there.
type sealingConn struct {
	UpgradeConn
	// env is used without its mutex, so only for what is constant.
	env *environment
	// Only the first WriteFrame sets hasWritten, opener and firstReply. It returns before the first ReadFrame.
	hasWritten bool
	opener     replyOpener
	firstReply []byte
	// proof is the encoded protocol.Proof, until a frame has taken it.
	proof []byte
	// isUnconfirmed is set from the sealed upgrade request until a frame arrives that is not sealed.
	isUnconfirmed atomic.Bool
}

// wrapConn returns conn as a sealingConn, if the client can seal its login there.
func (n *connection) wrapConn(conn Conn) Conn {
	upgradeConn, canUpgrade := conn.(UpgradeConn)
	if !canUpgrade || len(n.env.config.GatewayKey) == 0 || n.hasSealFailed {
		return conn
	}
	return &sealingConn{UpgradeConn: upgradeConn, env: n.env}
}

// findProofDeadline returns when the Proof of l forces a frame, or zero. No frame may be being written.
func (l *link) findProofDeadline() time.Time {
	if conn, isSealing := l.conn.(*sealingConn); isSealing && conn.proof != nil {
		return l.receivedAt.Add(proofDelay)
	}
	return time.Time{}
}

// endSealedLogin follows the end of link.
func (n *connection) endSealedLogin(link *link, now time.Time) {
	if conn, isSealing := link.conn.(*sealingConn); !isSealing || !conn.isUnconfirmed.Load() {
		return
	}
	// A proxy may refuse or remove the header, and would do so again.
	n.hasSealFailed = n.hasSealFailed || !link.loggedIn
	n.host.handleUnprovenLoss(now)
}

// handleUnprovenLoss gives up the chains of the Join, which the gateway releases unless it has received the Proof.
func (c *Client) handleUnprovenLoss(now time.Time) {
	c.opener.join.abandonAt = now
	c.opener.releaseUnadopted(now)
}

func (c *sealingConn) WriteFrame(frame []byte) error {
	if !c.hasWritten {
		c.hasWritten = true
		return c.writeFirstFrame(frame)
	}
	proof := c.proof
	c.proof = nil
	switch {
	case proof == nil:
	case len(proof)+len(frame) <= protocol.MaxFrameSize:
		frame = append(proof, frame...)
	default:
		if err := c.UpgradeConn.WriteFrame(proof); err != nil {
			return err
		}
	}
	return c.UpgradeConn.WriteFrame(frame)
}

// writeFirstFrame also waits for the reply to a sealed login, since every later frame needs its Proof.
func (c *sealingConn) writeFirstFrame(frame []byte) error {
	divided := protocol.DivideFirstFrame(frame)
	if divided == nil {
		return c.UpgradeConn.WriteFrame(frame)
	}
	sealedLogin, opener, err := sealLogin(c.env.lifetime, &c.env.config, divided.Sealable)
	if err != nil {
		c.env.config.Logger.Warn("the login cannot be sealed", "error", err)
		return c.UpgradeConn.WriteFrame(frame)
	}
	c.isUnconfirmed.Store(true)
	selected, err := c.Upgrade(protocol.EncodeSealedLogin(sealedLogin))
	if err != nil {
		return err
	}
	if selected != protocol.SealedSubprotocol {
		return c.UpgradeConn.WriteFrame(frame)
	}
	c.opener = opener
	if err := c.readFirstReply(); err != nil || len(divided.Remainder) == 0 {
		return err
	}
	return c.WriteFrame(divided.Remainder)
}

func (c *sealingConn) readFirstReply() error {
	frame, err := c.UpgradeConn.ReadFrame()
	if err != nil {
		return err
	}
	sealed := decodeSealedFrame(frame)
	if sealed == nil {
		return errors.New("the reply to the sealed login is not sealed")
	}
	var proof protocol.Proof
	if c.firstReply, proof, err = c.opener.OpenReply(sealed); err == nil {
		c.proof = protocol.AppendMessage(nil, 0, &proof)
	}
	return err
}

func (c *sealingConn) ReadFrame() ([]byte, error) {
	if frame := c.firstReply; frame != nil {
		c.firstReply = nil
		return frame, nil
	}
	frame, err := c.UpgradeConn.ReadFrame()
	if err != nil || !c.isUnconfirmed.Load() {
		return frame, err
	}
	sealed := decodeSealedFrame(frame)
	if sealed == nil {
		c.isUnconfirmed.Store(false)
		return frame, nil
	}
	if c.opener == nil {
		return nil, errors.New("the gateway has accepted the sealed login, but its subprotocol has not arrived")
	}
	frame, _, err = c.opener.OpenReply(sealed)
	return frame, err
}

// decodeSealedFrame returns nil unless frame is exactly one protocol.Sealed.
func decodeSealedFrame(frame []byte) *protocol.Sealed {
	sealed := new(protocol.Sealed)
	message, rest, refusal := protocol.SplitMessage(frame)
	if refusal != nil || len(rest) > 0 || message.Type() != protocol.TypeSealed || message.Decode(sealed) != nil {
		return nil
	}
	return sealed
}
