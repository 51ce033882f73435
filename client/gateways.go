package client

import (
	"math/rand/v2"
	"slices"
	"time"
)

// directoryMaxAge is the time after which a failure causes another fetch of the directory.
const directoryMaxAge = 5 * time.Minute

// gatewayList yields the addresses to dial: Config.Address first, and then those of the
// directory in a random order that repeats.
type gatewayList struct {
	configuredAddress string
	// isConfirmed is set by a login at configuredAddress. That gateway names the others
	// itself, so the directory is not fetched again.
	isConfirmed bool
	// directory is nil until it has been fetched or received, at updatedAt.
	directory *Directory
	updatedAt time.Time
	seed      uint64
	dialCount int
	// lastAddress is that of the last link, which the next dial avoids.
	lastAddress string
}

func (l *gatewayList) setDirectory(directory *Directory, now time.Time) {
	l.directory, l.updatedAt = directory, now
}

// needsDirectory reports whether a call of Config.Directory precedes a dial. isSuspect is timing.DialPlan.SuspectsDirectory.
func (l *gatewayList) needsDirectory(isSuspect bool, now time.Time) bool {
	if l.configuredAddress == "" {
		return true
	}
	return isSuspect && !l.isConfirmed && now.Sub(l.updatedAt) >= directoryMaxAge
}

func (l *gatewayList) countAddresses() int { return len(l.listAddresses()) }

func (l *gatewayList) listAddresses() []string {
	var order []string
	if l.directory != nil {
		order = slices.Clone(l.directory.Gateways)
	}
	rand.New(rand.NewPCG(l.seed, 0)).Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
	if index := slices.Index(order, l.configuredAddress); index >= 0 {
		order[0], order[index] = order[index], order[0]
	} else if l.configuredAddress != "" && (l.isConfirmed || len(order) == 0) {
		// Otherwise it may be a CDN that serves only the directory.
		order = slices.Insert(order, 0, l.configuredAddress)
	}
	return order
}

// takeAddresses returns the address of the next dial and of the one after it. Both are
// empty if no address is known.
func (l *gatewayList) takeAddresses() (address, fallbackAddress string) {
	order := l.listAddresses()
	if len(order) == 0 {
		return "", ""
	}
	if order[l.dialCount%len(order)] == l.lastAddress {
		l.dialCount++
	}
	l.dialCount++
	return order[(l.dialCount-1)%len(order)], order[l.dialCount%len(order)]
}
