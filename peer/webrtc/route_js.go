package webrtc

import (
	"context"
	"syscall/js"

	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
)

func (c *connection) isSelectedPairRelayed() bool {
	ctx, cancel := context.WithTimeout(context.Background(), routeCheckInterval)
	defer cancel()
	report, err := jsbridge.Await(ctx, c.peerConnection, "getStats")
	if err != nil {
		return c.UsesTURN()
	}
	isRelay := func(candidateID js.Value) bool {
		// A candidate that a check has revealed has the type prflx, and a local one then names its relay's protocol.
		entry := report.Call("get", candidateID)
		return entry.Truthy() && (entry.Get("candidateType").String() == "relay" || entry.Get("relayProtocol").Truthy())
	}
	entries := js.Global().Get("Array").Call("from", report.Call("values"))
	for index := range entries.Length() {
		// The transport names the selected pair, except in Firefox, which marks the pair itself.
		pair := entries.Index(index)
		if !pair.Get("selected").Truthy() {
			pair = report.Call("get", pair.Get("selectedCandidatePairId"))
		}
		if pair.Truthy() {
			return isRelay(pair.Get("localCandidateId")) || isRelay(pair.Get("remoteCandidateId"))
		}
	}
	return c.UsesTURN()
}
