package payword

import (
	"crypto/subtle"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/multisha"
)

// HashJob holds the arguments of one call of [HashToken].
type HashJob struct {
	Salt               Salt
	Token              Token
	Index, TargetIndex uint16
}

// HashTokens replaces the Token of each job with the result of [HashToken]. On
// processors with AVX-512 or the SHA extensions, it is several times faster for many jobs.
func HashTokens(jobs []HashJob) {
	laneCount := multisha.CountChainLanes()
	if laneCount == 0 || len(jobs) == 1 {
		for index := range jobs {
			job := &jobs[index]
			job.Token = HashToken(job.Salt, job.Token, job.Index, job.TargetIndex)
		}
		return
	}
	var lanes multisha.ChainLanes
	var running [multisha.LaneCount]*HashJob
	var remainingCounts [multisha.LaneCount]int
	// Each pass gives the free lanes new jobs, and runs until a job ends.
	for {
		stepCount := 0
		for lane := range laneCount {
			for running[lane] == nil && len(jobs) > 0 {
				if job := &jobs[0]; job.Index > job.TargetIndex {
					running[lane], remainingCounts[lane] = job, int(job.Index-job.TargetIndex)
					lanes.SetLane(lane, (*[16]byte)(&job.Salt), uint32(job.Index), (*multisha.Digest)(&job.Token))
				}
				jobs = jobs[1:]
			}
			if running[lane] != nil && (stepCount == 0 || remainingCounts[lane] < stepCount) {
				stepCount = remainingCounts[lane]
			}
		}
		if stepCount == 0 {
			return
		}
		lanes.Advance(stepCount)
		for lane, job := range running[:laneCount] {
			if remainingCounts[lane] -= stepCount; job != nil && remainingCounts[lane] == 0 {
				lanes.ReadLane(lane, (*multisha.Digest)(&job.Token))
				running[lane] = nil
			}
		}
	}
}

// Check is the verification of one redemption by a broker.
type Check struct {
	Redemption *Redemption
	// IsShort marks a redemption that lacks the tag of its anchor, and the anchor's token if ImpliesAnchorToken holds.
	IsShort bool
	// TagValid reports whether the anchor was issued for the terms.
	TagValid bool
	// TokenValid reports whether TagValid holds and VerifyToken would succeed.
	TokenValid bool
	// ReceiptTag is the tag of the redemption's index and token. It is set if
	// TokenValid holds and the redemption is not final.
	ReceiptTag Tag
}

// CountHashes returns the number of hashes that verify the token.
func (r *Redemption) CountHashes() int {
	return min(int(max(r.Index, r.Anchor.Index)-min(r.Index, r.Anchor.Index)), MaxChainLength)
}

// BatchAuthenticator does the work of an [Authenticator] for many anchors at
// once. It reuses its memory, and is not safe for concurrent use.
type BatchAuthenticator struct {
	key    *multisha.MACKey
	inputs multisha.Batch
	jobs   []HashJob
	// selected lists the checks that the current step concerns.
	selected []*Check
}

// NewBatchAuthenticator returns a BatchAuthenticator for macKey.
func NewBatchAuthenticator(macKey []byte) *BatchAuthenticator {
	return &BatchAuthenticator{key: multisha.NewMACKey(macKey)}
}

var tagInputSize = len(appendTagInput(nil, new(Terms), 0, new(Token)))

// appendTagInput appends what the tag of an anchor authenticates.
func appendTagInput(output []byte, terms *Terms, index uint16, token *Token) []byte {
	c := codec.NewEncoder(output)
	terms.Transcode(&c)
	c.Fields(34).Uint16(&index).Array32((*[32]byte)(token)).End()
	return c.Buffer()
}

// SaltSource holds the arguments of one call of [DeriveSalt].
type SaltSource struct {
	Session  SessionID
	Sequence uint32
	Position uint8
}

// DeriveSalts sets the salt of commitments[i] from sources[i].
func (a *BatchAuthenticator) DeriveSalts(commitments []Commitment, sources []SaltSource) {
	a.inputs.Reset(len(sources), saltInputSize)
	for index, source := range sources {
		appendSaltInput(a.inputs.Message(index)[:0], source.Session, source.Sequence, source.Position)
	}
	for index, digest := range a.inputs.Sum() {
		commitments[index].Terms.Salt = Salt(digest[:])
	}
}

