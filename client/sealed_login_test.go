//go:build !js

package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/protocol/loginseal"
)

var testGatewayKey = testutil.Must(loginseal.DeriveKey(make([]byte, 32)))

// sealingGateway puts the gateway's side of a sealed login in front of a fakeService.
type sealingGateway struct {
	*fixture
	// declines makes the gateway select the plain subprotocol, and refusesHeader makes a proxy fail the upgrade.
	declines, refusesHeader bool
	// dropsSelection makes a proxy remove the subprotocol from the response.
	dropsSelection bool

	mutex sync.Mutex
	// headers holds the subprotocols of each call of Upgrade.
	headers    []string
	proofCount int
}

type sealingGatewayConn struct {
	Conn
	gateway *sealingGateway
	// recipient is nil unless the connection is unproven. The gateway's mutex guards it.
	recipient *loginseal.Recipient
}

func (g *sealingGateway) Dial(ctx context.Context, address string) (Conn, error) {
	conn, err := g.fakeService.Dial(ctx, address)
	return &sealingGatewayConn{Conn: conn, gateway: g}, err
}

func (c *sealingGatewayConn) Upgrade(subprotocols []string) (string, error) {
	c.gateway.mutex.Lock()
	defer c.gateway.mutex.Unlock()
	c.gateway.headers = append(c.gateway.headers, strings.Join(subprotocols, ", "))
	if c.gateway.refusesHeader {
		return "", errors.New("status 400")
	} else if c.gateway.declines {
		return protocol.Subprotocol, nil
	}
	frame, recipient, err := loginseal.OpenLogin([]*loginseal.PrivateKey{testGatewayKey}, protocol.DecodeSealedLogin(subprotocols[2]))
	c.recipient = testutil.Must(recipient, err)
	if c.gateway.dropsSelection {
		return "", c.Conn.WriteFrame(frame)
	}
	return protocol.SealedSubprotocol, c.Conn.WriteFrame(frame)
}

func (c *sealingGatewayConn) ReadFrame() ([]byte, error) {
	frame, err := c.Conn.ReadFrame()
	c.gateway.mutex.Lock()
	defer c.gateway.mutex.Unlock()
	if err == nil && c.recipient != nil {
		frame = protocol.AppendMessage(nil, 0, c.recipient.SealReply(frame))
	}
	return frame, err
}

func (c *sealingGatewayConn) WriteFrame(frame []byte) error {
	c.gateway.mutex.Lock()
	defer c.gateway.mutex.Unlock()
	if c.recipient != nil && c.gateway.dropsSelection {
		return nil
	} else if c.recipient != nil {
		var proof protocol.Proof
		message, rest, _ := protocol.SplitMessage(frame)
		if message.Decode(&proof) != nil || !c.recipient.VerifyProof(&proof) {
			c.gateway.t.Errorf("the frame after a sealed login starts with type %d, expected a valid Proof", message.Type())
		}
		c.recipient, frame = nil, rest
		c.gateway.proofCount++
	}
	return c.Conn.WriteFrame(frame)
}

func (g *sealingGateway) requireCounts(expectedHeaderCount, expectedProofCount int) {
	g.t.Helper()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	testutil.RequireEqual(g.t, "sealed logins", len(g.headers), expectedHeaderCount)
	testutil.RequireEqual(g.t, "proofs", g.proofCount, expectedProofCount)
}

// startSealedJoiner starts a client with token, for which prepare runs before the first frame. It also returns its only candidate.
func (g *sealingGateway) startSealedJoiner(token string, prepare func(*Client)) (*Client, Candidate) {
	holder := g.buildCandidate(g.startClient("holder"))
	holder.HoldsNext = true
	g.Update(func() { g.Candidates = []Candidate{holder} })
	isPrepared := make(chan struct{})
	joiner := g.startClient(token, func(config *Config) {
		config.Dialer, config.GatewayKey = g, testGatewayKey.PublicKey()
		config.Login = func(context.Context) (string, error) {
			<-isPrepared
			return token, nil
		}
	})
	prepare(joiner)
	close(isPrepared)
	completeExchange()
	return joiner, holder
}

func requestJoin(joiner *Client) { joiner.FindAndFundPeers(12, 1) }

