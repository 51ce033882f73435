//go:build linux

package fleet_test

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// joinAttemptTimeout ends an attempt whose viewer has given up its first connection, because the machine stalled.
const joinAttemptTimeout = 15 * time.Second

// threeTripRelay passes on only what a viewer sends in its first three round trips: the SYN, the ClientHello,
// and the Finished together with the next record. It holds the Finished until that record arrives, so the
// record cannot depend on a further reply. Whatever a viewer gets through the relay has taken three round trips.
type threeTripRelay struct {
	address string
	// droppedCount is the number of records that would have started a fourth round trip.
	droppedCount atomic.Int64
}

func startThreeTripRelay(t *testing.T, serverAddress string) *threeTripRelay {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	relay := &threeTripRelay{address: listener.Addr().String()}
	go func() {
		for viewer, err := listener.Accept(); err == nil; viewer, err = listener.Accept() {
			go relay.serveViewer(viewer, serverAddress)
		}
	}()
	return relay
}

// serveViewer ignores write errors, after which the viewer gets no commitment.
func (r *threeTripRelay) serveViewer(viewer net.Conn, serverAddress string) {
	const encryptedRecordType = 23
	defer viewer.Close()
	server, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	defer server.Close()
	go func() { _, _ = io.Copy(viewer, server) }()
	_, _ = server.Write(readRecord(viewer))
	var flight []byte
	for encryptedCount := 0; encryptedCount < 2; {
		record := readRecord(viewer)
		if record == nil {
			return
		}
		if flight = append(flight, record...); record[0] == encryptedRecordType {
			encryptedCount++
		}
	}
	_, _ = server.Write(flight)
	for readRecord(viewer) != nil {
		r.droppedCount.Add(1)
	}
}

// readRecord returns the next TLS record, or nil.
func readRecord(reader io.Reader) []byte {
	header := make([]byte, 5)
	if _, err := io.ReadFull(reader, header); err != nil {
		return nil
	}
	body := make([]byte, binary.BigEndian.Uint16(header[3:]))
	if _, err := io.ReadFull(reader, body); err != nil {
		return nil
	}
	return append(header, body...)
}

// issueFundedToken returns the login token of a new account with credit.
func (p *pool) issueFundedToken() (subject, token string) {
	subject = rand.Text()
	deposit := admin.Deposit{Account: subject, Amount: 100_000_000, Class: payword.Allowance, Reference: subject}
	testutil.Must(testutil.Must(adminclient.New(p.Config, "")).Deposit(p.t.Context(), []admin.Deposit{deposit}))
	return subject, testutil.Must(testutil.Must(p.Config.LoadLoginIssuer()).IssueToken(subject, time.Hour, auth.Claims{}))
}

// startJoiner starts a viewer whose first frame has a Join. The context ends with its first commitment.
func (p *pool) startJoiner(address string, gatewayKey []byte) (*client.Client, context.Context) {
	_, token := p.issueFundedToken()
	return p.startJoinerWith(token, address, gatewayKey)
}

func (p *pool) startJoinerWith(token, address string, gatewayKey []byte) (*client.Client, context.Context) {
	committed, reportCommitment := context.WithCancel(context.Background())
	isPrepared := make(chan struct{})
	viewer := testutil.Must(client.New(client.Config{
		Address: address, GatewayKey: gatewayKey, Dialer: &client.TLSDialer{TLS: testutil.Must(p.Config.LoadViewerTLS())},
		Login: func(context.Context) (string, error) {
			<-isPrepared
			return token, nil
		},
		Observer: client.Observer{Open: func(event client.OpenEvent) {
			if event.Code == protocol.CodeOK {
				reportCommitment()
			}
		}},
	}))
	p.t.Cleanup(viewer.Abort)
	testutil.RequireNoError(p.t, viewer.Announce(client.Announce{Title: "title", Transports: 1}))
	viewer.FindAndFundPeers(4, 1)
	close(isPrepared)
	return viewer, committed
}

// runBehindEachProxy calls test for a pool with an uploader, directly and behind each proxy.
func runBehindEachProxy(t *testing.T, test func(t *testing.T, p *pool)) {
	proxies := listProxies()
	proxies["direct"] = ""
	for _, name := range []string{"direct", "caddy terminating", "nginx terminating", "haproxy passing with PROXY", "haproxy terminating"} {
		t.Run(name, func(t *testing.T) {
			p := startPool(t)
			if name == "direct" {
				p.startHost(p.Config.GatewayPool.Address, 1)
			} else {
				h := p.startHost(p.reserveAddress(), 1)
				p.startProxy(publishtest.RequireProgram(t, strings.Fields(name)[0]), proxies[name], h, h)
			}
			test(t, p)
		})
	}
}

// startUploader connects a viewer that holds the title.
func (p *pool) startUploader(announce client.Announce) {
	var isListed atomic.Bool
	settings := testutil.Must(p.Config.LoadViewerTLS())
	uploader := p.connectViewer(settings, client.Handlers{})
	searcher := p.connectViewer(settings, client.Handlers{Peers: func(found []client.Candidate) { isListed.Store(len(found) > 0) }})
	defer searcher.Abort()
	testutil.RequireNoError(p.t, searcher.Announce(announce))
	announce.HeldAhead, announce.SpareKbps = 1000, 50_000
	testutil.RequireNoError(p.t, uploader.Announce(announce))
	testutil.WaitUntil(p.t, testTimeout, "the tracker lists the uploader", func() bool {
		searcher.FindPeers(1)
		time.Sleep(100 * time.Millisecond)
		return isListed.Load()
	})
}

func TestFirstCommitmentTakesThreeRoundTrips(t *testing.T) {
	t.Parallel()
	runBehindEachProxy(t, func(t *testing.T, p *pool) {
		p.startUploader(client.Announce{Title: "title", Transports: 1})
		relay := startThreeTripRelay(t, p.Config.GatewayPool.Address)

		unsealed, _ := p.startJoiner(relay.address, nil)
		testutil.WaitUntil(t, testTimeout, "a viewer without the key starts a fourth round trip", func() bool {
			return relay.droppedCount.Load() > 0
		})
		testutil.RequireEqual(t, "that viewer is connected", unsealed.Connected(), false)
		unsealed.Abort()

		testutil.WaitUntil(t, testTimeout, "a viewer with the key has a commitment", func() bool {
			sealed, committed := p.startJoiner(relay.address, testutil.Must(p.Config.LoadGatewayPublicKey()))
			defer sealed.Abort()
			select {
			case <-committed.Done():
				return true
			case <-time.After(joinAttemptTimeout):
				return false
			}
		})
	})
}
