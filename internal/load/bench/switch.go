package bench

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
)

// resumeRoundTripCount is the number of round trips in which a kept pair drains and names its new title.
const resumeRoundTripCount = 3

// prepareNextTitle is peer.Connection.PrepareTitle, which takes effect with the ticket of the current title.
func (v *viewer) prepareNextTitle() {
	if next, hasNext := v.session.FindNextTitle(v.title); hasNext {
		_ = v.client.PrepareTitle(v.driver.FormatSwarm(next)) // The name is valid.
	}
}

// SwitchTitle is peer.Peer.HandOver, and the start of the next Peer once it has the title's manifest.
func (v *viewer) SwitchTitle(title int32) (waitForEarlierTitle func()) {
	v.post(func(time.Time) {
		v.loop.runAfter(v.driver.options.ViewerRoundTrip, func(now time.Time) {
			if !v.isStopped {
				v.changeTitle(title, now)
			}
		})
	})
	return func() {}
}

// changeTitle leaves the uploads of the current title as they are, since the earlier Peer keeps serving them.
// The slots remain too, since the workload gives the viewer as many pairs in the next title.
func (v *viewer) changeTitle(title int32, now time.Time) {
	v.announce(now)
	v.stopServingEarlierTitle(now)
	v.swarm.removeUploader(v)
	handover := v.planner.HandOver()
	for _, plan := range handover.Pairs {
		p := plan.Link.(*pair)
		p.plan, p.isConnected, p.isGranted = plan, false, false
		p.leaveSlot(now)
	}
	v.client.RequestGenerators()

	v.title, v.swarmName = title, v.driver.FormatSwarm(title)
	v.earlierSwarm, v.swarm = v.swarm, v.loop.getSwarm(v.swarmName)
	v.earlierTicket, v.servesEarlierTitle = v.ticket, true
	v.position, v.positionAt, v.initialHeldCount = 0, now, 0
	v.planner, v.ticket = pairing.NewPlanner(v, v.client), nil
	v.addToUploaders()
	v.announce(now)
	v.planner.Adopt(handover, v.getDemand().SlotCount, now)
	v.updatePairs(now)
}

// isInEarlierTitle reports whether the downloader of upload plays the title that the viewer has left.
func (v *viewer) isInEarlierTitle(upload *pair) bool {
	return upload.downloader.swarm == v.earlierSwarm && v.earlierSwarm != v.swarm
}

// limitEarlierTitle ends the uploads of the earlier title when the shipped peer would.
func (v *viewer) limitEarlierTitle(now time.Time) {
	if !v.servesEarlierTitle {
		return
	}
	hasDownloaders := slices.ContainsFunc(v.uploads, v.isInEarlierTitle)
	if !pairing.ServesEarlierTitle(v.earlierTicket, hasDownloaders, now) {
		v.stopServingEarlierTitle(now)
	}
}

func (v *viewer) stopServingEarlierTitle(now time.Time) {
	if !v.servesEarlierTitle {
		return
	}
	v.servesEarlierTitle = false
	for _, upload := range slices.Clone(v.uploads) {
		if v.isInEarlierTitle(upload) {
			upload.close(now, false)
		}
	}
}

// startResuming follows the steps of a kept pair of package peer.
func (p *pair) startResuming(now time.Time) {
	v, plan, deadline := p.downloader, p.plan, now.Add(pairing.KeptTimeout)
	title, earlierTitle := v.swarm.digest, v.earlierSwarm.digest
	var poll func(now time.Time)
	poll = func(now time.Time) {
		if p.isClosed || p.plan != plan {
			return
		}
		tickets := slices.DeleteFunc(p.uploader.client.ListGeneratorTickets(), func(ticket *client.Ticket) bool {
			return ticket.Ticket.Title == earlierTitle
		})
		hasTitle := slices.ContainsFunc(tickets, func(ticket *client.Ticket) bool { return ticket.Ticket.Title == title })
		switch {
		case now.After(deadline), len(tickets) > 0 && !hasTitle:
			p.close(now, false)
			return
		case len(tickets) == 0:
			v.planner.MarkUnexpected(plan)
		case v.ticket == nil:
		case p.uploader.swarm == v.swarm && p.uploader.ticket != nil:
			p.markConnected(now)
			return
		default:
			v.planner.MarkExpected(plan)
		}
		v.isComplete = false
		v.loop.runAfter(pairing.KeptPollInterval, poll)
	}
	v.loop.runAfter(resumeRoundTripCount*v.driver.options.ViewerRoundTrip, poll)
}
