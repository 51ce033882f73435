package main

import (
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
)

func TestAuditPrintsNoEndOfALossBeforeItsStart(t *testing.T) {
	start := time.Date(2027, 1, 9, 12, 0, 0, 0, time.UTC)
	for duration, expected := range map[time.Duration]string{
		time.Hour:  "Writes after 2027-01-09T12:00:00Z and before 2027-01-09T13:00:00Z may be lost.",
		-time.Hour: "Writes after 2027-01-09T12:00:00Z may be lost.",
	} {
		if line := describeLosses([]ledger.Loss{{Generation: 1, LostAfter: start, ResumedAt: start.Add(duration)}})[0]; !strings.HasSuffix(line, expected) {
			t.Errorf("the line is %q, expected it to end in %q", line, expected)
		}
	}
}
