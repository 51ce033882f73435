package internet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/peer"
)

// runInternet calls test in virtual time, with an Internet of two shards whose core has a round trip of 20 ms.
func runInternet(t *testing.T, test func(*testing.T, *Internet)) {
	synctest.Test(t, func(t *testing.T) {
		network := &workload.Network{Queue: 50, CoreRoundTrips: workload.CoreRoundTrips{SameRegion: 20}}
		viewers := workload.Viewers{InitialCount: 2 * viewersPerShard}
		internet := New(&workload.Workload{Seed: 1, Viewers: viewers, Network: network}, func(time.Duration) {})
		go internet.Run(t.Context())
		test(t, internet)
	})
}

// addHost returns a host whose access link has a round trip of 10 ms, and 10 Mbit/s in each direction.
func addHost(internet *Internet, index int32, nat workload.NATKind, lossFraction float64) *Host {
	access := workload.Access{RoundTrip: 10, LossFraction: lossFraction}
	return internet.NewHost(Profile{ViewerIndex: index, NAT: nat, ISP: int(index / 2), Access: access, UploadMbps: 10, DownloadMbps: 10})
}

func connectHosts(ctx context.Context, downloader, uploader *Host) (downloaderConn, uploaderConn peer.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	offer, connect, offerErr := downloader.Offer(ctx)
	answer, accept, answerErr := uploader.Answer(ctx, offer)
	if err := errors.Join(offerErr, answerErr); err != nil {
		return nil, nil, err
	}
	var accepting sync.WaitGroup
	accepting.Go(func() { uploaderConn, answerErr = accept() })
	downloaderConn, offerErr = connect(answer)
	accepting.Wait()
	return downloaderConn, uploaderConn, errors.Join(offerErr, answerErr)
}

func requireElapsed(t *testing.T, name string, start time.Time, lowest, highest time.Duration) {
	t.Helper()
	if elapsed := time.Since(start); elapsed < lowest || elapsed > highest {
		t.Fatalf("%s took %v, expected %v to %v", name, elapsed, lowest, highest)
	}
}

func TestSetUpAndFailureTakeTheirTime(t *testing.T) {
	runInternet(t, func(t *testing.T, internet *Internet) {
		symmetric, start := addHost(internet, 0, workload.NATSymmetric, 0), time.Now()
		_, _, err := connectHosts(t.Context(), symmetric, addHost(internet, 1, workload.NATCone, 0))
		testutil.RequireNoError(t, err)
		requireElapsed(t, "the set-up", start, 360*time.Millisecond, 360*time.Millisecond)

		start = time.Now()
		downloaderConn, uploaderConn, err := connectHosts(t.Context(), symmetric, addHost(internet, 2, workload.NATPortRestricted, 0))
		if !errors.Is(err, errUnreachable) || downloaderConn != nil || uploaderConn != nil {
			t.Fatalf("an unreachable pair has the ends %v and %v, and error %v", downloaderConn, uploaderConn, err)
		}
		requireElapsed(t, "the failure", start, failureTimeout, failureTimeout)
	})
}

func TestWithdrawnAndMalformedOffersDoNotConnect(t *testing.T) {
	runInternet(t, func(t *testing.T, internet *Internet) {
		ctx, cancel := context.WithCancel(t.Context())
		offer, _, err := addHost(internet, 0, workload.NATOpen, 0).Offer(ctx)
		testutil.RequireNoError(t, err)
		cancel()
		synctest.Wait()
		uploader := addHost(internet, 1, workload.NATOpen, 0)
		if _, _, err := uploader.Answer(t.Context(), offer[1:]); err == nil {
			t.Error("a truncated offer was answered")
		}
		_, accept, err := uploader.Answer(t.Context(), offer)
		testutil.RequireNoError(t, err)
		if _, err := accept(); !errors.Is(err, errUnreachable) {
			t.Errorf("accept returned %v for a withdrawn offer, expected %v", err, errUnreachable)
		}
	})
}

func TestLossyConnectionCarriesItsBytesBeforeEOF(t *testing.T) {
	runInternet(t, func(t *testing.T, internet *Internet) {
		downloader := addHost(internet, 0, workload.NATOpen, 0.01)
		random, data := rand.NewChaCha8([32]byte{}), make([]byte, 500_000)
		_, _ = random.Read(data)
		// Only the first uploader is in the downloader's ISP.
		for _, index := range []int32{1, 2} {
			downloaderConn, uploaderConn, err := connectHosts(t.Context(), downloader, addHost(internet, index, workload.NATOpen, 0.01))
			testutil.RequireNoError(t, err)
			go func() {
				defer uploaderConn.Close()
				for rest := data; len(rest) > 0; {
					size, _ := uploaderConn.Write(rest[:min(len(rest), 1<<(random.Uint64()%17))])
					rest = rest[size:]
				}
			}()
			if received, err := io.ReadAll(downloaderConn); err != nil || !bytes.Equal(received, data) {
				t.Fatalf("%d bytes arrived with error %v, expected the %d that were written", len(received), err, len(data))
			}
		}
		total, sameISP := internet.TakePairBytes()
		testutil.RequireEqual(t, "the bytes of pairs, and those within one ISP", [2]int64{total, sameISP}, [2]int64{1_000_000, 500_000})
	})
}

