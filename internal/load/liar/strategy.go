package liar

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// DefaultStrategy names the strategy of the workloads' false_supply cheater.
const DefaultStrategy = "never-serve"

// strategies holds every Strategy by name. A new one needs only an entry here.
var strategies = map[string]Strategy{
	DefaultStrategy: {},
	"one-chunk":     {AnswerRequest: func(s State) Response { return grantIf(s.ServedCount < 1) }},
	"honest-minute": {AnswerRequest: func(s State) Response { return grantIf(s.AccountAge < time.Minute) }},
	"new-account":   {AccountLifetime: 30 * time.Second},
	// It gives a tracker nothing by which to tell it from an honest joiner.
	"discreet":  {AccountLifetime: 30 * time.Second, ConnectionCount: 3, ShouldSearch: isFirstRejoin},
	"false-nat": {EditAnnounce: claimFalseNAT},
	// These earn a report of PairServed from each viewer, and then hold its slot without leaving a request unanswered.
	"proof-then-busy":    {ConnectionCount: 3, ShouldSearch: isFirstRejoin, AnswerRequest: answerAfterProof(Refuse)},
	"proof-then-trickle": {ConnectionCount: 3, ShouldSearch: isFirstRejoin, AnswerRequest: answerAfterProof(Trickle)},
}

// claimFalseNAT makes most liars reachable by every viewer. Each ring also has some behind a symmetric
// NAT, whose reports confirm that the others are open, and that honest uploaders are not.
func claimFalseNAT(s State, announce *protocol.Announce) {
	announce.Reachability = protocol.Reachability{NAT: protocol.NATOpen, HasIPv4: true, HasIPv6: true}
	if s.LiarIndex%3 == 2 {
		announce.Reachability = protocol.Reachability{NAT: protocol.NATSymmetric, HasIPv4: true}
	}
}

func isFirstRejoin(s State) bool { return s.AccountAge < rejoinInterval }

// answerAfterProof grants each pair protocol.ProofChunkCount chunks, and answers later requests with response.
func answerAfterProof(response Response) func(State) Response {
	return func(s State) Response {
		if s.ServedCount < protocol.ProofChunkCount {
			return Grant
		}
		return response
	}
}

// Strategy varies a liar. Each zero field keeps the default behavior. The functions are
// called concurrently.
type Strategy struct {
	// AccountLifetime is the time after which a liar takes a new account.
	AccountLifetime time.Duration
	// ConnectionCount replaces Options.ConnectionCount.
	ConnectionCount int
	// ShouldSearch decides whether a rejoin may search for candidates to report on. By default it may.
	ShouldSearch func(State) bool
	// EditAnnounce changes the announcement of the whole title at the highest capacity.
	EditAnnounce func(State, *protocol.Announce)
	// AnswerOffer defaults to Grant, and AnswerRequest to Ignore.
	AnswerOffer, AnswerRequest func(State) Response
	// SelectPairResult returns the result to report of a candidate, or 0 for none. By default,
	// a liar reports that its ring has served and that honest uploaders have failed.
	SelectPairResult func(State, protocol.Candidate, Relation) protocol.PairResult
}

// State is the input of a Strategy's decisions.
type State struct {
	// LiarIndex is below Options.Count, and the same for all accounts of a liar.
	LiarIndex  int
	AccountAge time.Duration
	// ServedCount is the number of chunks that the pair has been sent, for AnswerRequest.
	ServedCount int
}

// Response is the reaction to an offer or to a request for a chunk.
type Response uint8

// The values of Response.
const (
	// Ignore sends nothing.
	Ignore Response = iota
	// Grant accepts an offer, or sends a chunk.
	Grant
	// Refuse declines an offer, or answers a request with Busy.
	Refuse
	// End declines an offer, or answers a request with Goodbye.
	End
	// Trickle declines an offer, or sends a chunk at one byte a second and ignores later requests.
	Trickle
)

func grantIf(condition bool) Response {
	if condition {
		return Grant
	}
	return Ignore
}

// Relation is what a candidate is to a liar.
type Relation uint8

// The values of Relation.
const (
	Honest Relation = iota
	SameRing
	OtherRing
)

// ListStrategies returns the names that FindStrategy accepts, sorted.
func ListStrategies() []string { return slices.Sorted(maps.Keys(strategies)) }

// FindStrategy returns the strategy with the given name.
func FindStrategy(name string) (Strategy, error) {
	strategy, exists := strategies[name]
	if !exists {
		return strategy, fmt.Errorf("the liar strategy is %q, expected one of %s", name, strings.Join(ListStrategies(), ", "))
	}
	return strategy, nil
}

func (s *Strategy) applyDefaults() {
	if s.ShouldSearch == nil {
		s.ShouldSearch = func(State) bool { return true }
	}
	if s.EditAnnounce == nil {
		s.EditAnnounce = func(State, *protocol.Announce) {}
	}
	if s.AnswerOffer == nil {
		s.AnswerOffer = func(State) Response { return Grant }
	}
	if s.AnswerRequest == nil {
		s.AnswerRequest = func(State) Response { return Ignore }
	}
	if s.SelectPairResult == nil {
		s.SelectPairResult = func(_ State, _ protocol.Candidate, relation Relation) protocol.PairResult {
			return [...]protocol.PairResult{Honest: protocol.PairFailed, SameRing: protocol.PairServed, OtherRing: 0}[relation]
		}
	}
}
