package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// Limits on the values of a workload.
const (
	maxViewerCount = 100_000_000
	maxTitleCount  = 10_000_000
	maxDuration    = 24 * 3600
	maxMean        = 1e9
	maxUploaders   = 64
	maxRingSize    = 1000
	// fractionTolerance admits fractions that were rounded, such as three of 0.333.
	fractionTolerance = 0.005
)

// validator collects one error for each invalid field.
type validator struct{ errors []error }

func (v *validator) failf(format string, arguments ...any) {
	v.errors = append(v.errors, fmt.Errorf(format, arguments...))
}

func checkRange[Number ~int | ~float64](v *validator, field string, value, lowest, highest Number) {
	if value < lowest || value > highest {
		v.failf("%s is %v, expected %v to %v", field, value, lowest, highest)
	}
}

func checkChoice[Text ~string](v *validator, field string, value Text, choices ...Text) (isValid bool) {
	if isValid = slices.Contains(choices, value); !isValid {
		v.failf("%s is %q, expected one of %q", field, value, choices)
	}
	return isValid
}

// checkFractions checks that the fractions of field divide the viewers.
func checkFractions(v *validator, field string, fractions []float64) {
	var sum float64
	for _, fraction := range fractions {
		checkRange(v, "a fraction of "+field, fraction, 0, 1)
		sum += fraction
	}
	if math.Abs(sum-1) > fractionTolerance {
		v.failf("the fractions of %s sum to %.4g, expected 1", field, sum)
	}
}

// Validate returns an error that names every field with an invalid value.
func (w *Workload) Validate() error {
	v := new(validator)
	checkRange(v, "duration_s", w.Duration, 1, maxDuration)
	checkRange(v, "catalog.title_count", w.Catalog.TitleCount, 1, maxTitleCount)
	checkRange(v, "catalog.zipf_exponent", w.Catalog.ZipfExponent, 0, 16)
	checkRange(v, "catalog.title_duration_s", w.Catalog.TitleDuration, 1, maxDuration)
	w.Viewers.validate(v)
	w.validateUploadClasses(v)
	w.validateRenditions(v)
	w.validateNetwork(v)
	w.Peering.validate(v)
	w.Cheaters.validate(v)
	for index, event := range w.Events {
		event.validate(v, fmt.Sprintf("events[%d].", index), w.Duration)
	}
	checkRange(v, "viewers.initial_count plus the count of all join events", w.CountViewers(), 1, maxViewerCount)
	return errors.Join(v.errors...)
}

func (s Viewers) validate(v *validator) {
	checkRange(v, "viewers.initial_count", s.InitialCount, 0, maxViewerCount)
	checkRange(v, "viewers.mean_session_s", s.MeanSession, 1, maxMean)
	checkRange(v, "viewers.seeks_per_hour", s.SeeksPerHour, 0, 3600)
	checkRange(v, "viewers.abrupt_exit_fraction", s.AbruptExitFraction, 0, 1)
	checkRange(v, "viewers.return_fraction", s.ReturnFraction, 0, 1)
	checkRange(v, "viewers.mean_return_s", s.MeanReturn, 0, maxMean)
	checkRange(v, "viewers.low_balance_fraction", s.LowBalanceFraction, 0, 1)
}

func (w *Workload) validateUploadClasses(v *validator) {
	var fractions []float64
	for index, class := range w.UploadClasses {
		prefix := fmt.Sprintf("upload_classes[%d].", index)
		checkRange(v, prefix+"upload_mbit_s", class.UploadMbps, 0, maxLinkMbps)
		checkRange(v, prefix+"cache_mib", class.CacheMiB, 0, 1<<20)
		checkRange(v, prefix+"mean_linger_s", class.MeanLinger, 0, maxDuration)
		fractions = append(fractions, class.Fraction)
	}
	checkRange(v, "the length of upload_classes", len(w.UploadClasses), 1, math.MaxUint8)
	if len(fractions) > 0 {
		checkFractions(v, "upload_classes", fractions)
	}
}

func (p Peering) validate(v *validator) {
	if p == (Peering{}) {
		return // Only the bench driver needs this section.
	}
	checkRange(v, "peering.peer_share", p.PeerShare, 0, 1)
	checkRange(v, "peering.uploaders_per_viewer", p.UploadersPerViewer, 1, maxUploaders)
	checkRange(v, "peering.mean_pair_lifetime_s", p.MeanPairLifetime, 1, maxMean)
	checkRange(v, "peering.uploader_zipf_exponent", p.UploaderZipfExponent, 0, 16)
}

func (c Cheaters) validate(v *validator) {
	var sum float64
	for _, quota := range c.ListQuotas() {
		checkRange(v, "cheaters."+string(quota.Behavior), quota.Fraction, 0, 1)
		sum += quota.Fraction
	}
	if sum > 1+fractionTolerance {
		v.failf("the fractions of cheaters sum to %.4g, expected at most 1", sum)
	}
	checkRange(v, "cheaters."+string(FalseSupply), c.FalseSupply, 0, 1)
	if c.Ring > 0 || c.FalseSupply > 0 {
		checkRange(v, "cheaters.ring_size", c.RingSize, 2, maxRingSize)
	}
}

func (e Event) validate(v *validator, prefix string, duration Seconds) {
	checkRange(v, prefix+"at_s", e.At, 0, duration)
	checkRange(v, prefix+"over_s", e.Over, 0, maxDuration)
	checkRange(v, prefix+"for_s", e.For, 0, maxDuration)
	if !checkChoice(v, prefix+"type", e.Type, Join, Leave, Switch, Disconnect, Fault) {
		return
	}
	checkApplies := func(field string, isSet bool, types ...EventType) {
		if isSet && !slices.Contains(types, e.Type) {
			v.failf("%s%s does not apply to type %q", prefix, field, e.Type)
		}
	}
	checkApplies("count", e.Count != 0, Join, Leave, Switch, Disconnect)
	checkApplies("over_s", e.Over != 0, Join, Leave, Switch)
	checkApplies("title", e.Title != nil, Join, Leave)
	checkApplies("online_before_s", e.OnlineBefore != 0, Join)
	checkRange(v, prefix+"online_before_s", e.OnlineBefore, 0, max(e.At, 0))
	checkApplies("for_s", e.For != 0, Disconnect, Fault)
	checkApplies("action", e.Action != "", Fault)
	checkApplies("target", e.Target != "", Fault)
	if e.Title != nil {
		checkRange(v, prefix+"title", *e.Title, 0, maxTitleCount)
	}
	switch e.Type {
	case Join, Leave, Switch, Disconnect:
		checkRange(v, prefix+"count", e.Count, 1, maxViewerCount)
	case Fault:
		checkChoice(v, prefix+"action", e.Action, Kill, Pause, Isolate, WipeDisk, RestoreOldDisk)
		checkChoice(v, prefix+"target", e.Target, LedgerLeader, LedgerFollower, LedgerMinority, LedgerAll, Gateway)
	}
}
