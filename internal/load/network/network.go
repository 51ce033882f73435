// Package network simulates the paths of the load drivers' viewers: a round trip
// to the service, and pairs that connect slowly or not at all.
package network

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// Pairs describes the connections between viewers. In the zero value, every pair
// connects at once.
type Pairs struct {
	// UnreachableFraction of all pairs of viewers cannot connect.
	UnreachableFraction float64
	// ConnectDelay is the time from an answer to a connection.
	ConnectDelay time.Duration
}

// Validate returns an error if a field is out of range.
func (p Pairs) Validate() error {
	if !(p.UnreachableFraction >= 0 && p.UnreachableFraction <= 1) {
		return fmt.Errorf("the fraction of unreachable pairs is %v, expected 0 to 1", p.UnreachableFraction)
	}
	if p.ConnectDelay < 0 {
		return fmt.Errorf("the connect delay is %v, expected at least 0", p.ConnectDelay)
	}
	return nil
}

// CanConnect reports whether the viewers with the indexes a and b can connect,
// which is a fixed property of the two.
func (p Pairs) CanConnect(a, b int32) bool {
	return rand.New(rand.NewPCG(uint64(min(a, b)), uint64(max(a, b)))).Float64() >= p.UnreachableFraction
}
