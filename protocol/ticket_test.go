package protocol

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

var privateKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func buildTickets(count int) (tickets []*Ticket) {
	for index := range count {
		ticket := &Ticket{Key: PeerKey{byte(index)}, Title: DigestTitle("finale"), Premium: index%3 == 0, ExpiresAt: 1000}
		if index%2 == 1 {
			ticket.Locality.Locality = Locality{PolicyRequire, LocalityLabels{1, 2, 3}}
			ticket.Locality.NextLabels.Network = uint32(index / 4)
		}
		tickets = append(tickets, ticket)
	}
	return tickets
}

func BenchmarkSignTickets(b *testing.B) {
	for _, count := range []int{1, 4, MaxTicketsPerSignature} {
		b.Run(strconv.Itoa(count), func(b *testing.B) {
			for tickets := buildTickets(count); b.Loop(); {
				SignTickets(privateKey, tickets...)
			}
		})
	}
}

func TestTicketVerifiesOnlyUnalteredAndUnexpired(t *testing.T) {
	for count := 1; count <= MaxTicketsPerSignature; count++ {
		tickets := buildTickets(count)
		SignTickets(privateKey, tickets...)
		for _, ticket := range tickets {
			checkTicket(t, *ticket)
		}
	}
}

func checkTicket(t *testing.T, ticket Ticket) {
	var decoded Ticket
	if err := codec.Decode(codec.Append(nil, &ticket), &decoded); err != nil || decoded != ticket {
		t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, ticket)
	}
	keys := []TicketKey{{1}, TicketKey(privateKey.Public().(ed25519.PublicKey))}
	if err := ticket.Verify(keys, time.Unix(999, 0)); err != nil {
		t.Fatal(err)
	}
	if err := ticket.Verify(keys, time.Unix(1000, 0)); !errors.Is(err, ErrTicketExpired) {
		t.Errorf("Verify at the expiry = %v, expected %v", err, ErrTicketExpired)
	}
	if err := ticket.Verify(keys[:1], time.Unix(999, 0)); !errors.Is(err, ErrTicketSignature) {
		t.Errorf("Verify with another key = %v, expected %v", err, ErrTicketSignature)
	}
	for index := range codec.Append(nil, &ticket) {
		var altered Ticket
		encoded := codec.Append(nil, &ticket)
		encoded[index] ^= 1
		if codec.Decode(encoded, &altered) == nil && altered.Verify(keys, time.Unix(0, 0)) == nil {
			t.Errorf("a ticket with byte %d altered is valid", index)
		}
	}
}

func TestUpgradeFrameRoundTripAndLimits(t *testing.T) {
	frame := bytes.Repeat([]byte{0xfb}, MaxUpgradeFrameSize)
	subprotocols := EncodeUpgradeFrame(frame)
	if decoded, err := DecodeUpgradeFrame(subprotocols[0]); decoded != nil || err != nil {
		t.Errorf("DecodeUpgradeFrame(%q) = (%v, %v), expected no frame", subprotocols[0], decoded, err)
	}
	if decoded, err := DecodeUpgradeFrame(subprotocols[1]); !bytes.Equal(decoded, frame) || err != nil {
		t.Errorf("decoded %d bytes with error %v, expected the frame", len(decoded), err)
	}
	for subprotocol, expected := range map[string]Code{EncodeUpgradeFrame(append(frame, 0))[1]: CodeTooLarge, "frame.!!": CodeMalformed} {
		if _, err := DecodeUpgradeFrame(subprotocol); err == nil || err.Reason != expected {
			t.Errorf("error is %v, expected %v", err, expected)
		}
	}
}
