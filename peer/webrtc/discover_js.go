package webrtc

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// discoverNetwork asks the servers at result.queriedURLs, and sets the rest of result.
//
// A page sees only candidates, and equal ones are merged. So one connection asks the last two URLs
// together: a symmetric NAT gives it more reflexive candidates than either URL gives alone. A further
// connection for each URL shows that this URL answers. A page cannot test the NAT's filter.
func (p *platform) discoverNetwork(ctx context.Context, result *discovery) error {
	urls, startedAt := result.queriedURLs, time.Now()
	var queries [][]string
	for index := range urls {
		queries = append(queries, urls[index:index+1])
	}
	if len(urls) >= 2 {
		queries = append(queries, urls[len(urls)-2:])
	}
	samples, errs := make([][]candidate, len(queries)), make([]error, len(queries))
	var group sync.WaitGroup
	for index, query := range queries {
		group.Go(func() { samples[index], errs[index] = p.gatherCandidates(ctx, query) })
	}
	group.Wait()
	for index, url := range urls {
		for _, entry := range samples[index] {
			if entry.typeIndex == typeReflexive {
				result.addAnswer(url, entry.getIP())
			}
		}
	}
	result.samples = samples
	if result.hasFailed() {
		// Gathering ends early if the names do not resolve, which is no sign of a firewall.
		if time.Since(startedAt) >= maxGatherTime {
			result.reachability.NAT = protocol.NATBlocked
		}
		return errors.Join(errs...)
	}
	if count := len(urls); count >= 2 {
		result.reachability.NAT = classifyMapping(samples[count-2], samples[count-1], samples[count])
	}
	return nil
}

func (p *platform) gatherCandidates(ctx context.Context, stunURLs []string) ([]candidate, error) {
	connection, err := p.newConnection(&connectionPlan{serverSet: serverSet{stunURLs: stunURLs}, expectsIPv4: true, expectsIPv6: true})
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	sdp, err := connection.createDescription(ctx, descriptionOffer)
	return parseCandidates(sdp), err
}

// classifyMapping compares the candidates that two URLs have given separately, and together.
func classifyMapping(first, second, both []candidate) protocol.NATKind {
	firstCount := countCandidates(first, typeReflexive, familyIPv4)
	secondCount := countCandidates(second, typeReflexive, familyIPv4)
	switch count := countCandidates(both, typeReflexive, familyIPv4); {
	case min(firstCount, secondCount, count) == 0:
		return protocol.NATUnknown
	case count > max(firstCount, secondCount):
		return protocol.NATSymmetric
	}
	return protocol.NATEndpointIndependent
}

// platformPlan is empty in a browser.
type platformPlan struct{}

// selectRelay leaves the choice among TURN servers to the browser.
func (*platform) selectRelay(context.Context, *connectionPlan) error { return nil }

// forgetRelay has nothing to forget.
func (*platform) forgetRelay() {}
