package pipeline

import (
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// updateWindowDivisor adapts the rounds to the number of gateway processes, and tells those
// of a change. It needs connectionMutex.
func (p *Pipeline) updateWindowDivisor() {
	processCount := 0
	for c := range p.connections {
		if c.dividesWindow {
			processCount++
		}
	}
	divisor := pacing.FindWindowDivisor(processCount)
	if divisor == p.windowDivisor {
		return
	}
	p.mutex.Lock()
	p.windowDivisor = divisor
	p.rounds.SetWindows(pacing.Windows{BatchWindow: p.Cluster.Broker.BatchWindow, Divisor: divisor})
	p.mutex.Unlock()
	for c := range p.connections {
		c.sendWindowDivisor()
	}
}

// sendWindowDivisor needs Pipeline.connectionMutex.
func (c *connection) sendWindowDivisor() {
	if c.dividesWindow {
		c.send(wire.AppendPacket(nil, wire.PacketWindowDivisor, []byte{byte(c.pipeline.windowDivisor)}))
	}
}
