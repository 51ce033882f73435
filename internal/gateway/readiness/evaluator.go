// Package readiness decides when a gateway leaves its viewers to the other hosts. A gateway
// cannot tell its own failure from one that all hosts share, so it asks the others, and
// withdraws only if one of them does better. See journal/decisions/gateway-health.md.
package readiness

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// probeDelay lets a change of leader, or a start, pass without any probe.
	probeDelay = time.Second
	// staleStateTime exceeds the 2 s in which an idle gateway notices a silent broker. Until
	// then, another host may not yet know that the whole ledger is down.
	staleStateTime = 2200 * time.Millisecond
	// recoveryTime exceeds a router's dial timeout. After an outage of the whole ledger, another
	// host may reach the brokers that much sooner.
	recoveryTime = 5 * time.Second
	// alternateHostTimeout is the time without evidence after which a gateway returns.
	alternateHostTimeout = 3 * time.Second
	probeInterval        = 500 * time.Millisecond
	probeTimeout         = time.Second
	probesPerRound       = 3
	// maxAlternateOccupancy keeps viewers from being sent to hosts that are full.
	maxAlternateOccupancy = 0.95
)

// State is what one gateway tells another about itself.
type State struct {
	// IsReady is true if the gateway accepts logins.
	IsReady          bool `json:"ready"`
	ServedShardCount int  `json:"served_shards"`
	// ServedShardsDigest is the result of DigestShards.
	ServedShardsDigest string `json:"served_shards_digest"`
	// Occupancy is the share of the host's connections that is in use.
	Occupancy float64 `json:"occupancy"`
	// IsCongested is true if the gateway has recently been slow to answer, or turns new viewers away.
	IsCongested bool `json:"congested"`
	// KeysDigest identifies the usable login keys in any order, and KeysAge is the time since they were fetched.
	KeysDigest string        `json:"usable_keys_digest"`
	KeysAge    time.Duration `json:"keys_age_ns"`
}

// OwnState is what a gateway knows about itself.
type OwnState struct {
	State
	LacksShards, LacksKeys, HasKeyFetchFailed bool
}

// Cause is the reason for a withdrawal, and the label of its metric.
type Cause string

// The causes.
const (
	NoCause        Cause = ""
	CauseLedger    Cause = "ledger"
	CauseLoginKeys Cause = "login_keys"
)

// DigestShards identifies a list of shards in ascending order.
func DigestShards(shards []uint16) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, shards)))
}

// compareShards is positive if s should serve in place of other. The digests decide between equally
// many shards, because brokers hand their shards over only once their gateways have withdrawn.
func (s State) compareShards(other State) int {
	return cmp.Or(cmp.Compare(s.ServedShardCount, other.ServedShardCount), cmp.Compare(s.ServedShardsDigest, other.ServedShardsDigest))
}

// findCause returns what other can serve, and own cannot.
func (own OwnState) findCause(other State) Cause {
	switch {
	case !other.IsReady || other.Occupancy > maxAlternateOccupancy:
	case other.compareShards(own.State) > 0:
		return CauseLedger
	case own.LacksKeys, own.HasKeyFetchFailed && own.KeysDigest != other.KeysDigest && other.KeysAge < own.KeysAge && other.compareShards(own.State) == 0:
		return CauseLoginKeys
	}
	return NoCause
}

// Withdrawal says why a gateway has withdrawn. Its zero value says that it has not.
type Withdrawal struct {
	Cause Cause
	// AlternateHost is the address of a host that does better.
	AlternateHost string
	// ShedsViewers is true if the gateway also disconnects its viewers. It does so only without the
	// ledger, and while neither host is congested: an overloaded process misses its brokers' replies
	// too, and the handshakes of its viewers would overload the next host.
	ShedsViewers bool
}

