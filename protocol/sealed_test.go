package protocol

import (
	"bytes"
	"encoding/base64"
	"strings"
	"testing"
)

func encodeMessages(messages ...Message) (frame []byte) {
	for _, message := range messages {
		frame = AppendMessage(frame, 1, message)
	}
	return frame
}

func TestDivideFirstFrame(t *testing.T) {
	hello, announce, join := &Hello{Version: Version, LoginToken: "token"}, &Announce{Title: "title"}, new(Join)
	joiner := []Message{hello, new(AcceptExtensions), new(GetDirectory), announce, new(IssueTicket), join}
	largestHello := &Hello{LoginToken: strings.Repeat("x", 1000)}
	largestHello.LoginToken += strings.Repeat("x", MaxSealedFrameSize-len(encodeMessages(largestHello, join)))
	for name, testCase := range map[string]struct{ frame, sealable, remainder []Message }{
		"a joiner":               {joiner, joiner, nil},
		"a ledger request":       {[]Message{hello, announce, new(GetBalance), join}, []Message{hello, announce, join}, []Message{new(GetBalance)}},
		"repeated types":         {[]Message{hello, join, join, hello}, []Message{hello, join}, []Message{join, hello}},
		"the largest token":      {[]Message{largestHello, join}, []Message{largestHello, join}, nil},
		"a larger token":         {frame: []Message{&Hello{LoginToken: largestHello.LoginToken + "x"}, join}},
		"no Join":                {frame: []Message{hello, announce}},
		"no Hello at the start":  {frame: []Message{announce, hello, join}},
		"a release":              {frame: []Message{hello, &Join{Release: true}}},
		"an earlier title's end": {frame: []Message{hello, new(Outcomes), announce, join}},
	} {
		divided := DivideFirstFrame(encodeMessages(testCase.frame...))
		if (divided == nil) != (testCase.sealable == nil) || divided != nil && (!bytes.Equal(divided.Sealable, encodeMessages(testCase.sealable...)) ||
			!bytes.Equal(divided.Remainder, encodeMessages(testCase.remainder...))) {
			t.Errorf("%s: DivideFirstFrame = %+v, expected %d and %d messages", name, divided, len(testCase.sealable), len(testCase.remainder))
		}
	}
}

func TestLargestSealedLoginFitsTheDefaultHeaderOfNginx(t *testing.T) {
	sealedLogin := bytes.Repeat([]byte{0xfb}, MaxSealedFrameSize+SealedLoginOverhead)
	subprotocols := EncodeSealedLogin(sealedLogin)
	if size := len("Sec-WebSocket-Protocol: " + strings.Join(subprotocols, ", ") + "\r\n"); size > 8<<10 {
		t.Errorf("the header has %d bytes, expected at most 8 KiB", size)
	}
	if !bytes.Equal(DecodeSealedLogin(subprotocols[2]), sealedLogin) {
		t.Error("the largest sealed login is not decoded")
	}
	for _, invalid := range []string{subprotocols[0], subprotocols[1], EncodeSealedLogin(append(sealedLogin, 0))[2], "sealed.AAAA", subprotocols[2][:300] + "!"} {
		if decoded := DecodeSealedLogin(invalid); decoded != nil {
			t.Errorf("DecodeSealedLogin(%.30q) has %d bytes, expected nil", invalid, len(decoded))
		}
	}
}

func TestParseGatewayKey(t *testing.T) {
	encoded := base64.StdEncoding.EncodeToString(make([]byte, GatewayKeySize))
	for text, expectedSize := range map[string]int{"": 0, " " + encoded + "\r\n": GatewayKeySize, encoded[:44]: -1, "!": -1} {
		if key, err := ParseGatewayKey(text); (err != nil) != (expectedSize < 0) || len(key) != max(expectedSize, 0) {
			t.Errorf("ParseGatewayKey(%q) = (%x, %v), expected the size %d", text, key, err, expectedSize)
		}
	}
}

func FuzzDivideFirstFrame(f *testing.F) {
	f.Add(encodeMessages(new(Hello), new(Announce), new(GetBalance), new(Join), new(Join)))
	f.Fuzz(func(t *testing.T, frame []byte) {
		divided := DivideFirstFrame(frame)
		if divided == nil {
			return
		}
		if len(divided.Sealable)+len(divided.Remainder) != len(frame) || divided.Join.Release {
			t.Fatalf("%x is divided into %+v", frame, divided)
		}
		remainingTypes := map[Type]bool{
			TypeHello: true, TypeAcceptExtensions: true, TypeGetDirectory: true, TypeAnnounce: true,
			TypeIssueTicket: true, TypeIssueTitleTicket: true, TypeJoin: true,
		}
		for rest := divided.Sealable; len(rest) > 0; {
			var message RawMessage
			if message, rest, _ = SplitMessage(rest); !remainingTypes[message.Type()] {
				t.Fatalf("the sealable part of %x has a forbidden or repeated type %d", frame, message.Type())
			}
			delete(remainingTypes, message.Type())
		}
	})
}