func TestWriteBlocksUntilTheUplinkHasSent(t *testing.T) {
	runInternet(t, func(t *testing.T, internet *Internet) {
		downloader, uploader := addHost(internet, 0, workload.NATOpen, 0), addHost(internet, 1, workload.NATOpen, 0)
		downloaderConn, uploaderConn, err := connectHosts(t.Context(), downloader, uploader)
		testutil.RequireNoError(t, err)
		start := time.Now()
		testutil.Must(uploaderConn.Write(make([]byte, 5_000_000)))
		requireElapsed(t, "a write of 40 Mbit", start, 4*time.Second, 5*time.Second)

		time.AfterFunc(time.Second, func() { _ = downloaderConn.Close() })
		if _, err := uploaderConn.Write(make([]byte, 5_000_000)); !errors.Is(err, net.ErrClosed) {
			t.Errorf("a write to a closed receiver returned %v, expected %v", err, net.ErrClosed)
		}
		if _, err := uploaderConn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("a read from a closed sender returned %v, expected EOF", err)
		}
	})
}

func TestDownloadersOfTwoShardsShareAnUplink(t *testing.T) {
	runInternet(t, func(t *testing.T, internet *Internet) {
		uploader, start := addHost(internet, 0, workload.NATOpen, 0), time.Now()
		var transfers sync.WaitGroup
		for _, index := range []int32{1, 2} {
			downloaderConn, uploaderConn, err := connectHosts(t.Context(), addHost(internet, index, workload.NATOpen, 0), uploader)
			testutil.RequireNoError(t, err)
			transfers.Go(func() { testutil.Must(uploaderConn.Write(make([]byte, 2_500_000))) })
			transfers.Go(func() { testutil.Must(io.CopyN(io.Discard, downloaderConn, 2_500_000)) })
		}
		transfers.Wait()
		requireElapsed(t, "two transfers of 20 Mbit", start, 4600*time.Millisecond, 6*time.Second)
	})
}

func TestCloseUnblocksReadAndWrite(t *testing.T) {
	runInternet(t, func(t *testing.T, internet *Internet) {
		downloader, uploader := addHost(internet, 0, workload.NATOpen, 0), addHost(internet, 1, workload.NATOpen, 1)
		conn, _, err := connectHosts(t.Context(), downloader, uploader)
		testutil.RequireNoError(t, err)
		errs := make(chan error)
		for _, call := range []func([]byte) (int, error){conn.Read, conn.Write} {
			go func() {
				_, err := call(make([]byte, 1<<20))
				errs <- err
			}()
		}
		synctest.Wait()
		testutil.RequireNoError(t, errors.Join(conn.Close(), conn.Close()))
		if first, second := <-errs, <-errs; !errors.Is(first, net.ErrClosed) || !errors.Is(second, net.ErrClosed) {
			t.Errorf("the blocked calls returned %v and %v, expected %v", first, second, net.ErrClosed)
		}
	})
}

func TestOriginSharesTheDownlinkQueueWithPairs(t *testing.T) {
	runInternet(t, func(t *testing.T, internet *Internet) {
		downloader, uploader := addHost(internet, 0, workload.NATOpen, 0), addHost(internet, 1, workload.NATOpen, 0)
		downloaderConn, uploaderConn, err := connectHosts(t.Context(), downloader, uploader)
		testutil.RequireNoError(t, err)
		requireDelay := func(name string, lowest, highest time.Duration) {
			start := time.Now()
			testutil.Must(uploaderConn.Write([]byte{1}))
			testutil.Must(downloaderConn.Read([]byte{0}))
			requireElapsed(t, name, start, lowest, highest)
		}
		requireDelay("a message on an idle downlink", 19*time.Millisecond, 28*time.Millisecond)

		ctx, cancel := context.WithCancel(t.Context())
		go func() { _ = downloader.WaitForResponse(ctx, time.Now(), 100_000_000) }()
		time.Sleep(3 * time.Second)
		requireDelay("a message beside a response", 35*time.Millisecond, 80*time.Millisecond)
		cancel()
		time.Sleep(100 * time.Millisecond)
		requireDelay("a message after a cancelled response", 19*time.Millisecond, 28*time.Millisecond)

		start := time.Now()
		testutil.RequireNoError(t, errors.Join(downloader.WaitForRequest(t.Context()), downloader.WaitForResponse(t.Context(), start, 2_500_000)))
		requireElapsed(t, "a response of 20 Mbit", start, 2070*time.Millisecond, 2400*time.Millisecond)
	})
}
