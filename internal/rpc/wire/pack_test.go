package wire

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// buildBurstPacket returns a batch in which each of 20 payees finalizes 8 chains, 2 of them unused.
func buildBurstPacket() []byte {
	random := rand.NewChaCha8([32]byte{})
	fill := func(fields ...[]byte) {
		for _, field := range fields {
			testutil.Must(random.Read(field))
		}
	}
	packet := BeginRequests(nil, 1, 5)
	for range 20 {
		var payee payword.Handle
		fill(payee.Account[:], payee.Nonce[:])
		redeem := protocol.Redeem{Shard: 5, Redemptions: make([]payword.Redemption, 8)}
		for index := range redeem.Redemptions {
			r, number := &redeem.Redemptions[index], random.Uint64()
			r.Terms = payword.Terms{
				Chain:  payword.ChainID{PayerShard: uint16(number % 16), PayeeShard: 5, Sequence: number >> 36},
				Length: uint16(number >> 8 % 512), Price: 100, Fee: 10, Class: payword.Allowance, Payee: payee, KeyID: 1,
			}
			fill(r.Terms.Salt[:], r.Terms.Payer[:], r.Anchor.Token[:], r.Anchor.Tag[:], r.Token[:])
			if r.Index, r.Final = 40, true; index < 2 {
				r.Index, r.Token = r.Anchor.Index, r.Anchor.Token
			}
		}
		packet = protocol.AppendMessage(append(packet, payee.Account[:]...), 7, &redeem)
	}
	return FinishPacket(packet, 0)
}

func requireRoundTrip(t *testing.T, packet []byte) (packedSize int) {
	packed := appendPackedRequests(nil, packet)
	if len(packed) > len(packet) {
		t.Fatalf("%d bytes packed to %d", len(packet), len(packed))
	} else if bytes.Equal(packed, packet) {
		return len(packed)
	}
	if unpacked, err := UnpackRequests(nil, packed[PacketHeaderSize:]); err != nil || !bytes.Equal(unpacked, packet[PacketHeaderSize:]) {
		t.Fatalf("unpacking returned %x (%v), expected %x", unpacked, err, packet[PacketHeaderSize:])
	}
	return len(packed)
}

func TestPackingSavesAQuarterOfABurst(t *testing.T) {
	packet := buildBurstPacket()
	packedSize := requireRoundTrip(t, packet)
	if t.Logf("%d bytes pack to %d", len(packet), packedSize); 4*packedSize > 3*len(packet) {
		t.Error("expected at most three quarters")
	}
	if _, err := UnpackRequests(nil, appendPackedRequests(nil, packet)[PacketHeaderSize:packedSize-1]); err == nil {
		t.Error("a truncated packet was accepted")
	}
}

func TestHasFinalRedemption(t *testing.T) {
	for _, expected := range []bool{false, true} {
		redeem := &protocol.Redeem{Redemptions: []payword.Redemption{{}, {Final: expected}, {}}}
		for _, message := range []protocol.Message{redeem, (*protocol.PackedRedeem)(redeem)} {
			testutil.RequireEqual(t, "result", HasFinalRedemption(protocol.AppendMessage(nil, 1, message)), expected)
		}
	}
}

func FuzzPackRequests(f *testing.F) {
	f.Add(byte(protocol.TypeRedeem), bytes.Repeat([]byte{1, 2, 3}, 1+2*redemptionSize/3))
	f.Add(byte(protocol.TypeRedeem), []byte{1})
	f.Add(byte(protocol.TypeRedeem), bytes.Repeat([]byte{1, 2, 3, 4, 5}, 300)[:3+8*redemptionSize])
	f.Add(byte(protocol.TypeOpen), make([]byte, 3+redemptionSize))
	f.Fuzz(func(t *testing.T, messageType byte, body []byte) {
		// Input that no router has packed may be refused.
		_, _ = UnpackRequests(nil, body)
		body = body[:min(len(body), protocol.MaxFrameSize)]
		message := protocol.FinishMessage(append(protocol.BeginMessage(nil, protocol.Type(messageType), 1), body...), 0)
		request := append(make([]byte, len(payword.AccountID{})), message...)
		requireRoundTrip(t, FinishPacket(append(append(BeginRequests(nil, 1, 0), request...), request...), 0))
	})
}

// appendPackedRequests appends the packed form of a complete PacketRequests to output,
// or packet itself if that is shorter, so that the limit on its size still holds.
// It is what a gateway of release 0.3.0 does.
func appendPackedRequests(output, packet []byte) []byte {
	const headerSize = PacketHeaderSize + RequestsHeaderSize
	start := len(output)
	output = append(BeginPacket(output, PacketPackedRequests), packet[PacketHeaderSize:headerSize]...)
	var predicted prediction
	for requests := packet[headerSize:]; len(requests) > 0; {
		account, message, rest, _ := SplitRequest(requests) // The router has built the framing.
		requests = rest
		prefixSize := len(message) - countRedemptions(message)*redemptionSize
		output = append(append(output, account[:]...), message[:prefixSize]...)
		copy(predicted[payeeOffset:], account[:])
		for redemptions := message[prefixSize:]; len(redemptions) > 0; redemptions = redemptions[redemptionSize:] {
			maskOffset, mask := len(output), uint16(0)
			output = append(output, 0, 0)
			for index := range len(fieldOffsets) - 1 {
				expected := predicted.predictField(index)
				if field := redemptions[fieldOffsets[index]:][:len(expected)]; string(field) != string(expected) {
					output, mask = append(output, field...), mask|1<<index
					copy(expected, field)
				}
			}
			binary.LittleEndian.PutUint16(output[maskOffset:], mask)
		}
	}
	if len(output)-start > len(packet) {
		return append(output[:start], packet...)
	}
	return FinishPacket(output, start)
}
