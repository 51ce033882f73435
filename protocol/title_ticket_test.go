package protocol

import (
	"bytes"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

func FuzzTitleTicketMessages(f *testing.F) {
	f.Add(codec.Append(nil, &IssueTitleTicket{Key: PeerKey{1}, Title: "sequel", Premium: true}))
	f.Add(codec.Append(nil, &TitleTicketIssued{TicketIssued: TicketIssued{Keys: []TicketKey{{2}}}, Generator: TitleGenerator{3}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, message := range []Message{new(IssueTitleTicket), new(TitleTicketIssued)} {
			if codec.Decode(body, message) == nil && !bytes.Equal(codec.Append(nil, message), body) {
				t.Errorf("%+v does not encode to its input %x", message, body)
			}
		}
	})
}
