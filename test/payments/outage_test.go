package payments

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/test/virtualcluster"
)

// countMeanFrames returns the mean number of frames that players have sent.
func countMeanFrames(players []*player) (meanCount float64) {
	for _, p := range players {
		meanCount += float64(p.Stats().FramesSent) / float64(len(players))
	}
	return meanCount
}

// TestFramesInABrokerOutageAreBounded stops the broker for 7 minutes. Joiners start with the outage, and leavers
// close after 3 minutes. Their expected frame counts are 36 and, from the call of Close, 8.5. A stayer's is 13.
func TestFramesInABrokerOutageAreBounded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const groupSize = 8
		cluster := virtualcluster.Start(t, nil)
		var subjects []string
		for index := range 3 * groupSize {
			subject, _ := cluster.CreateAccount(fmt.Sprint("player", index), uint16(index%virtualcluster.ShardCount), initialFunds)
			subjects = append(subjects, subject)
		}
		a := &audience{t: t, cluster: cluster, random: rand.New(rand.NewPCG(1, 0))}
		startGroup := func(subjects []string) (group []*player) {
			for _, subject := range subjects {
				group = append(group, a.startPlayer(subject))
				a.runFor(tickInterval)
			}
			return group
		}
		stayers, leavers := startGroup(subjects[:groupSize]), startGroup(subjects[groupSize:2*groupSize])
		a.runFor(time.Minute)

		cluster.StopBroker()
		stayerStartCount := countMeanFrames(stayers)
		joiners := startGroup(subjects[2*groupSize:])
		a.runFor(3*time.Minute - groupSize*tickInterval)
		leaverStartCount := countMeanFrames(leavers)
		for _, leaver := range leavers {
			leaver.startExit()
		}
		a.runFor(4 * time.Minute)
		for _, group := range []struct {
			name                string
			meanCount, maxCount float64
		}{
			{"stayer", countMeanFrames(stayers) - stayerStartCount, 20},
			{"leaver", countMeanFrames(leavers) - leaverStartCount, 15},
			{"joiner", countMeanFrames(joiners), 45},
		} {
			t.Logf("the mean %s sent %.1f frames", group.name, group.meanCount)
			if group.meanCount > group.maxCount {
				t.Errorf("the mean %s sent %.1f frames, expected at most %.0f", group.name, group.meanCount, group.maxCount)
			}
		}

		cluster.StartBroker()
		const brokerStartTime = 10 * time.Second
		a.runFor(brokerStartTime + client.ExchangeInterval)
		for _, leaver := range leavers {
			testutil.RequireEqual(t, "unredeemed tokens of a leaver", leaver.Stats().UnredeemedTokens, 0)
		}
		a.runFor(15 * time.Second)
		if paidShare := a.runFor(10 * time.Second); paidShare < 0.95 {
			t.Errorf("%.2f of the chunks are paid 80 s after the outage, expected at least 0.95", paidShare)
		}
	})
}
