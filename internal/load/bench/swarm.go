package bench

import (
	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/payword"
)

// swarm is the viewers of one title in this process.
type swarm struct {
	// viewers holds the viewers that have logged in and not yet exited.
	viewers map[payword.AccountID]*viewer
	// uploaders lists, for each gateway address, the connected uploaders whose peer
	// ID a tracker reply or an offer has revealed. The index is the Zipf rank.
	uploaders map[string][]*viewer
}

const unlisted = -1

func newSwarm() *swarm {
	return &swarm{viewers: map[payword.AccountID]*viewer{}, uploaders: map[string][]*viewer{}}
}

// listUploader notes that the gateway of observer knows account as peer.
func (s *swarm) listUploader(observer *viewer, account payword.AccountID, peer client.PeerID) {
	uploader := s.viewers[account]
	if uploader == nil || uploader.gateway != observer.gateway || uploader.gateway == "" || !uploader.canUpload() {
		return
	}
	uploader.peer = peer
	if uploader.rank == unlisted {
		uploader.rank = len(s.uploaders[uploader.gateway])
		s.uploaders[uploader.gateway] = append(s.uploaders[uploader.gateway], uploader)
	}
}

// unlistUploader gives the rank of uploader to the last one, so that all
// others keep theirs.
func (s *swarm) unlistUploader(uploader *viewer) {
	if uploader.rank == unlisted {
		return
	}
	list := s.uploaders[uploader.gateway]
	last := list[len(list)-1]
	list[uploader.rank], last.rank = last, uploader.rank
	list[len(list)-1] = nil
	s.uploaders[uploader.gateway] = list[:len(list)-1]
	uploader.rank = unlisted
}

// drawUploader returns an uploader with which payer has no pair, by Zipf
// rank, or nil. If the drawn one is taken, it returns the next rank that is not.
func (s *swarm) drawUploader(payer *viewer) *viewer {
	list := s.uploaders[payer.gateway]
	if len(list) == 0 {
		return nil
	}
	rank := payer.driver.uploaderRanks.DrawRankBelow(payer.random, len(list))
	for offset := range list {
		if uploader := list[(rank+offset)%len(list)]; uploader != payer && !payer.hasPairWith(uploader) {
			return uploader
		}
	}
	return nil
}
