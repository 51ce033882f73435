package httpjson

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func readRedeem(t *testing.T, body string) (redeem protocol.Redeem, refusal *protocol.Error) {
	refusal = ReadBody(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body)), 128<<10, &redeem)
	return redeem, refusal
}

func TestListOfEmptyElementsIsRefusedBeforeItIsAllocated(t *testing.T) {
	for _, element := range []string{"{},", "0,", "null,"} {
		redeem, refusal := readRedeem(t, `{"redemptions":[`+strings.Repeat(element, 25_000)+`{}]}`)
		if refusal == nil || refusal.Reason != protocol.CodeTooLarge || len(redeem.Redemptions) > 0 {
			t.Errorf("element %q yields %d redemptions and the refusal %v, expected none and too_large", element, len(redeem.Redemptions), refusal)
		}
	}
}

func TestLargestRedeemIsRead(t *testing.T) {
	redemption := payword.Redemption{Terms: payword.Terms{Class: payword.Cash}, Final: true}
	body := testutil.Must(json.Marshal(protocol.Redeem{Redemptions: slices.Repeat([]payword.Redemption{redemption}, protocol.MaxRedemptionsPerRedeem)}))
	if redeem, refusal := readRedeem(t, string(body)); refusal != nil || len(redeem.Redemptions) != protocol.MaxRedemptionsPerRedeem {
		t.Errorf("read %d redemptions with the refusal %v, expected %d", len(redeem.Redemptions), refusal, protocol.MaxRedemptionsPerRedeem)
	}
}
