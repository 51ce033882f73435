package playback

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

// The downloader holds an upload slot when its entitlement expires, and requests a chunk afterwards.
func testPremiumPairEndsWithTheEntitlement(t *testing.T, f *fixture) {
	const entitlementSeconds = 12
	title := f.buildTitle(t, videoTrack)
	uploader := f.startNeighbour(t, "uploader", chunkCount, viewerOptions{title: title}, true)
	d, subject := f.startRawDownloader(t, "downloader"), formatSwarm(t)+"-downloader"
	d.title = title
	deposit := admin.Deposit{Account: subject, Amount: int64(f.settings.QualityPrice) * entitlementSeconds / 3600, Class: payword.Cash, Reference: subject + "-cash"}
	testutil.RequireNoError(t, testutil.Must(f.admin.Deposit(t.Context(), []admin.Deposit{deposit}))[0].Err())
	entitlement := testutil.Must(d.client.Spend(t.Context(), client.PurposeQuality, deposit.Amount)).Entitlement
	testutil.RequireNoError(t, d.client.Announce(client.Announce{
		Title: formatSwarm(t), Transports: uint8(peer.TransportTLS), Premium: true, Entitlement: entitlement,
	}))
	d.client.FlushAnnounce()
	testutil.WaitUntil(t, waitTimeout, "a premium ticket is issued", func() bool { return d.ticket.Load().Ticket.Premium })
	link := d.connectStandby(uploader)
	link.showCommitment()
	link.send(&peerwire.Interest{Count: 8})
	readMessage[*peerwire.Have](link)

	// Service time is known to a second, and lags by the delay of the ticket's reply.
	time.Sleep(time.Until(time.Unix(entitlement.ExpiresAt+4, 0)))
	_, _ = link.conn.Write(protocol.AppendMessage(nil, 0, &peerwire.Request{TimeoutMillis: 60_000})) // The uploader may have closed the connection.
	for message, err := link.reader.ReadMessage(); err == nil; message, err = link.reader.ReadMessage() {
		switch message.(type) {
		case *peerwire.Piece:
			t.Fatal("a premium chunk was served after the entitlement had expired")
		case *peerwire.Goodbye:
			return
		}
	}
	t.Fatal("the connection ended without Goodbye")
}
