// Package trace remembers the latest chains and redemptions that a broker has answered, so that support can tell
// an uploader why it was not paid.
//
// The ledger keeps no payee of an open chain and nothing of a refusal. An index by account would cost each payment
// a cache miss, so records go into rings of a fixed size, and the rare query searches all of them.
package trace

import (
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// The rings take 16 MiB each once they are full. Refusals have their own, so that they outlast a busy hour.
	chainRecordCount, refusalRecordCount = 1 << 18, 1 << 18
	// maxFoundCount is the most records that one ring returns for an account.
	maxFoundCount = 2000
)

// Kind says what a Record describes.
type Kind uint8

// The kinds of Record.
const (
	KindOpened Kind = iota
	KindRedeemed
	// KindClosed is an accepted final redemption.
	KindClosed
	KindRefused
)

// Record is one answer about a chain. It has the size of a cache line, and no pointer.
type Record struct {
	Payee, Payer payword.AccountID
	Chain        payword.ChainID
	UnixSeconds  uint32
	// NetPrice is what the payee earns for one token.
	NetPrice uint32
	Length   uint16
	// Index is the count of the chain's credited tokens or, for KindRefused, the index that was submitted.
	Index uint16
	Kind  Kind
	Code  protocol.Code
}

// Recorder holds the records of one broker. It is safe for concurrent use.
type Recorder struct {
	chains, refusals ring

	mutex sync.Mutex
	// startTime is the time before which the cluster has lost records, other than by overwriting them.
	startTime time.Time
	brokerIDs []uint16
}

// NewRecorder returns an empty Recorder.
func NewRecorder() *Recorder {
	r := &Recorder{startTime: time.Now()}
	r.chains.pages = make([]*[recordsPerPage]Record, chainRecordCount/recordsPerPage)
	r.refusals.pages = make([]*[recordsPerPage]Record, refusalRecordCount/recordsPerPage)
	return r
}

// AddRecords copies refusals, which have KindRefused, and chains, which have the other kinds.
func (r *Recorder) AddRecords(chains, refusals []Record) {
	r.chains.add(chains)
	r.refusals.add(refusals)
}

// SetBrokers receives the IDs of the cluster's brokers. One that is removed takes its records along.
func (r *Recorder) SetBrokers(ids []uint16) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.ContainsFunc(r.brokerIDs, func(id uint16) bool { return !slices.Contains(ids, id) }) {
		r.startTime = time.Now()
	}
	r.brokerIDs = ids
}

// Findings is what one broker knows about one payee.
type Findings struct {
	// Chains and Refusals have the newest record first.
	Chains, Refusals []Record
	// ChainsSince and RefusalsSince are the times from which no record is missing.
	ChainsSince, RefusalsSince time.Time
}

// FindRecords searches the rings for payee.
func (r *Recorder) FindRecords(payee payword.AccountID) (findings Findings) {
	findings.Chains, findings.ChainsSince = r.chains.findRecords(payee, maxFoundCount)
	findings.Refusals, findings.RefusalsSince = r.refusals.findRecords(payee, maxFoundCount)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	findings.ChainsSince = selectLater(findings.ChainsSince, r.startTime)
	findings.RefusalsSince = selectLater(findings.RefusalsSince, r.startTime)
	return findings
}

func selectLater(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}
