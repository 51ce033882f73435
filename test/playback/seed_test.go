package playback

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/seed"
	"github.com/novellastream/chunkpay/protocol"
)

// startSeeder starts the Seeder of an account without funds.
func (f *fixture) startSeeder(t *testing.T, subject string, settings seed.Settings) *seed.Seeder {
	title, transport, clientConfig := f.openTitle(t), startTransport(t), f.buildClientConfig(t, subject, 0)
	settings.UploadBitsPerSecond = fastUpload
	seeder := testutil.Must(seed.New(seed.Config{
		Uplink: new(peer.Uplink), Client: clientConfig, Settings: settings,
		StartPeer: func(_ context.Context, _ int, _ string, config peer.Config) (*peer.Peer, error) {
			config.Title, config.Client, config.Transports = title, clientConfig, []peer.Transport{transport}
			return peer.New(config)
		},
	}))
	t.Cleanup(seeder.Abort)
	return seeder
}

// startOriginAudience keeps viewers in the test's swarm that fetch everything from the origin.
func (f *fixture) startOriginAudience(t *testing.T) {
	announce := client.Announce{Title: formatSwarm(t), Position: 100, ChunksPerMinute: 240, Transports: uint8(peer.TransportTLS)}
	for index := range 60 {
		member := testutil.Must(client.New(*f.buildClientConfig(t, fmt.Sprint(formatSwarm(t), "-member", index), 0)))
		t.Cleanup(member.Abort)
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(time.Second) {
				_ = member.Announce(announce) // The title is valid.
				member.Report(client.Report{OriginKiB: 2048})
				member.FlushAnnounce()
			}
		}()
	}
}

func TestSeederServesARangeInDemand(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.startOriginAudience(t)
	askTracker := func(claims auth.Claims) func() protocol.SeedRange {
		config := f.buildClientConfig(t, "asker", 0)
		config.Login = client.StaticLogin(testutil.Must(testutil.Must(f.Config.LoadLoginIssuer()).IssueToken("asker", time.Hour, claims)))
		asker := testutil.Must(client.New(*config))
		t.Cleanup(asker.Abort)
		return func() (assigned protocol.SeedRange) {
			_ = asker.Call(t.Context(), &protocol.FindSeedRange{SpareKbps: 500, OnlineSeconds: 3600, MaxChunkCount: 128}, &assigned)
			return assigned
		}
	}
	unrestricted, restricted := askTracker(auth.Claims{}), askTracker(auth.Claims{Titles: []string{"other"}})
	// Only one of the three trackers knows the title.
	testutil.WaitUntil(t, waitTimeout, "10 requests in a row find the demand", func() bool {
		time.Sleep(time.Second / 2)
		for range 10 {
			if unrestricted().Title == "" {
				return false
			}
		}
		return true
	})
	for range 10 {
		if assigned := restricted(); assigned.Title != "" {
			t.Fatalf("a login for another title was assigned %+v", assigned)
		}
	}

	seeder := f.startSeeder(t, "seeder", seed.Settings{Seed: true, MaxTitles: 1})
	testutil.WaitUntil(t, 3*waitTimeout, "the title is fetched", func() bool { return seeder.Statistics().FetchedBytes == chunkCount*manifest.ChunkSize })
	downloader := f.startViewer(t, "downloader", viewerOptions{})
	downloader.waitForPeerChunks(0, 8)
	downloader.close()
	if err := seeder.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	expected := countChunks(downloader.Statistics().PeerBytes) * int64(f.settings.Price-f.settings.Fee)
	if cash, earned := f.getBalance(t, "seeder").Cash, seeder.Statistics().Earned; cash != expected || earned != uint64(expected) {
		t.Errorf("the seeder has %d and reports %d, expected exactly its downloader's %d", cash, earned, expected)
	}
}

func TestEarlierTitleIsServedOnlyWithConsent(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	player := f.startViewer(t, "player", viewerOptions{unfunded: true, settings: peer.Settings{UploadBitsPerSecond: fastUpload}})
	player.play(0, chunkCount)
	for _, settings := range []seed.Settings{{Seed: true}, {ServeEarlierTitles: true, Metered: true}} {
		if f.startSeeder(t, player.subject, settings).KeepServing(player.Peer, nil) {
			t.Fatalf("the title is served with settings %+v", settings)
		}
	}
	seeder, released := f.startSeeder(t, player.subject, seed.Settings{ServeEarlierTitles: true}), make(chan struct{})
	if !seeder.KeepServing(player.Peer, func() { close(released) }) {
		t.Fatal("the title is not served with consent")
	}
	downloader := f.startViewer(t, "downloader", viewerOptions{})
	downloader.waitForPeerChunks(0, 8)
	if err := seeder.UpdateSettings(seed.Settings{UploadBitsPerSecond: fastUpload}); err != nil {
		t.Fatal(err)
	}
	<-released
	f.expectSettlement(t, downloader, player, countChunks(player.Statistics().UploadedBytes))
}
