package protocol_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func buildRedeemed() *protocol.Redeemed {
	return &protocol.Redeemed{HasBalance: true, Balance: protocol.Balance{Earned: 9}, Results: []protocol.RedeemResult{
		{CreditedCount: 2, CreditedIndex: protocol.NewKnownIndex(7)},
		{Code: protocol.CodeAlreadyFinal, CreditedIndex: protocol.NewKnownIndex(0), WasFinalized: true},
		{Code: protocol.CodeExpired},
	}}
}

// appendExtended appends message with the given bytes as its extension.
func appendExtended(frame []byte, message protocol.Message, extension []byte) []byte {
	start := len(frame)
	frame = codec.Append(protocol.BeginMessage(frame, message.Type(), 5), message)
	return protocol.FinishExtendedMessage(append(frame, extension...), start, len(frame))
}

func requireResults(t *testing.T, message protocol.RawMessage, expected []protocol.RedeemResult) {
	t.Helper()
	// A reused value must keep nothing of its previous message.
	decoded := buildRedeemed()
	if refusal := message.Decode(decoded); refusal != nil || !slices.Equal(decoded.Results, expected) {
		t.Errorf("Decode gave %+v and error %v, expected %+v", decoded.Results, refusal, expected)
	}
}

func TestRemovedExtensionLeavesTheReleasedEncoding(t *testing.T) {
	prefix := protocol.AppendMessage(nil, 1, buildRedeemed())
	frame := protocol.AppendMessage(slices.Clone(prefix), 5, buildRedeemed())
	requireResults(t, frame[len(prefix):], buildRedeemed().Results)

	frame = protocol.RemoveExtension(frame, len(prefix))
	if expected := appendExtended(slices.Clone(prefix), buildRedeemed(), nil); !bytes.Equal(frame, expected) {
		t.Errorf("frame is %x, expected %x", frame, expected)
	}
	testutil.RequireEqual(t, "type byte", protocol.Type(frame[len(prefix)]), protocol.TypeRedeemed)
	requireResults(t, frame[len(prefix):], []protocol.RedeemResult{
		{CreditedCount: 2}, {Code: protocol.CodeAlreadyFinal}, {Code: protocol.CodeExpired},
	})
}

func TestUnknownFieldsOfAnExtensionAreIgnored(t *testing.T) {
	known := protocol.RawMessage(protocol.AppendMessage(nil, 5, buildRedeemed())).Extension()
	requireResults(t, appendExtended(nil, buildRedeemed(), slices.Concat(known, []byte("later"))), buildRedeemed().Results)

	var findPeers protocol.FindPeers
	refusal := protocol.RawMessage(appendExtended(nil, &protocol.FindPeers{Count: 3}, []byte("later"))).Decode(&findPeers)
	if refusal != nil || findPeers.Count != 3 {
		t.Errorf("Decode gave %+v and error %v, expected a count of 3", findPeers, refusal)
	}
}

func TestDamagedExtensionIsMalformed(t *testing.T) {
	oversize := protocol.AppendMessage(nil, 5, buildRedeemed())
	oversize[len(oversize)-1] = 1
	for name, message := range map[string]protocol.RawMessage{
		"size above the message's": oversize,
		"truncated field":          appendExtended(nil, buildRedeemed(), []byte{7, 0, 0}),
	} {
		if refusal := message.Decode(new(protocol.Redeemed)); refusal == nil || refusal.Reason != protocol.CodeMalformed {
			t.Errorf("%s: Decode returned %v, expected %v", name, refusal, protocol.CodeMalformed)
		}
	}
}

func TestCreditedIndexIsANumberOrAbsentInJSON(t *testing.T) {
	const expected = `[{"code":"ok","credited_count":2,"credited_index":7},` +
		`{"code":"already_final","credited_count":0,"credited_index":0},{"code":"expired","credited_count":0}]`
	testutil.RequireEqual(t, "JSON", string(testutil.Must(json.Marshal(buildRedeemed().Results))), expected)
	var decoded []protocol.RedeemResult
	testutil.RequireNoError(t, json.Unmarshal([]byte(expected), &decoded))
	decoded[1].WasFinalized = true
	testutil.RequireEqual(t, "decoded results are equal", slices.Equal(decoded, buildRedeemed().Results), true)
}

func FuzzExtension(f *testing.F) {
	f.Add(protocol.AppendMessage(nil, 5, buildRedeemed()))
	f.Add(protocol.BeginMessage(nil, 255, 1))
	f.Fuzz(func(t *testing.T, frame []byte) {
		message, _, refusal := protocol.SplitMessage(frame)
		if refusal != nil {
			return
		}
		isValid := message.Decode(new(protocol.Redeemed)) == nil
		plain, rest, refusal := protocol.SplitMessage(protocol.RemoveExtension(slices.Clone(message), 0))
		if refusal != nil || len(rest) > 0 || plain.Type() != message.Type() || plain.RequestID() != message.RequestID() ||
			!bytes.Equal(plain.Body(), message.Body()) || len(plain.Extension()) > 0 {
			t.Fatalf("%x became %x with error %v, expected the same message without an extension", message, plain, refusal)
		}
		if refusal := plain.Decode(new(protocol.Redeemed)); isValid && refusal != nil {
			t.Errorf("%x decodes, but not without its extension: %v", message, refusal)
		}
	})
}
