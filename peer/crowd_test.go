package peer

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/protocol"
)

func TestCrowdPairsWithOneIdleUploader(t *testing.T) {
	for _, joinInterval := range []time.Duration{0, 300 * time.Millisecond} {
		t.Run(joinInterval.String(), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				uploader := s.startUploader("uploader", testChunkCount, Config{Uplink: new(Uplink)})
				uploader.setUploadCap(100e6)
				var joiners []*viewer
				for index := range 8 {
					joiner := s.startViewer(fmt.Sprint("joiner", index), newDefaultConfig())
					joiner.startPlayback(synthetic.ChunkDuration)
					joiners = append(joiners, joiner)
					time.Sleep(joinInterval)
				}
				time.Sleep(12 * time.Second)
				for _, joiner := range joiners {
					if count := joiner.countPeerChunks(); count < protocol.ProofChunkCount {
						t.Errorf("%s has %d chunks from the uploader after 12 s", joiner.name, count)
					}
				}
			})
		})
	}
}

// PeerBytes counts whole chunks, and three of them take 3 s at the uploader's initial rate. The rest of maxDelay
// bounds the search and the pairing.
func TestThreeJoinersGetTheirFirstPeerByteSoon(t *testing.T) {
	const maxDelay = 6 * time.Second
	runSwarm(t, func(t *testing.T, s *swarm) {
		s.startUploader("uploader", testChunkCount, Config{Uplink: new(Uplink)})
		var joiners []*viewer
		for index := range 3 {
			joiner := s.startViewer(fmt.Sprint("joiner", index), newDefaultConfig())
			joiner.startPlayback(synthetic.ChunkDuration)
			joiners = append(joiners, joiner)
		}
		time.Sleep(maxDelay)
		for _, joiner := range joiners {
			if joiner.Statistics().PeerBytes == 0 {
				t.Errorf("%s has no byte from the uploader after %v", joiner.name, maxDelay)
			}
		}
	})
}
