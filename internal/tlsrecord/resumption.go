package tlsrecord

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// Direct handshakes and crypto/tls resume each other's sessions, so a ticket holds the
// encoding of a tls.SessionState. If a Go release changes that encoding, direct handshakes
// issue and accept no tickets, and a test fails.

// ticketLifetime is that of crypto/tls. The rotation of the ticket keys ends tickets sooner.
const ticketLifetime = 7 * 24 * time.Hour

// encodeSessionState returns the state of a TLS 1.3 server without client certificates.
func encodeSessionState(suiteID uint16, createdAt uint64, key []byte) []byte {
	const typeServer = 1
	// The extra data, two flags, the certificates and the verified chains are all empty.
	const emptyFields = "\x00\x00\x00" + "\x00\x00" + "\x00\x00\x00" + "\x00\x00\x00"
	state := append(binary.BigEndian.AppendUint16(make([]byte, 0, 64), tls.VersionTLS13), typeServer)
	state = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(state, suiteID), createdAt)
	return append(append(append(state, byte(len(key))), key...), emptyFields...)
}

// appendTicket appends a NewSessionTicket message. It is the only one of the
// connection, so its nonce is empty.
func (h *directHandshake) appendTicket(config *tls.Config) {
	resumptionSecret := h.deriveSecret("res master")
	key := h.suite.expandLabel(&resumptionSecret, "resumption", nil, sha256.Size)
	state, err := tls.ParseSessionState(encodeSessionState(h.suiteID, uint64(readClock(config).Unix()), key[:sha256.Size]))
	if err != nil {
		return
	}
	ticket, err := config.EncryptTicket(tls.ConnectionState{}, state)
	if err != nil {
		return
	}
	h.appendMessage(typeNewSessionTicket, func() {
		h.messages = binary.BigEndian.AppendUint32(h.messages, uint32(ticketLifetime/time.Second))
		h.appendRandom(4)     // The offset of the ticket's age.
		h.appendBytes(1, nil) // The nonce.
		h.appendBytes(2, ticket)
		h.appendBytes(2, nil) // No extensions.
	})
}

// acceptTicket reports whether the client offers exactly one valid ticket and knows
// its key, and then starts the key schedule from that key.
func (h *directHandshake) acceptTicket(config *tls.Config) bool {
	const ageSize = 4
	var ticket, binder cryptobyte.String
	identities, binders := h.hello.pskIdentities, h.hello.pskBinders
	if config.SessionTicketsDisabled || !h.hello.permitsResumption() ||
		!identities.ReadUint16LengthPrefixed(&ticket) || !identities.Skip(ageSize) || !identities.Empty() ||
		!binders.ReadUint8LengthPrefixed(&binder) || !binders.Empty() {
		return false
	}
	key := h.decryptTicket(config, ticket)
	if key == nil {
		return false
	}
	var zero [sha256.Size]byte
	h.secret = h.suite.computeMAC(zero[:], key)
	// The binder covers the message up to the list of binders (section 4.2.11.2).
	binderSecret := h.suite.expandLabel(&h.secret, "res binder", emptyHash[:], sha256.Size)
	digest := sha256.Sum256(h.hello.message[:len(h.hello.message)-2-len(h.hello.pskBinders)])
	expected := h.computeVerifyData(&binderSecret, digest[:])
	return hmac.Equal(binder, expected[:sha256.Size])
}

// decryptTicket returns the key of an unexpired ticket for the selected suite, or nil.
func (h *directHandshake) decryptTicket(config *tls.Config, ticket []byte) (key []byte) {
	state, err := config.DecryptTicket(ticket, tls.ConnectionState{})
	if state == nil || err != nil {
		return nil
	}
	encoded, err := state.Bytes()
	var createdAt uint64
	const sizeBeforeTime = 5
	if input := cryptobyte.String(encoded); err != nil || !input.Skip(sizeBeforeTime) || !input.ReadUint64(&createdAt) ||
		!input.ReadUint8LengthPrefixed((*cryptobyte.String)(&key)) || len(key) != sha256.Size ||
		// This checks all other fields.
		!hmac.Equal(encoded, encodeSessionState(h.suiteID, createdAt, key)) || readClock(config).Sub(time.Unix(int64(createdAt), 0)) > ticketLifetime {
		return nil
	}
	return key
}

func readClock(config *tls.Config) time.Time {
	if config.Time != nil {
		return config.Time()
	}
	return time.Now()
}
