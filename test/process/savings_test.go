package process_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/protocol"
)

func TestSavingsTakePeerBytesFromTheLedger(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	payer, payee := h.connectPair()
	h.redeemUntilFinal(payee, h.openChain(payer, payee, 100).buildRedeem(40, true))
	// The report claims more than twice the 40 chunks.
	testutil.RequireNoError(t, payer.Announce(client.Announce{Title: "finale"}))
	payer.Report(client.Report{PeerKiB: 100 * 256, OriginKiB: 1000})
	expected := fmt.Sprintf(",finale,%d,%d,%d,40,%d,10.48576,10.47856,0\n", 40*256<<10, 1000<<10, 100*256<<10, 40*earning)
	h.waitUntil("the report has reached the ledger", func() bool {
		output, _ := h.runCommand("savings --by title --csv --cdn-price 1000 --credit-value 2")
		return strings.HasSuffix(output, expected)
	})
	h.requireOutput("backup", true, "Archived")
	h.restoreFromArchive()
	h.requireOutput("savings --by day,title", true, `"finale"`)
	h.requireOutput("savings --cdn-price 0,02", false, `--cdn-price "0,02" is not a number`)
}

func TestSavingsCompareTheRolloutGroups(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	payer, payee := h.connectPair()
	h.redeemUntilFinal(payee, h.openChain(payer, payee, 100).buildRedeem(40, true))
	sendReport := func(report client.Report) {
		report.Platform, report.PlayMillis = protocol.PlatformShaka, 36_000
		payer.Report(report)
		h.readBalance(payer) // Its frame takes the report.
	}
	waitForRow := func(arguments, expected string) {
		h.waitUntil("savings has the row "+expected, func() bool {
			output, _ := h.runCommand("savings " + arguments)
			return strings.Contains(strings.Join(strings.Fields(output), " "), expected)
		})
	}
	sendReport(client.Report{
		PlayedKiB: 18_000, LowBufferMillis: 360, RebufferMillis: 36, StallCount: 1, StartupMillis: 500,
		OriginKiB: 40 * 256, PeerKiB: 40 * 256, LocalKiB: 20 * 256, TURNKiB: 10 * 256,
		DirectPairCount: 2, TURNPairCount: 1, FailedPairCount: 1,
	})
	h.requireOutput("settings --rollout 0", true, "")
	h.waitUntil("the viewer is outside the rollout", func() bool {
		var refusal *protocol.Error
		err := payer.Call(h.ctx, &protocol.FindPeers{Count: 1}, new(protocol.Peers))
		return errors.As(err, &refusal) && refusal.Reason == protocol.CodeDisabled
	})
	sendReport(client.Report{PlayedKiB: 9000, OriginKiB: 9000})
	const peersRow = "peers 0.0 4.10 1.00% 0.100% 100.00 0.50 s 1.049 50.0% 50.0% 25.0% 75.0%"
	const controlRow = "control 0.0 2.05 0.00% 0.000% 0.00 - 0.922 0.0% - - -"
	waitForRow("", peersRow+" "+controlRow)
	// A quarter of the 40 chunks was relayed.
	waitForRow("--csv --by title --cdn-price 1000", ",7.86432,7.86432,2621440")

	h.requireOutput("backup", true, "Archived")
	h.restoreFromArchive()
	waitForRow("--compare platform", "shaka "+peersRow+" shaka "+controlRow)
	waitForRow("--compare network --csv", "other,control,36000,")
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
