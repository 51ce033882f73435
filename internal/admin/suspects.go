package admin

import "github.com/novellastream/chunkpay/payword"

const (
	// PathSuspects answers with a SuspectList.
	PathSuspects = "/v1/suspects"
	// MaxSuspects is the limit on SuspectList.Suspects.
	MaxSuspects = 1000
)

// SuspectList holds the accounts that attract viewers and mostly do not serve them.
type SuspectList struct {
	// Suspects is in descending order of Weight.
	Suspects []Suspect `json:"suspects"`
	// IsTruncated reports that there are more than MaxSuspects.
	IsTruncated bool `json:"truncated"`
	// MissingBrokers did not answer, so the evidence of their trackers is left out.
	MissingBrokers []uint16 `json:"missing_brokers"`
}

// Suspect is the evidence on one account, from the trackers that suspect it.
type Suspect struct {
	Account payword.AccountID `json:"account_id"`
	// Weight is the weight of the negative reports less that of the positive ones.
	Weight float64 `json:"weight"`
	// These count the reports of the last 10 minutes by protocol.PairResult. A tracker keeps at most 16.
	ServedCount int `json:"served_count"`
	UnusedCount int `json:"unused_count"`
	FailedCount int `json:"failed_count"`
	// ConnectionCount is the number of its connections that are in a swarm.
	ConnectionCount int `json:"connection_count"`
}
