package timing

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// Joined is the reply to a join, in which a gateway that sees a surge of joiners names a PairingDelay.
type Joined struct{ PairingDelay time.Duration }

func (e Joined) apply(s Schedule, now time.Time) Schedule {
	s.pairingAt = now.Add(min(e.PairingDelay, protocol.MaxPairingDelay))
	return s
}

// PairingAt returns when the viewer starts to offer pairs to the candidates of its last join.
func (s *Schedule) PairingAt() time.Time { return s.pairingAt }
