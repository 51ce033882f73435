package clusterclock

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestClockNeedsAMajority(t *testing.T) {
	for _, testCase := range []struct {
		offsets        []time.Duration
		expectedOffset time.Duration
		isAgreed       bool
	}{
		{nil, 0, false},
		{[]time.Duration{time.Hour}, 0, false},
		{[]time.Duration{time.Hour, -time.Hour}, 0, false},
		{[]time.Duration{time.Second, time.Hour, time.Hour}, 0, false},
		{[]time.Duration{time.Second, time.Hour}, 0, true},
		{[]time.Duration{time.Hour, time.Hour + time.Second}, time.Hour, true},
	} {
		clock := Clock{readLocal: time.Now}
		clock.RecordOffsets(testCase.offsets, 2, 3)
		if now, isAgreed := clock.Read(); isAgreed != testCase.isAgreed || time.Until(now).Round(time.Hour) != testCase.expectedOffset {
			t.Errorf("with offsets %v, read = (%v, %t), expected an offset of %v and %t", testCase.offsets, now, isAgreed, testCase.expectedOffset, testCase.isAgreed)
		}
	}
}

func TestJumpOfTheLocalClockEndsTheAgreement(t *testing.T) {
	var jump time.Duration
	clock := Clock{readLocal: func() time.Time { return time.Now().Add(jump) }}
	clock.RecordOffsets([]time.Duration{0}, 2, 3)
	jump = 2 * time.Hour
	if now, isAgreed := clock.Read(); isAgreed || time.Until(now).Round(time.Hour) != 0 {
		t.Errorf("after a jump, read = (%v, %t), expected the time without the jump and false", now, isAgreed)
	}
}

func TestMinorityOfTheMembersNeitherReplacesNorConfirmsTheTime(t *testing.T) {
	var jump time.Duration
	readLocal := func() time.Time { return time.Now().Add(jump) }
	running, restarted := New(readLocal), New(readLocal)
	running.RecordOffsets(make([]time.Duration, 4), 2, 5)
	running.RecordOffsets(make([]time.Duration, 1), 2, 5)
	testutil.RequireEqual(t, "majority after a poll of one broker with the same time", running.HasMemberMajority(), true)

	jump = 48 * time.Hour
	for _, clock := range []*Clock{running, restarted} {
		clock.RecordOffsets([]time.Duration{0}, 2, 5)
		testutil.RequireEqual(t, "majority of two wrong clocks", clock.HasMemberMajority(), false)
	}
	testutil.RequireEqual(t, "error of the running clock", time.Until(running.Now()).Round(time.Hour), 0)
	restarted.RecordOffsets([]time.Duration{0, -jump, -jump, -jump}, 2, 5)
	testutil.RequireEqual(t, "majority once all answer", restarted.HasMemberMajority(), true)
	testutil.RequireEqual(t, "error of the restarted clock", time.Until(restarted.Now()).Round(time.Hour), 0)
}

func TestTimeWithoutAMajorityOfTheMembersHoldsOnlyWhileNoClockDiffers(t *testing.T) {
	const skew = 240 * time.Hour
	wrong, correct := New(func() time.Time { return time.Now().Add(skew) }), New(nil)
	requireAgreement := func(clock *Clock, expected bool, offsets ...time.Duration) {
		t.Helper()
		clock.RecordOffsets(offsets, 2, 4)
		_, isAgreed := clock.Read()
		testutil.RequireEqual(t, fmt.Sprint("agreement after the offsets ", offsets), isAgreed, expected)
	}
	requireAgreement(wrong, true, 0)
	requireAgreement(wrong, true)
	requireAgreement(wrong, false, 0, -skew)
	requireAgreement(wrong, false, 0, -skew, -skew)
	requireAgreement(correct, false, skew, skew)
	testutil.RequireEqual(t, "error of the correct clock", time.Until(correct.Now()).Round(time.Hour), 0)

	requireAgreement(correct, true, 0, 0, skew)
	requireAgreement(correct, true, 0, skew, skew)
	requireAgreement(correct, true, skew, skew)
	testutil.RequireEqual(t, "error after a majority", time.Until(correct.Now()).Round(time.Hour), 0)
}
