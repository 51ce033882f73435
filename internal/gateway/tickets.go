package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// ticketKeyPeriod is the time for which one key encrypts new session tickets.
const ticketKeyPeriod = 12 * time.Hour

// deriveTicketKeys returns the TLS session ticket keys for the time now; the first
// encrypts. Gateways that share secret resume each other's sessions without
// coordination. A ticket stays valid for 24 to 36 hours, and the key of the next
// period is accepted in case another gateway's clock runs ahead.
func deriveTicketKeys(secret []byte, now time.Time) [][32]byte {
	period := now.Unix() / int64(ticketKeyPeriod/time.Second)
	var keys [][32]byte
	for _, offset := range []int64{0, -1, -2, 1} {
		mac := hmac.New(sha256.New, secret)
		mac.Write(binary.LittleEndian.AppendUint64(nil, uint64(period+offset)))
		keys = append(keys, [32]byte(mac.Sum(nil)))
	}
	return keys
}
