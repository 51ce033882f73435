package clusterclock

import (
	"testing"
	"time"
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
		clock.RecordOffsets(testCase.offsets, 2)
		if now, isAgreed := clock.Read(); isAgreed != testCase.isAgreed || time.Until(now).Round(time.Hour) != testCase.expectedOffset {
			t.Errorf("with offsets %v, read = (%v, %t), expected an offset of %v and %t", testCase.offsets, now, isAgreed, testCase.expectedOffset, testCase.isAgreed)
		}
	}
}

func TestJumpOfTheLocalClockEndsTheAgreement(t *testing.T) {
	var jump time.Duration
	clock := Clock{readLocal: func() time.Time { return time.Now().Add(jump) }}
	clock.RecordOffsets([]time.Duration{0}, 2)
	jump = 2 * time.Hour
	if now, isAgreed := clock.Read(); isAgreed || time.Until(now).Round(time.Hour) != 0 {
		t.Errorf("after a jump, read = (%v, %t), expected the time without the jump and false", now, isAgreed)
	}
}
