package admission

// minCrowdSize is the number of recent accounts below which a few viewers could be the crowd.
const minCrowdSize = 32

// CrowdDetector tells many viewers behind few addresses, as with carrier NAT or a balancer, from
// a flood: their handshakes end in logins to different accounts. Its zero value is ready.
type CrowdDetector struct {
	// Each period leaves three quarters of these sums.
	busyHandshakeSum, busyAccountSum float64
}

// Update takes the handshakes of one period, those of them from busy sources, and the accounts that
// are new to the process. It reports whether at least half of the busy sources' handshakes were for new accounts.
func (d *CrowdDetector) Update(handshakeCount, busyHandshakeCount, newAccountCount int) bool {
	const decay = 0.75
	d.busyHandshakeSum = d.busyHandshakeSum*decay + float64(busyHandshakeCount)
	// Each other handshake may have brought one of the accounts.
	d.busyAccountSum = d.busyAccountSum*decay + float64(newAccountCount-(handshakeCount-busyHandshakeCount))
	return d.busyAccountSum >= max(d.busyHandshakeSum/2, minCrowdSize)
}