func TestProofTravelsWithTheFirstOffer(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		g := &sealingGateway{fixture: f}
		joiner, holder := g.startSealedJoiner("joiner", requestJoin)
		testutil.RequireEqual(t, "IsFunded", joiner.IsFunded(holder), true)
		g.requireCounts(1, 0)
		testutil.Must(joiner.Offer(holder, nil, 0, nil))
		advanceTime(4 * proofDelay)
		g.requireCounts(1, 1)
		testutil.RequireEqual(t, "frames", joiner.Stats().FramesSent, 2)
	})
}

func TestProofLeavesAloneIfNoFrameFollows(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		g := &sealingGateway{fixture: f}
		joiner, holder := g.startSealedJoiner("joiner", requestJoin)
		advanceTime(proofDelay)
		g.requireCounts(1, 1)
		advanceTime(4 * proofDelay)
		testutil.RequireEqual(t, "frames", joiner.Stats().FramesSent, 2)

		// A reply that is not sealed shows that the gateway has the Proof, and will release nothing.
		requireBalanceRead(t, joiner)
		joiner.Disconnect(0)
		completeExchange()
		testutil.RequireEqual(t, "IsFunded after a reconnection", joiner.IsFunded(holder), true)
		testutil.RequireEqual(t, "Connected", joiner.Connected(), true)
		g.requireCounts(1, 1)
	})
}

func TestOtherRequestsOfTheFirstFrameFollowTheProofAtOnce(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		g := &sealingGateway{fixture: f}
		g.startSealedJoiner("joiner", func(joiner *Client) {
			requestJoin(joiner)
			joiner.RefreshBalance()
		})
		g.requireCounts(1, 1)
		frames := f.takeFrames("joiner")
		testutil.RequireEqual(t, "frames", len(frames), 2)
		testutil.RequireEqual(t, "the second has only GetBalance", slices.Equal(frames[1].ListTypes(), []protocol.Type{protocol.TypeGetBalance}), true)
	})
}

func TestChainsAreGivenUpIfTheProofMayBeLost(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		joiner, holder := (&sealingGateway{fixture: f}).startSealedJoiner("joiner", requestJoin)
		advanceTime(proofDelay)
		joiner.Disconnect(0)
		testutil.RequireEqual(t, "IsFunded", joiner.IsFunded(holder), false)
		advanceTime(3 * ExchangeInterval)
		testutil.RequireEqual(t, "escrow", f.readBalance("joiner").Escrow, 0)
	})
}

func TestLoginFollowsTheUpgrade(t *testing.T) {
	for name, testCase := range map[string]struct {
		declines, refusesHeader bool
		token                   string
		expectedHeaderCount     int
	}{
		"after a gateway has declined": {declines: true, token: "joiner", expectedHeaderCount: 1},
		"after a proxy has refused":    {refusesHeader: true, token: "joiner", expectedHeaderCount: 1},
		"for the largest token":        {token: strings.Repeat("x", protocol.MaxLoginTokenSize)},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				g := &sealingGateway{fixture: f, declines: testCase.declines, refusesHeader: testCase.refusesHeader}
				joiner, holder := g.startSealedJoiner(testCase.token, requestJoin)
				advanceTime(5 * time.Second)
				testutil.RequireEqual(t, "IsFunded", joiner.IsFunded(holder), true)
				g.requireCounts(testCase.expectedHeaderCount, 0)
			})
		})
	}
}

func TestLoginFollowsTheUpgradeAfterAProxyHasRemovedTheSelection(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		g := &sealingGateway{fixture: f, dropsSelection: true}
		joiner, _ := g.startSealedJoiner("joiner", requestJoin)
		advanceTime(5 * time.Second)
		testutil.RequireEqual(t, "Connected", joiner.Connected(), true)
		g.requireCounts(1, 0)
	})
}

func TestGatewayKeyOfAnotherSizeIsRefused(t *testing.T) {
	_, err := New(Config{Address: "a:1", Login: StaticLogin("token"), GatewayKey: make([]byte, 32)})
	if err == nil || !strings.Contains(err.Error(), "GatewayKey has 32 bytes") {
		t.Errorf("New returned %v, expected an error about the key's size", err)
	}
}
