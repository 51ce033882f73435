// Package health observes every role of a cluster and evaluates what is wrong, for
// `chunkpay status` and its page. It reads nothing about any one account.
package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/config"
)

// Level is the severity of a state.
type Level string

// The levels. Unknown is for what is not checked, and is no problem.
const (
	OK       Level = "ok"
	Unknown  Level = "unknown"
	Warning  Level = "warning"
	Critical Level = "critical"
)

var levelRanks = map[Level]int{Warning: 1, Critical: 2}

// Report is the state of a cluster at one time.
type Report struct {
	ClusterID string    `json:"cluster_id"`
	Time      time.Time `json:"time"`
	// Level is that of the worst problem, or OK.
	Level Level `json:"level"`
	// Problems is ordered with the worst first.
	Problems []Problem `json:"problems"`
	Rates    Rates     `json:"rates"`
	// Components has one element for each node, and one for the audit.
	Components []Component `json:"components"`
	// Status is empty if no broker has answered.
	admin.Status
}

// Problem says what is wrong and what to do.
type Problem struct {
	Level   Level  `json:"level"`
	Summary string `json:"summary"`
	// Detail holds the errors behind the summary.
	Detail string `json:"detail,omitempty"`
	Advice string `json:"advice"`
	// IsAdvisory marks a warning that waiting does not end, and that need not stop a rolling restart.
	IsAdvisory bool `json:"advisory,omitempty"`
}

// Component is the state of one part of the cluster.
type Component struct {
	Role    config.Role `json:"role"`
	Name    string      `json:"name"`
	Address string      `json:"address,omitempty"`
	Level   Level       `json:"level"`
	State   string      `json:"state"`
}

// Rates describes the time since the previous observation. A nil value is not known.
type Rates struct {
	ViewerCount *float64 `json:"viewer_count"`
	// RequestsPerSecond counts each chain of an open and each redemption, as a load run does.
	RequestsPerSecond *float64 `json:"requests_per_second"`
	RefusalsPerSecond *float64 `json:"refusals_per_second"`
	TokensPerSecond   *float64 `json:"tokens_per_second"`
	// PeerShare and RebufferShare are fractions of what players reported in the last
	// ReportSeconds, which grow to a minute.
	ReportSeconds float64  `json:"report_seconds"`
	PeerShare     *float64 `json:"peer_share"`
	RebufferShare *float64 `json:"rebuffer_share"`
	// LatencyP99Seconds covers a viewer's request from its arrival at a gateway's host to its
	// reply. It is the upper bound of a histogram bucket. Above the last
	// bucket, it is that bucket's bound, and LatencyIsAbove is set.
	LatencyP99Seconds *float64 `json:"latency_p99_seconds"`
	LatencyIsAbove    bool     `json:"latency_is_above,omitempty"`
	// LedgerLatencyP99Seconds is such a bound for the brokers' part.
	LedgerLatencyP99Seconds *float64 `json:"ledger_latency_p99_seconds"`
	// ReplicationDelaySeconds is the fastest recent commit of the slowest shard, or 0.
	ReplicationDelaySeconds float64  `json:"replication_delay_seconds"`
	GatewayHeadroom         Headroom `json:"gateway_headroom"`
	BrokerHeadroom          Headroom `json:"broker_headroom"`

	overloadsPerSecond float64
	// medianSyncSeconds is the upper bound of a histogram bucket, or 0.
	medianSyncSeconds float64
}

// Summary returns the worst problem in one sentence.
func (r *Report) Summary() string {
	if len(r.Problems) == 0 {
		return "Everything is serving."
	}
	return r.Problems[0].Summary
}

// IsSettled reports whether every problem is advisory.
func (r *Report) IsSettled() bool {
	return !slices.ContainsFunc(r.Problems, func(problem Problem) bool { return !problem.IsAdvisory })
}

func (r *Report) addProblem(level Level, summary, detail, advice string) {
	r.insertProblem(Problem{level, summary, detail, advice, false})
}

func (r *Report) addAdvisory(summary, detail, advice string) {
	r.insertProblem(Problem{Warning, summary, detail, advice, true})
}

func (r *Report) insertProblem(problem Problem) {
	r.Problems = append(r.Problems, problem)
	slices.SortStableFunc(r.Problems, func(a, b Problem) int { return cmp.Compare(levelRanks[b.Level], levelRanks[a.Level]) })
	r.Level = r.Problems[0].Level
}

func (r *Report) addComponent(role config.Role, name, address string, level Level, state string) {
	r.Components = append(r.Components, Component{role, name, address, level, state})
}

// formatCount returns a phrase such as "1 viewer" or "3 viewers".
func formatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