// Evaluator follows one gateway process. One goroutine uses it.
type Evaluator struct {
	ReadOwnState func() OwnState
	// ListAddresses returns a new slice of addresses at which other hosts may answer.
	ListAddresses func() []string
	FetchState    func(ctx context.Context, address string) (State, error)

	withdrawal Withdrawal
	// Each time is zero unless its condition has held ever since.
	impairedSince, lackingShardsSince, evidenceSince time.Time
	lastProbeAt, lastEvidenceAt                      time.Time
	// isOutageShared is true if the other hosts have also lacked shards.
	isOutageShared bool
}

func trackCondition(since *time.Time, holds bool, now time.Time) {
	if !holds {
		*since = time.Time{}
	} else if since.IsZero() {
		*since = now
	}
}

// Review returns the current withdrawal. Only for an impaired gateway does it ask other hosts.
func (j *Evaluator) Review(ctx context.Context) Withdrawal {
	own, now := j.ReadOwnState(), time.Now()
	trackCondition(&j.lackingShardsSince, own.LacksShards, now)
	trackCondition(&j.impairedSince, own.LacksShards || own.LacksKeys || own.HasKeyFetchFailed, now)
	j.isOutageShared = j.isOutageShared && own.LacksShards
	if j.impairedSince.IsZero() || j.withdrawal.Cause == CauseLedger && !own.LacksShards {
		j.withdrawal = Withdrawal{}
	}
	if j.impairedSince.IsZero() || now.Sub(j.impairedSince) < probeDelay || now.Sub(j.lastProbeAt) < probeInterval {
		return j.withdrawal
	}
	isViewCurrent := own.LacksShards && now.Sub(j.lackingShardsSince) >= staleStateTime
	if !isViewCurrent && !own.LacksKeys && !own.HasKeyFetchFailed {
		return j.withdrawal
	}
	j.lastProbeAt = now
	evidence, hasAnswer := j.findEvidence(ctx, own)
	trackCondition(&j.evidenceSince, evidence.Cause == CauseLedger, now)
	switch {
	case evidence.Cause == NoCause:
		j.isOutageShared = j.isOutageShared || own.LacksShards && hasAnswer
		if now.Sub(j.lastEvidenceAt) >= alternateHostTimeout {
			j.withdrawal = Withdrawal{}
		}
	case evidence.Cause == CauseLoginKeys, j.withdrawal.Cause == CauseLedger, isViewCurrent && (!j.isOutageShared || now.Sub(j.evidenceSince) >= recoveryTime):
		j.withdrawal, j.lastEvidenceAt = evidence, now
	}
	return j.withdrawal
}

// findEvidence asks the last witness and a few random hosts. hasAnswer is true if any is ready.
func (j *Evaluator) findEvidence(ctx context.Context, own OwnState) (evidence Withdrawal, hasAnswer bool) {
	addresses := j.ListAddresses()
	rand.Shuffle(len(addresses), func(a, b int) { addresses[a], addresses[b] = addresses[b], addresses[a] })
	if index := slices.Index(addresses, j.withdrawal.AlternateHost); index >= 0 {
		addresses[0], addresses[index] = addresses[index], addresses[0]
	}
	addresses = addresses[:min(len(addresses), probesPerRound)]
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	type answer struct {
		address string
		state   State
	}
	answers := make(chan answer, len(addresses))
	for _, address := range addresses {
		go func() {
			state, err := j.FetchState(ctx, address)
			state.IsReady = state.IsReady && err == nil
			answers <- answer{address, state}
		}()
	}
	for range addresses {
		other := <-answers
		// This gateway may have recovered while it waited.
		if cause := own.findCause(other.state); cause != NoCause && j.ReadOwnState().findCause(other.state) == cause {
			return Withdrawal{cause, other.address, cause == CauseLedger && !own.IsCongested && !other.state.IsCongested}, true
		}
		hasAnswer = hasAnswer || other.state.IsReady
	}
	return Withdrawal{}, hasAnswer
}
