package protocol_test

import (
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestOversizeBodyBecomesOneError(t *testing.T) {
	for _, bodySize := range []int{0, 1<<16 - 1, 1 << 16, 1<<16 + 7, 1 << 17} {
		prefix := protocol.AppendMessage(nil, 1, &protocol.GetBalance{})
		frame := protocol.FinishMessage(append(protocol.BeginMessage(prefix, protocol.TypeRedeem, 9), make([]byte, bodySize)...), len(prefix))
		message, rest, refusal := protocol.SplitMessage(frame[len(prefix):])
		if refusal != nil || len(rest) > 0 || message.RequestID() != 9 {
			t.Fatalf("a body of %d bytes leaves %d bytes and error %v, expected one message with request ID 9", bodySize, len(rest), refusal)
		}
		refusal = message.CheckRequest()
		testutil.RequireEqual(t, "refusal as too_large", refusal != nil && refusal.Reason == protocol.CodeTooLarge, bodySize > protocol.MaxBodySize)
	}
}

func TestValidateTitle(t *testing.T) {
	for title, isValid := range map[string]bool{
		"finale": true, "Am\u00e9lie <2>": true, strings.Repeat("a", protocol.MaxTitleLength): true,
		strings.Repeat("a", protocol.MaxTitleLength+1): false, "a\xff": false, "a\ufffd": false, "a\x00": false, "\x1b[2J": false, "a\u0085": false,
	} {
		if refusal := protocol.ValidateTitle(title); (refusal == nil) != isValid {
			t.Errorf("ValidateTitle(%q) = %v, expected valid = %t", title, refusal, isValid)
		}
	}
}
