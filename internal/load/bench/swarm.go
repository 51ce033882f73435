package bench

import (
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// swarm is the viewers of one title in this process.
type swarm struct {
	digest protocol.TitleDigest
	// uploaders holds the viewers that can upload, have logged in and have not exited.
	uploaders map[payword.AccountID]*viewer
	// ranking lists the same viewers. The index is the Zipf rank.
	ranking []*viewer
}

const unranked = -1

func newSwarm(name string) *swarm {
	return &swarm{digest: protocol.DigestTitle(name), uploaders: map[payword.AccountID]*viewer{}}
}

func (s *swarm) addUploader(uploader *viewer) {
	uploader.rank, s.uploaders[uploader.account] = len(s.ranking), uploader
	s.ranking = append(s.ranking, uploader)
}

// removeUploader gives the rank of uploader to the last one, so that all others keep theirs.
func (s *swarm) removeUploader(uploader *viewer) {
	if uploader.rank == unranked {
		return
	}
	lastIndex := len(s.ranking) - 1
	last := s.ranking[lastIndex]
	s.ranking[uploader.rank], last.rank = last, uploader.rank
	s.ranking[lastIndex] = nil
	s.ranking, uploader.rank = s.ranking[:lastIndex], unranked
	if s.uploaders[uploader.account] == uploader {
		delete(s.uploaders, uploader.account)
	}
}