// TagCommitments sets the tag of each commitment's anchor.
func (a *BatchAuthenticator) TagCommitments(commitments []Commitment) {
	a.inputs.Reset(len(commitments), tagInputSize)
	for index := range commitments {
		m := &commitments[index]
		appendTagInput(a.inputs.Message(index)[:0], &m.Terms, m.Anchor.Index, &m.Anchor.Token)
	}
	for index, mac := range a.inputs.SumMAC(a.key) {
		commitments[index].Anchor.Tag = Tag(mac[:])
	}
}

// checksPerPass keeps the hash inputs of CheckRedemptions within the cache.
const checksPerPass = 256

// CheckRedemptions sets the results of checks, none of which may be short. It hashes no token of a
// redemption whose tag is invalid.
func (a *BatchAuthenticator) CheckRedemptions(checks []Check) {
	a.CheckTags(checks)
	a.CheckTokens(checks)
}

// CheckTags is the first half of CheckRedemptions, and sets TagValid. For a short check, it instead completes
// the anchor with the valid tag, which must stay secret. The caller sets TagValid if [VerifyTagDigest] holds.
func (a *BatchAuthenticator) CheckTags(checks []Check) {
	for chunk := range slices.Chunk(checks, checksPerPass) {
		a.computeAnchorTokens(chunk)
		a.checkTags(chunk)
	}
}

// CheckTokens is the second half of CheckRedemptions, and sets the results of the checks with TagValid.
func (a *BatchAuthenticator) CheckTokens(checks []Check) {
	for chunk := range slices.Chunk(checks, checksPerPass) {
		a.checkTokens(chunk)
		a.issueReceipts(chunk)
	}
}

func (a *BatchAuthenticator) checkTags(checks []Check) {
	a.inputs.Reset(len(checks), tagInputSize)
	for index := range checks {
		r := checks[index].Redemption
		appendTagInput(a.inputs.Message(index)[:0], &r.Terms, r.Anchor.Index, &r.Anchor.Token)
	}
	macs := a.inputs.SumMAC(a.key)
	for index := range checks {
		check, tag := &checks[index], Tag(macs[index][:])
		*check = Check{Redemption: check.Redemption, IsShort: check.IsShort}
		if anchor := &check.Redemption.Anchor; check.IsShort {
			anchor.Tag = tag
		} else {
			check.TagValid = subtle.ConstantTimeCompare(tag[:], anchor.Tag[:]) == 1
		}
	}
}

func (a *BatchAuthenticator) checkTokens(checks []Check) {
	a.jobs, a.selected = a.jobs[:0], a.selected[:0]
	for index := range checks {
		check, r := &checks[index], checks[index].Redemption
		switch {
		case !check.TagValid || max(r.Index, r.Anchor.Index) > r.Terms.Length:
		case check.hasImpliedAnchorToken():
			// The tag covers the result of these hashes already.
			check.TokenValid = true
		default:
			job, _ := r.planHashing()
			a.jobs, a.selected = append(a.jobs, job), append(a.selected, check)
		}
	}
	HashTokens(a.jobs)
	for index, check := range a.selected {
		_, expected := check.Redemption.planHashing()
		check.TokenValid = a.jobs[index].Token == *expected
	}
}

// planHashing returns the job that hashes the later of the two tokens down to
// the earlier, and the earlier token.
func (r *Redemption) planHashing() (HashJob, *Token) {
	if r.Index < r.Anchor.Index {
		return HashJob{r.Terms.Salt, r.Anchor.Token, r.Anchor.Index, r.Index}, &r.Token
	}
	return HashJob{r.Terms.Salt, r.Token, r.Index, r.Anchor.Index}, &r.Anchor.Token
}

func (a *BatchAuthenticator) issueReceipts(checks []Check) {
	a.selected = a.selected[:0]
	for index := range checks {
		if check := &checks[index]; check.TokenValid && !check.Redemption.Final {
			a.selected = append(a.selected, check)
		}
	}
	a.inputs.Reset(len(a.selected), tagInputSize)
	for index, check := range a.selected {
		r := check.Redemption
		appendTagInput(a.inputs.Message(index)[:0], &r.Terms, r.Index, &r.Token)
	}
	for index, mac := range a.inputs.SumMAC(a.key) {
		a.selected[index].ReceiptTag = Tag(mac[:])
	}
}
