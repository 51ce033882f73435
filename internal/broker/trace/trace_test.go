package trace

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
)

var payee = payword.AccountID{1}

func buildRecord(kind Kind, sequence uint64, index uint16) Record {
	return Record{
		Kind: kind, Payee: payee, Chain: payword.ChainID{Sequence: sequence}, Index: index, NetPrice: 90,
		UnixSeconds: uint32(time.Now().Unix()),
	}
}

func buildTraffic(count int) []Record {
	records := make([]Record, count)
	for index := range records {
		records[index].UnixSeconds = uint32(time.Now().Unix())
	}
	return records
}

func describeChains(trace *admin.Trace) (text string) {
	for _, chain := range trace.Chains {
		text += fmt.Sprintf("[%d %s %d]", chain.Chain.Sequence, chain.State, chain.Earned)
	}
	return text
}

func TestTraceClaimsNoMissingRedemptionBeyondItsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		payerLeader, payeeLeader, startTime := NewRecorder(), NewRecorder(), time.Now().UTC()
		merge := func(missingBrokers ...uint16) *admin.Trace {
			return MergeFindings(payee, []Findings{payeeLeader.FindRecords(payee), payerLeader.FindRecords(payee)}, missingBrokers)
		}
		time.Sleep(time.Minute)
		for sequence := range uint64(3) {
			payerLeader.AddRecords([]Record{buildRecord(KindOpened, sequence, 0), buildRecord(KindOpened, sequence, 0)}, nil)
		}
		payeeLeader.AddRecords(
			[]Record{buildRecord(KindRedeemed, 0, 2), buildRecord(KindClosed, 0, 3), buildRecord(KindRedeemed, 1, 1)},
			[]Record{buildRecord(KindRefused, 2, 9)},
		)
		testutil.RequireEqual(t, "chains", describeChains(merge()), "[2 unredeemed 0][1 redeemed 90][0 closed 270]")
		testutil.RequireEqual(t, "start of the chains", merge().ChainsSince, startTime)
		testutil.RequireEqual(t, "chains without a broker", describeChains(merge(3)), "[2 unknown 0][1 redeemed 90][0 closed 270]")

		time.Sleep(time.Minute)
		payeeLeader.AddRecords(buildTraffic(chainRecordCount), nil)
		testutil.RequireEqual(t, "chains after the traffic", describeChains(merge()), "[2 unknown 0][1 unknown 0][0 unknown 0]")
		testutil.RequireEqual(t, "start of the chains after it", merge().ChainsSince, time.Now().Add(time.Second).UTC())
		testutil.RequireEqual(t, "count of refusals after it", len(merge().Refusals), 1)
		testutil.RequireEqual(t, "start of the refusals after it", merge().RefusalsSince, startTime)

		payerLeader.SetBrokers([]uint16{1, 2})
		payerLeader.SetBrokers([]uint16{1, 2, 3})
		testutil.RequireEqual(t, "start of the refusals after an addition", merge().RefusalsSince, startTime)
		payerLeader.SetBrokers([]uint16{1, 3})
		testutil.RequireEqual(t, "start of the refusals after a removal", merge().RefusalsSince, time.Now().UTC())
	})
}

func TestBusyAccountGetsItsLatestRecordsAndTheirStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := NewRecorder()
		for sequence := range uint64(maxFoundCount + 10) {
			time.Sleep(time.Second)
			recorder.AddRecords([]Record{buildRecord(KindOpened, sequence, 0)}, nil)
		}
		findings := recorder.FindRecords(payee)
		testutil.RequireEqual(t, "count of records", len(findings.Chains), maxFoundCount)
		oldest := findings.Chains[maxFoundCount-1]
		testutil.RequireEqual(t, "oldest chain", oldest.Chain.Sequence, 10)
		testutil.RequireEqual(t, "start", findings.ChainsSince.Unix(), int64(oldest.UnixSeconds)+1)
	})
}

func TestSearchDuringPaymentsFindsConsecutiveRecords(t *testing.T) {
	testutil.RequireEqual(t, "size of a record", unsafe.Sizeof(Record{}), 64)
	small := ring{pages: make([]*[recordsPerPage]Record, 3)}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for sequence := range uint64(2000) {
			small.add(append(buildTraffic(99), buildRecord(KindOpened, sequence, 0)))
		}
	})
	for range 200 {
		found, _ := small.findRecords(payee, maxFoundCount)
		for index, record := range found {
			testutil.RequireEqual(t, "sequence", record.Chain.Sequence, found[0].Chain.Sequence-uint64(index))
		}
	}
}

// BenchmarkFindRecords searches full rings.
func BenchmarkFindRecords(b *testing.B) {
	recorder := NewRecorder()
	recorder.AddRecords(buildTraffic(chainRecordCount), buildTraffic(refusalRecordCount))
	for b.Loop() {
		recorder.FindRecords(payee)
	}
}
