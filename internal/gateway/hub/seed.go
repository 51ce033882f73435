package hub

import (
	"math/rand/v2"
	"slices"

	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// maxSeedTrackers limits the trackers that one FindSeedRange reaches.
const maxSeedTrackers = 3

// seedSearch is a FindSeedRange that goes to one tracker after another until one
// assigns a range, since each knows only the demand of its own titles.
type seedSearch struct {
	request protocol.RawMessage
	// trackers have not been asked yet.
	trackers []*trackerclient.Link
}

// findSeedSearch returns nil unless request is a FindSeedRange.
func findSeedSearch(request trackerclient.Request) *seedSearch {
	search, _ := request.Context.(*seedSearch)
	return search
}

// handleFindSeedRange asks the trackers, in random order, for a range to seed.
func (s *searcher) handleFindSeedRange(v *viewer, message protocol.RawMessage) *protocol.Error {
	var offer protocol.FindSeedRange
	if refusal := message.Decode(&offer); refusal != nil {
		return refusal
	}
	if !v.peersEnabled {
		return protocol.NewError(protocol.CodeDisabled)
	}
	trackers := slices.Clone(s.hub.trackers.Preferred)
	rand.Shuffle(len(trackers), func(i, j int) { trackers[i], trackers[j] = trackers[j], trackers[i] })
	request := protocol.AppendMessage(nil, message.RequestID(), &wire.SeedOffer{FindSeedRange: offer, Account: v.account.ID, Locality: v.locality.Locality})
	return s.queryNextSeedTracker(v, &seedSearch{request, trackers[:min(len(trackers), maxSeedTrackers)]})
}

func (s *searcher) queryNextSeedTracker(v *viewer, search *seedSearch) *protocol.Error {
	index := slices.IndexFunc(search.trackers, func(link *trackerclient.Link) bool { return !link.Removed })
	if index < 0 {
		return newNoTrackerError()
	}
	tracker := search.trackers[index]
	search.trackers = search.trackers[index+1:]
	return s.forwardTrackerRequest(v, tracker, trackerclient.Request{Peer: v.peer, RequestID: search.request.RequestID(), Context: search}, search.request)
}

// continueSeedSearch asks another tracker if search is not nil and reply assigns no
// range, and reports whether it did.
func (s *searcher) continueSeedSearch(v *viewer, search *seedSearch, reply protocol.RawMessage) bool {
	if search == nil {
		return false
	}
	var assigned protocol.SeedRange
	isAssigned := reply.Decode(&assigned) == nil && assigned.Title != ""
	return !isAssigned && s.queryNextSeedTracker(v, search) == nil
}

// filterSeedRange returns reply, or an empty range if the login of v does not list its title.
func filterSeedRange(v *viewer, reply protocol.RawMessage) protocol.RawMessage {
	var assigned protocol.SeedRange
	if reply.Decode(&assigned) == nil && v.allowsTitle(assigned.Title) {
		return reply
	}
	return protocol.AppendMessage(nil, reply.RequestID(), &protocol.SeedRange{})
}
