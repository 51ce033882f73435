package peer

import (
	"testing"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/payword"
)

const testStreamKbps, testRadius = 8000, 100

func newCandidate(account byte, position, spareKbps uint32) client.Candidate {
	return client.Candidate{Handle: payword.Handle{Account: payword.AccountID{account}}, Position: position, SpareKbps: spareKbps}
}

func TestOneViewerOfANeighbourhoodSeeds(t *testing.T) {
	viewers := []client.Candidate{
		newCandidate(1, 10, 20_000),
		newCandidate(2, 11, 20_000),
		newCandidate(3, 11, 20_000), // The first that can upload the stream.
		newCandidate(4, 12, 5_000),
		newCandidate(5, 5000, 20_000), // Has no neighbour.
	}
	for index, self := range viewers {
		others := append(append([]client.Candidate(nil), viewers[:index]...), viewers[index+1:]...)
		if seeds, expected := shouldSeed(self, others, testStreamKbps, testRadius), index == 2; seeds != expected {
			t.Errorf("viewer %d seeds = %v, expected %v", index, seeds, expected)
		}
	}
}

func TestHolderWithSpareCapacityPreventsSeeding(t *testing.T) {
	for spareKbps, expected := range map[uint32]bool{testStreamKbps: false, saturatedKbps: true} {
		holder := newCandidate(3, 900, spareKbps)
		holder.HoldsNext = true
		candidates := []client.Candidate{holder, newCandidate(1, 9, 5000)}
		if seeds := shouldSeed(newCandidate(2, 10, 20_000), candidates, testStreamKbps, testRadius); seeds != expected {
			t.Errorf("with a holder that has %d kbit/s spare, seeds = %v, expected %v", spareKbps, seeds, expected)
		}
	}
}
