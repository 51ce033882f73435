package process_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

func TestSavingsTakePeerBytesFromTheLedger(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	payer, payee := h.connectPair()
	h.redeemUntilFinal(payee, h.openChain(payer, payee, 100).buildRedeem(40, true))
	// The report claims more than twice the 40 chunks.
	testutil.RequireNoError(t, payer.Announce(client.Announce{Title: "finale"}))
	payer.Report(client.Report{PeerKiB: 100 * 256, OriginKiB: 1000})
	expected := fmt.Sprintf(",finale,%d,%d,%d,40,%d,10.48576,10.47856\n", 40*256<<10, 1000<<10, 100*256<<10, 40*earning)
	h.waitUntil("the report has reached the ledger", func() bool {
		output, _ := h.runCommand("savings --by title --csv --cdn-price 1000 --credit-value 2")
		return strings.HasSuffix(output, expected)
	})
	h.requireOutput("backup", true, "Archived")
	h.restoreFromArchive()
	h.requireOutput("savings --by day,title", true, `"finale"`)
	h.requireOutput("savings --cdn-price 0,02", false, `--cdn-price "0,02" is not a number`)
}

func TestViewerReadsOnlyItsOwnStatement(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	h.requireOutput("deposit alice 900 --reference invoice-1", true, "")
	h.requireOutput("adjust alice --class cash --amount=-200 --reference fix-1 --reason typo", true, "")
	readStatement := func(subject string) (statement history.Statement) {
		request := testutil.Must(http.NewRequestWithContext(h.ctx, http.MethodGet, "https://"+h.Config.Gateways[0].Address+"/v1/statement?account=alice", nil))
		request.Header.Set("Authorization", "Bearer "+h.issueToken(subject, time.Hour))
		response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: h.viewerTLS}}).Do(request)
		testutil.RequireNoError(t, err)
		defer response.Body.Close()
		testutil.RequireEqual(t, "status", response.StatusCode, http.StatusOK)
		testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(&statement))
		return statement
	}
	own := readStatement("alice")
	if own.ClosingTotal != 700 || len(own.Movements) != 2 || own.Movements[1].Change != -200 || own.Movements[1].Attribution != (history.Attribution{Reference: "fix-1"}) {
		t.Errorf("statement is %+v, expected a total of 700 and an adjustment with only its reference", own)
	}
	testutil.RequireEqual(t, "movements of another viewer", len(readStatement("bob").Movements), 0)
	h.requireOutput("statement alice", true, `reference "fix-1" reason "typo" operator "local`)
}
