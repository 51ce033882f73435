package peer

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestCredentialsAcceptOnlyAValidTicket(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		v := s.startUploader("uploader", 1, Config{})
		_, ticket := s.startUnresponsiveClient("other", client.Announce{})
		v.mutex.Lock()
		verifier := v.credentials
		v.mutex.Unlock()
		requireResult := func(name string, ticket protocol.Ticket, account payword.AccountID, age time.Duration, expected bool) {
			testutil.RequireEqual(t, "acceptance of "+name, verifier.checkTicketLocked(&ticket, account, 0, time.Now().Add(age)) == nil, expected)
		}
		forged := ticket
		forged.Account[0] ^= 1
		requireResult("a valid ticket", ticket, ticket.Account, 0, true)
		requireResult("a forged ticket", forged, forged.Account, 0, false)
		requireResult("another account's ticket", ticket, forged.Account, 0, false)
		requireResult("an expired ticket", ticket, ticket.Account, protocol.MaxTicketLifetime+time.Second, false)
		verifier.swarmDigest = protocol.DigestTitle("other")
		requireResult("another title's ticket", ticket, ticket.Account, 0, false)
	})
}

func TestReplayFilterAdmitsARecentOfferOnce(t *testing.T) {
	filter := make(replayFilter)
	for _, offer := range []struct {
		id                  byte
		sentAt, serviceTime int64
		expected            bool
	}{{1, 100, 100, true}, {1, 100, 130, false}, {2, 100, 131, false}, {3, 162, 131, false}, {4, 160, 160, true}, {1, 100, 130, false}, {5, 300, 300, true}} {
		if isAdmitted := filter.admitOffer(peerwire.Nonce{offer.id}, offer.sentAt, offer.serviceTime); isAdmitted != offer.expected {
			t.Errorf("admitOffer(%+v) = %v", offer, isAdmitted)
		}
	}
	testutil.RequireEqual(t, "entry count", len(filter), 1)
}
