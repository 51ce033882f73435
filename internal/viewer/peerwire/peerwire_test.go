package peerwire

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

var exampleMessages = []protocol.Message{
	&Interest{Track: 2, Start: 7, Count: 96},
	&Request{Index: 9, TimeoutMillis: 1500},
	&Commitment{payword.Commitment{Terms: payword.Terms{Length: 256, Price: 100, Class: payword.Cash}, Proof: make([]payword.Digest, 7)}},
	&Token{client.Payment{Index: 3, Token: payword.Token{1}}},
	&Settled{},
	&Have{Track: 2, Start: 7, Bitmap: []byte{0b101}},
	&Piece{Index: 9, Offset: 16384, Size: 100, Subflow: 2},
	&NotHeld{Index: 9},
	&Busy{Index: 9, DelayMillis: 800},
	&Handle{Nonce: payword.Nonce{5}},
	&Goodbye{},
	&Status{Ticket: protocol.Ticket{ExpiresAt: 5}, Peer: 3, Position: 9, SpareKbps: 700},
	&FindNeighbours{Track: 2, Position: 9, NextChunk: 20},
	&Neighbours{Statuses: []Status{{Position: 30}, {Track: 1}}},
	&SealedOffer{Receiver: protocol.PeerKey{4}, Envelope: new(SharedKey).Seal(&Offer{Payload: make([]byte, protocol.MaxSignalSize)})},
	&SealedAnswer{OfferID: Nonce{6}, Envelope: new(SharedKey).Seal(&Answer{Payload: make([]byte, protocol.MaxSignalSize)})},
	&Probe{ID: 77},
	&PathLimited{},
	&SubflowOffer{Payload: make([]byte, protocol.MaxSignalSize)},
	&SubflowAnswer{Payload: []byte{1}},
	&Echo{ID: 77, ReceivedMicros: 1 << 31},
	&ReleaseSlot{},
	&Heartbeat{},
	&Keep{},
	&TitleShares{Shares: []protocol.PeerKey{{1}, {2}}},
	&Resume{Share: protocol.PeerKey{3}, Envelopes: []Envelope{new(SharedKey).Seal(&Offer{})}},
	&ResumeAnswer{new(SharedKey).Seal(&ResumeStatus{HasStarted: true})},
}

func encodeExamples() (stream []byte) {
	for _, message := range exampleMessages {
		stream = protocol.AppendMessage(stream, 0, message)
	}
	return stream
}

func TestReaderDecodesEveryMessage(t *testing.T) {
	reader := NewReader(bytes.NewReader(encodeExamples()))
	for _, expected := range exampleMessages {
		if message, err := reader.ReadMessage(); err != nil || !reflect.DeepEqual(message, expected) {
			t.Fatalf("ReadMessage() = (%+v, %v), expected %+v", message, err, expected)
		}
	}
	if size := len(protocol.AppendMessage(nil, 0, &Piece{})); size != PieceHeaderSize {
		t.Errorf("a Piece has %d bytes, expected PieceHeaderSize = %d", size, PieceHeaderSize)
	}
}

func TestReaderDistinguishesViolationsFromTruncation(t *testing.T) {
	request := protocol.AppendMessage(nil, 0, &Request{})
	for name, testCase := range map[string]struct {
		stream      []byte
		expectedErr error
	}{
		"undefined type":   {[]byte{200, 0, 0, 0, 0, 0, 0}, ErrViolation},
		"oversized body":   {[]byte{byte(TypeHave), 0, 0, 0, 0, 0xff, 0xff}, ErrViolation},
		"short body":       {[]byte{byte(TypeRequest), 0, 0, 0, 0, 1, 0, 9}, ErrViolation},
		"oversized bitmap": {protocol.AppendMessage(nil, 0, &Have{Bitmap: make([]byte, MaxWindowLength/8+1)}), ErrViolation},
		"truncated stream": {request[:len(request)-1], io.ErrUnexpectedEOF},
	} {
		if _, err := NewReader(bytes.NewReader(testCase.stream)).ReadMessage(); !errors.Is(err, testCase.expectedErr) {
			t.Errorf("%s: error = %v, expected %v", name, err, testCase.expectedErr)
		}
	}
}

func TestHaveIgnoresIndexesOutsideItsRange(t *testing.T) {
	have := Have{Start: 100, Bitmap: make([]byte, 2)}
	for _, index := range []uint32{0, 99, 100, 109, 115, 116} {
		have.Set(index, true)
	}
	have.Set(109, false)
	for index := range uint32(200) {
		if expected := index == 100 || index == 115; have.Contains(index) != expected {
			t.Errorf("Contains(%d) = %v, expected %v", index, !expected, expected)
		}
	}
}

func TestOfferRefusesUnknownVersion(t *testing.T) {
	encoded := codec.Append(nil, &Offer{})
	encoded[0] = Version + 1
	if err := codec.Decode(encoded, new(Offer)); err == nil || !strings.Contains(err.Error(), "version 4") {
		t.Errorf("error = %v, expected one that names version 4", err)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(encodeExamples())
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := NewReader(bytes.NewReader(stream))
		for message, err := reader.ReadMessage(); err == nil; message, err = reader.ReadMessage() {
			body := codec.Append(nil, message)
			if stream = stream[protocol.HeaderSize:]; !bytes.HasPrefix(stream, body) {
				t.Fatalf("%+v encodes to %x, expected a prefix of %x", message, body, stream)
			}
			stream = stream[len(body):]
		}
	})
}

func FuzzOffer(f *testing.F) {
	f.Add(codec.Append(nil, &Offer{Track: 2, Ticket: protocol.Ticket{ExpiresAt: 1}, Transport: 1, Payload: []byte("offer")}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var offer Offer
		if codec.Decode(payload, &offer) == nil && !bytes.Equal(codec.Append(nil, &offer), payload) {
			t.Errorf("%+v does not encode to its input %x", offer, payload)
		}
	})
}
