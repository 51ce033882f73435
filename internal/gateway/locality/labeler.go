package locality

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/novellastream/chunkpay/protocol"
)

const (
	labelDomain   = "chunkpay locality label 1"
	secondsPerDay = 24 * 60 * 60
)

// Labeler makes the labels of tickets. It is not safe for concurrent use.
type Labeler struct {
	mac     hash.Hash
	scratch []byte
}

// NewLabeler returns a Labeler whose labels equal those of any other with the same secret.
func NewLabeler(secret []byte) *Labeler {
	derivation := hmac.New(sha256.New, secret)
	derivation.Write([]byte(labelDomain))
	return &Labeler{mac: hmac.New(sha256.New, derivation.Sum(nil))}
}

// LabelTicket sets the locality of a ticket that is issued at issuedAt, in Unix seconds.
func (l *Labeler) LabelTicket(ticket *protocol.Ticket, locality protocol.Locality, issuedAt int64) {
	day, lastDay := issuedAt/secondsPerDay, (ticket.ExpiresAt-1)/secondsPerDay
	ticket.Locality = protocol.TicketLocality{}
	ticket.Locality.Policy, ticket.Locality.Labels = locality.Policy, l.hideLabels(locality.Labels, ticket.Title, day)
	if lastDay > day {
		ticket.Locality.NextLabels = l.hideLabels(locality.Labels, ticket.Title, lastDay)
	}
}

func (l *Labeler) hideLabels(labels protocol.LocalityLabels, title protocol.TitleDigest, day int64) protocol.LocalityLabels {
	for level, label := range [...]*uint32{&labels.Address, &labels.Network, &labels.Region} {
		if *label == 0 {
			continue
		}
		message := append(append(l.scratch[:0], title[:]...), byte(level))
		message = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(message, uint64(day)), *label)
		l.mac.Reset()
		l.mac.Write(message)
		l.scratch = l.mac.Sum(message[:0])
		*label = max(binary.LittleEndian.Uint32(l.scratch), 1)
	}
	return labels
}
