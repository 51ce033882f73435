package playback

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

func TestConnection(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for name, run := range map[string]func(*testing.T, *fixture){
		"TitlesInARowPayAndEarnOnOneConnection":  testTitlesInARowPayAndEarnOnOneConnection,
		"PairFollowsOnlyIntoAnAllowedTitle":      testPairFollowsOnlyIntoAnAllowedTitle,
		"ChangeOfTitleInAnOutageLosesNoEarnings": testChangeOfTitleInAnOutageLosesNoEarnings,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, f)
		})
	}
}

// connectApp returns a Connection whose login tokens list only the title that getSwarm returns.
func (f *fixture) connectApp(t *testing.T, name string, getSwarm func() string) *peer.Connection {
	subject := formatSwarm(t) + "-" + name
	config := f.buildClientConfig(t, subject, initialAllowance)
	config.Login = func(context.Context) (string, error) {
		return testutil.Must(f.Config.LoadLoginIssuer()).IssueToken(subject, time.Hour, auth.Claims{Titles: []string{getSwarm()}})
	}
	connection := testutil.Must(peer.Connect(*config))
	t.Cleanup(connection.Client().Abort)
	testutil.RequireNoError(t, connection.Client().WaitConnected(t.Context()))
	return connection
}

func testTitlesInARowPayAndEarnOnOneConnection(t *testing.T, f *fixture) {
	const tokenCount = 5
	var episode atomic.Int64
	getSwarm := func() string { return fmt.Sprint("episode", episode.Load()) }
	uploading, downloading := f.connectApp(t, "uploader", getSwarm), f.connectApp(t, "downloader", getSwarm)
	price, earning := f.computeValue(tokenCount)
	var downloaders []*viewer
	for index, number := range []int64{0, 1, 1, 2} {
		episode.Store(number)
		uploader := f.startUploader(t, "uploader", fastUpload, viewerOptions{connection: uploading, swarm: getSwarm()})
		// The spending limit applies to each title separately.
		downloader := f.startViewer(t, "downloader", viewerOptions{connection: downloading, swarm: getSwarm(), settings: peer.Settings{SpendingLimit: uint64(price)}})
		downloaders = append(downloaders, downloader)
		downloader.waitForPeerChunks(0, tokenCount)
		if _, err := peer.New(peer.Config{Title: downloader.Title(), Connection: downloading}); !errors.Is(err, peer.ErrConnectionInUse) {
			t.Fatalf("a second Peer on the connection returned %v, expected %v", err, peer.ErrConnectionInUse)
		}
		downloader.close()
		uploader.close()
		testutil.RequireEqual(t, "earnings of the title", int64(uploader.Statistics().Earned), earning)
		testutil.RequireEqual(t, "cash after Close", f.getBalance(t, uploader.subject).Cash, int64(index+1)*earning)
		testutil.WaitUntil(t, waitTimeout, "the escrow is refunded", func() bool {
			return f.getBalance(t, downloader.subject).Allowance == initialAllowance-int64(index+1)*price
		})
	}
	for _, downloader := range downloaders {
		testutil.RequireEqual(t, "spending of a closed title", int64(downloader.Statistics().Spent), price)
	}
	for _, connection := range []*peer.Connection{uploading, downloading} {
		testutil.RequireEqual(t, "connection count", connection.Client().Stats().Connections, 1)
	}
}

// Each login token lists one title. The downloader's site allows the second episode, and not the third.
func testPairFollowsOnlyIntoAnAllowedTitle(t *testing.T, f *fixture) {
	var episode atomic.Int64
	formatEpisode := func(number int64) string { return fmt.Sprint(formatSwarm(t), number) }
	uploading := f.connectApp(t, "uploader", func() string { return formatEpisode(episode.Load()) })
	downloading := f.connectApp(t, "downloader", func() string { return formatEpisode(min(episode.Load(), 1)) })
	startEpisode := func(number int64) (uploader, downloader *viewer) {
		episode.Store(number)
		options := viewerOptions{connection: uploading, swarm: formatEpisode(number), settings: peer.Settings{UploadBitsPerSecond: fastUpload}}
		uploader = f.startViewer(t, "uploader", options)
		uploader.play(0, chunkCount)
		uploader.waitFor(chunkCount-1, "the uploader has a ticket", func(peer.Statistics) bool {
			return number == 0 || slices.ContainsFunc(uploading.Client().ListGeneratorTickets(), func(ticket *client.Ticket) bool {
				return ticket.Ticket.Title == protocol.DigestTitle(formatEpisode(number))
			})
		})
		uploading.Client().FlushAnnounce()
		return uploader, f.startViewer(t, "downloader", viewerOptions{connection: downloading, swarm: formatEpisode(number)})
	}
	changeTitle := func(uploader, downloader *viewer, number int64) (*viewer, *viewer) {
		downloader.HandOver()
		uploader.HandOver()
		return startEpisode(number)
	}
	uploader, downloader := startEpisode(0)
	downloader.waitForPeerChunks(0, 1)
	uploader, downloader = changeTitle(uploader, downloader, 1)
	downloader.waitForPeerChunks(0, 1)
	testutil.RequireEqual(t, "OfferCount in the allowed title", downloader.Statistics().OfferCount, 0)

	uploader, downloader = changeTitle(uploader, downloader, 2)
	downloader.waitFor(0, "its ticket is refused", func(peer.Statistics) bool { return downloading.Client().TicketRefusal() != nil })
	testutil.RequireEqual(t, "chunks from peers in the forbidden title", downloader.play(0, chunkCount), 0)
	testutil.RequireEqual(t, "UploadedBytes", uploader.Statistics().UploadedBytes, 0)
}

func testChangeOfTitleInAnOutageLosesNoEarnings(t *testing.T, f *fixture) {
	connection := f.connectApp(t, "uploader", func() string { return formatSwarm(t) })
	uploader := f.startUploader(t, "uploader", fastUpload, viewerOptions{connection: connection})
	downloader := f.startViewer(t, "downloader", viewerOptions{})
	downloader.waitFor(0, "the uploader has earned", func(peer.Statistics) bool { return uploader.Statistics().Earned > 0 })
	connection.Client().Disconnect(3 * time.Second)
	closed := make(chan error, 1)
	go func() { closed <- uploader.Close(t.Context()) }()
	testutil.WaitUntil(t, waitTimeout, "the next title starts", func() bool {
		next, err := peer.New(peer.Config{Title: uploader.Title(), Connection: connection})
		if err == nil {
			t.Cleanup(next.Abort)
		}
		return err == nil
	})
	testutil.RequireNoError(t, <-closed)
	testutil.RequireEqual(t, "cash", f.getBalance(t, uploader.subject).Cash, int64(uploader.Statistics().Earned))
}
