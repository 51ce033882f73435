//go:build !js

package webrtc

import pion "github.com/pion/webrtc/v4"

func (c *connection) isSelectedPairRelayed() bool {
	pair, err := c.peerConnection.SCTP().Transport().ICETransport().GetSelectedCandidatePair()
	if err != nil || pair == nil {
		return c.UsesTURN()
	}
	return pair.Local.Typ == pion.ICECandidateTypeRelay || pair.Remote.Typ == pion.ICECandidateTypeRelay
}
