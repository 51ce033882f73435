package minting_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/delivery"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/planted"
)

const (
	mintedAmount   = 1 << 40
	forgedOperator = "billing"
	// counterSize is the encoded size of the two counters that follow a title.
	counterSize = 16
)

// findEncodableText returns prefix with the first number for which encode yields bytes that JSON preserves.
func findEncodableText[ID ~[16]byte](prefix string, encode func(string) ID) string {
	for number := 0; ; number++ {
		text := fmt.Sprint(prefix, number)
		if id := [16]byte(encode(text)); utf8.Valid(id[:]) {
			return text
		}
	}
}

// buildMintingReport returns deliveries whose operation, after JSON has replaced each invalid byte
// with three, is 65,536 bytes longer than the offset of its first title. A wrapped body size then
// makes that title the next request: a deposit to account. Three headers of an unknown type, each
// with a size that is valid UTF-8, make the remaining bytes well-formed requests as well.
func buildMintingReport(account payword.AccountID, reference string) []op.Delivery {
	const headerSize = len(account) + protocol.HeaderSize
	appendHeader := func(title []byte, bodySize int) []byte {
		return binary.LittleEndian.AppendUint16(append(title, make([]byte, headerSize-2)...), uint16(bodySize))
	}
	deposit := protocol.AppendMessage(make([]byte, len(account)), 1, &op.Request{
		Operation: &op.Deposit{Account: account, Reference: op.HashReference(reference), Amount: mintedAmount, Class: payword.Cash},
		Operator:  forgedOperator, Note: codec.Append(nil, &op.Note{Reference: reference}),
	})
	remainingSize := 1<<16 - len(deposit) - 3*headerSize
	bodySizes := []int{0x5400, 0x5500, remainingSize - 0x5400 - 0x5500}
	for !utf8.Valid(appendHeader(nil, bodySizes[2])) {
		bodySizes = []int{bodySizes[0] + 1, bodySizes[1] + 1, bodySizes[2] - 2}
	}
	var titles []string
	for index, prefix := range [][]byte{deposit, nil, nil} {
		paddingSize := bodySizes[index] - counterSize
		if index < len(bodySizes)-1 {
			paddingSize-- // The body ends with the length of the next header's title.
		}
		titles = appendPaddingTitles(append(titles, string(appendHeader(prefix, bodySizes[index]))), paddingSize)
	}
	deliveries := make([]op.Delivery, len(titles))
	for index, title := range titles {
		deliveries[index] = op.Delivery{Title: title, PeerKiB: 1}
	}
	return deliveries
}

// appendPaddingTitles appends distinct titles whose deliveries have exactly size bytes after JSON.
func appendPaddingTitles(titles []string, size int) []string {
	const invalidCount, shortestSize = protocol.MaxTitleLength - 4, 1 + 4 + counterSize
	const expandedSize = shortestSize + 1 + 3*invalidCount
	for size > 0 {
		suffix, rowSize := "", shortestSize
		if size >= expandedSize+shortestSize {
			suffix, rowSize = strings.Repeat("\xff", invalidCount), expandedSize
		} else if size < 2*shortestSize {
			suffix, rowSize = strings.Repeat("a", size-shortestSize), size
		}
		titles, size = append(titles, fmt.Sprintf("%04d%s", len(titles), suffix)), size-rowSize
	}
	return titles
}

// reportAsViewers has accounts without funds report deliveries, and returns once the gateway has sent them in one batch.
func (f *fixture) reportAsViewers(deliveries []op.Delivery) {
	// A gateway sends its first batch this long after its start, and its last one when it stops.
	const sendInterval, titlesPerAccount = 5 * time.Second, 40
	testutil.RequireNoError(f.t, f.Terminate(gatewayIdentity))
	for isOneBatch := false; !isOneBatch; {
		start := time.Now()
		testutil.RequireNoError(f.t, f.Restart(gatewayIdentity))
		testutil.RequireNoError(f.t, f.WaitUntilReady(f.ctx, gatewayIdentity))
		for index, share := range slices.Collect(slices.Chunk(deliveries, titlesPerAccount)) {
			var frame []byte
			for _, delivery := range share {
				frame = protocol.AppendMessage(protocol.AppendMessage(frame, 0, &protocol.Announce{Title: delivery.Title}), 0, &protocol.Report{PeerKiB: 1})
			}
			v := f.connectViewer(fmt.Sprint("attacker-", index))
			testutil.Must(v.exchangeFrame(frame))
			_ = v.socket.CloseNow()
		}
		isOneBatch = time.Since(start) < sendInterval
		testutil.RequireNoError(f.t, f.Terminate(gatewayIdentity))
	}
}

func (f *fixture) reportAsGateway(deliveries []op.Delivery) {
	// A gateway names the reporters itself, so their quota of titles does not stop it.
	reports := make([]delivery.Delivery, len(deliveries))
	for index := range reports {
		reports[index] = delivery.Delivery{Delivery: deliveries[index], Reporter: f.deriveAccountID(fmt.Sprint("reporter-", index))}
	}
	var answer wire.ControlAnswer[struct{}]
	testutil.RequireNoError(f.t, f.loadNetwork(gatewayIdentity).CallBroker(f.ctx, f.Config.Brokers[0], wire.MethodReportDeliveries, reports, &answer))
}

// mintCredit attacks through report, and returns the beneficiary with its cash.
func (f *fixture) mintCredit(name string, report func([]op.Delivery)) (subject, reference string, cash int64) {
	subject, reference = findEncodableText(name, f.deriveAccountID), findEncodableText(name, op.HashReference)
	report(buildMintingReport(f.deriveAccountID(subject), reference))
	return subject, reference, testutil.Must(f.admin.GetBalances(f.ctx, []string{subject}))[0].Cash
}

// Each list removes one barrier.
var (
	truncatingEncoder = []planted.Bug{
		{File: "../protocol/frame.go", Original: "if bodySize > MaxBodySize {", Replacement: "if false {"},
		{File: "rpc/router/router.go", Original: "message.CheckRequest(); refusal != nil", Replacement: "message.CheckRequest(); false"},
	}
	unvalidatedText = []planted.Bug{
		{File: "gateway/hub/swarm.go", Original: "protocol.ValidateTitle(announce.Title)", Replacement: "nil"},
		{File: "broker/control/savings.go", Original: "validateDeliveries(deliveries);", Replacement: "validateDeliveries(nil);"},
	}
	missingAuthorization = []planted.Bug{
		{File: "broker/pipeline/authorize.go", Original: "case definition.Sender != op.SenderBroker:", Replacement: "case definition.Sender == op.SenderBroker:\nreturn nil"},
	}
)

func TestEachBarrierAloneStopsMinting(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		bugs         []planted.Bug
		expectedCash int64
	}{
		"no barrier":         {slices.Concat(truncatingEncoder, unvalidatedText, missingAuthorization), mintedAmount},
		"only the encoder":   {slices.Concat(unvalidatedText, missingAuthorization), 0},
		"only validation":    {slices.Concat(truncatingEncoder, missingAuthorization), 0},
		"only authorization": {slices.Concat(truncatingEncoder, unvalidatedText), 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, cluster.Options{Executable: planted.BuildExecutable(t, testCase.bugs...)})
			for sender, report := range map[string]func([]op.Delivery){"viewer": f.reportAsViewers, "gateway": f.reportAsGateway} {
				_, _, cash := f.mintCredit(sender, report)
				testutil.RequireEqual(t, "cash minted by a "+sender, cash, testCase.expectedCash)
			}
		})
	}
}
