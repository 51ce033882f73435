package gatewaytest

import (
	"context"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// Client is a viewer that uses an independent WebSocket implementation.
type Client struct {
	t          *testing.T
	Connection *websocket.Conn
	received   []protocol.RawMessage
	Welcome    protocol.Welcome
}

func (f *Fixture) DialGateway(index int) (*Client, error) {
	ctx, cancel := context.WithTimeout(f.T.Context(), Timeout)
	defer cancel()
	//nolint:bodyclose // Dial closes the body.
	connection, _, err := websocket.Dial(ctx, "wss://"+f.Cluster.Gateways[index].Address+protocol.ConnectPath, &websocket.DialOptions{HTTPClient: f.Client})
	if err != nil {
		return nil, err
	}
	f.T.Cleanup(func() { _ = connection.CloseNow() })
	return &Client{t: f.T, Connection: connection}, nil
}

// JoinSwarm connects a viewer of the title "finale" to a gateway.
func (f *Fixture) JoinSwarm(index int, subject string) *Client {
	f.T.Helper()
	c := testutil.Must(f.DialGateway(index))
	c.Send(NewHello(f.IssueToken(subject, time.Hour)), NewAnnounce("finale"))
	c.Expect(&c.Welcome)
	return c
}

func (c *Client) Send(messages ...protocol.Message) {
	c.t.Helper()
	if err := c.Connection.Write(c.t.Context(), websocket.MessageBinary, BuildFrame(messages...)); err != nil {
		c.t.Fatal(err)
	}
}

func (c *Client) ReadMessage() (protocol.RawMessage, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	for len(c.received) == 0 {
		_, frame, err := c.Connection.Read(ctx)
		if err != nil {
			return nil, err
		}
		c.received = SplitFrame(c.t, frame)
	}
	message := c.received[0]
	c.received = c.received[1:]
	return message, nil
}

func (c *Client) Expect(message protocol.Message) {
	c.t.Helper()
	raw, err := c.ReadMessage()
	if err != nil {
		c.t.Fatalf("expected a %T: %v", message, err)
	}
	if refusal := raw.Decode(message); refusal != nil {
		c.t.Fatalf("received %v, expected a %T", refusal, message)
	}
}

func (c *Client) FindPeer() protocol.PeerID {
	c.t.Helper()
	var peers protocol.Peers
	testutil.WaitUntil(c.t, Timeout, "the tracker has a candidate", func() bool {
		c.Send(&protocol.FindPeers{Count: 1})
		c.Expect(&peers)
		return len(peers.Candidates) == 1
	})
	return peers.Candidates[0].Peer
}
