package peer

import (
	"context"
	"errors"

	"github.com/novellastream/chunkpay/client"
)

// RelayedConn is a Conn that knows whether a TURN server carries its bytes.
type RelayedConn interface {
	Conn
	// UsesTURN describes the current route. It does not block, and is safe for concurrent use.
	UsesTURN() bool
}

func usesTURN(conn Conn) bool {
	relayed, isRelayed := conn.(RelayedConn)
	return isRelayed && relayed.UsesTURN()
}

// reporter collects what the Peer reports to its gateway. The Peer's mutex guards it.
type reporter struct {
	// pending has the fields that are not sizes. Its Platform outlasts a report.
	pending client.Report
	// reported has the sizes up to the last report.
	reported Statistics
}

// ReportPlayback adds what the player has measured to the Peer's next report, which has the bytes and the pairs already.
func (p *Peer) ReportPlayback(report client.Report) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reporter.pending.Add(&report)
}

// sendReportLocked passes the period since its previous call to the client.
func (e *environment) sendReportLocked() {
	if e.client == nil || e.handedOver {
		return // The next Peer speaks for the connection.
	}
	r, total := &e.reporter, &e.statistics
	countKiB := func(totalBytes, reportedBytes int64) uint32 { return uint32(totalBytes>>10 - reportedBytes>>10) }
	r.pending.Add(&client.Report{
		PeerKiB: countKiB(total.PeerBytes, r.reported.PeerBytes), OriginKiB: countKiB(total.OriginBytes, r.reported.OriginBytes),
		LocalKiB: countKiB(total.LocalBytes, r.reported.LocalBytes), TURNKiB: countKiB(total.TURNBytes, r.reported.TURNBytes),
	})
	e.client.Report(r.pending)
	r.pending, r.reported = client.Report{Platform: r.pending.Platform}, *total
}

// countReceivedLocked adds the bytes of a chunk, which may be incomplete, to the statistics.
func (s *source) countReceivedLocked(chunk *assembly) {
	statistics := &s.peer.statistics
	statistics.PeerBytes += int64(chunk.receivedSize)
	statistics.TURNBytes += int64(chunk.relayedSize)
	if s.proximity.IsSameNetwork() {
		statistics.LocalBytes += int64(chunk.receivedSize - chunk.relayedSize)
	}
}

// countAttempt records the result of an offer that was accepted, unless the Peer has withdrawn it.
func (s *source) countAttempt(conn Conn, err error) {
	p := s.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch report := &p.reporter.pending; {
	case err == nil && usesTURN(conn):
		report.TURNPairCount++
	case err == nil:
		report.DirectPairCount++
	case p.ctx.Err() == nil && !errors.Is(context.Cause(s.ctx), errStopped):
		report.FailedPairCount++
	}
}
