package peer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// startLinger returns a channel that is closed when Linger has returned.
func (v *viewer) startLinger() <-chan struct{} {
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		v.Linger(v.swarm.t.Context())
	}()
	synctest.Wait()
	return returned
}

func TestLeaverUploadsUntilItsPeriodicFrame(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		leaver, downloader := s.startUploader("leaver", heldCount, Config{}), s.startViewer("downloader", Config{})
		downloader.waitForPeerChunks(0, 1)
		time.Sleep(time.Second)
		start, frameCount, uploadedBytes := time.Now(), leaver.Client().Stats().FramesSent, leaver.Statistics().UploadedBytes
		returned := leaver.startLinger()
		for index := range uint32(heldCount) {
			downloader.playChunks(index, index+1)
			time.Sleep(tickInterval)
		}
		<-returned
		if duration := time.Since(start); duration < client.ExchangeInterval/2 || duration > client.ExchangeInterval {
			t.Errorf("Linger returned after %v, expected most of %v", duration, client.ExchangeInterval)
		}
		if leaver.Statistics().UploadedBytes == uploadedBytes {
			t.Error("the leaver has uploaded nothing during Linger")
		}
		testutil.RequireEqual(t, "frames during Linger", leaver.Client().Stats().FramesSent, frameCount)
		s.requireSettlement(leaver, downloader)
		testutil.RequireEqual(t, "frames after Close", leaver.Client().Stats().FramesSent, frameCount+1)
	})
}

func TestLingerEndsEarly(t *testing.T) {
	for name, interrupt := range map[string]func(*viewer){
		"upload is switched off": func(v *viewer) { v.setUploadCap(0) },
		"peers are switched off": func(v *viewer) { _ = v.UpdateSettings(Settings{UploadBitsPerSecond: fastUpload, OriginOnly: true}) },
		"playback resumes":       func(v *viewer) { v.playChunks(0, 1) },
		"Suspend":                (*viewer).Suspend,
		"Close":                  (*viewer).closePeer,
	} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				leaver := s.startUploader("leaver", heldCount, Config{})
				returned := leaver.startLinger()
				time.Sleep(time.Second)
				start := time.Now()
				interrupt(leaver)
				<-returned
				if duration := time.Since(start); duration > 2*tickInterval {
					t.Errorf("Linger returned after %v, expected at most %v", duration, 2*tickInterval)
				}
			})
		})
	}
}

func TestLingerNeedsTheConsentToUpload(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		leaver := s.startViewer("leaver", Config{})
		leaver.playChunks(0, 4)
		time.Sleep(time.Second)
		start := time.Now()
		leaver.Linger(t.Context())
		testutil.RequireEqual(t, "duration of Linger", time.Since(start), 0)
	})
}
