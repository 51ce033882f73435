package protocol

import "github.com/novellastream/chunkpay/internal/base/codec"

// This file has the extensions with which viewers are matched by reachability and locality.

// TranscodeExtension implements ExtendedMessage.
func (m *Announce) TranscodeExtension(c *codec.Codec) {
	if !c.HasSuffix(m.Reachability != Reachability{} || m.ReclaimableKbps != 0) {
		m.Reachability, m.ReclaimableKbps = Reachability{}, 0
		return
	}
	m.Reachability.Transcode(c)
	c.Uint16(&m.ReclaimableKbps)
}

// TranscodeExtension implements ExtendedMessage. The body gives the number of candidates.
func (m *Peers) TranscodeExtension(c *codec.Codec) {
	if c.HasSuffix(m.hasRoutes()) {
		m.transcodeRoutes(c)
		return
	}
	for index := range m.Candidates {
		m.Candidates[index].Reachability, m.Candidates[index].Proximity = Reachability{}, ProximityDistant
	}
}

func (m *Peers) hasRoutes() bool {
	for index := range m.Candidates {
		candidate := &m.Candidates[index]
		if candidate.Reachability != (Reachability{}) || candidate.Proximity != ProximityDistant {
			return true
		}
	}
	return false
}

func (m *Peers) transcodeRoutes(c *codec.Codec) {
	for index := range m.Candidates {
		candidate := &m.Candidates[index]
		candidate.Reachability.Transcode(c)
		c.Uint8((*uint8)(&candidate.Proximity))
		candidate.Proximity = min(candidate.Proximity, ProximityAddress)
	}
}

// TranscodeExtension implements ExtendedMessage.
func (m *FindSeedRange) TranscodeExtension(c *codec.Codec) {
	if !c.HasSuffix(m.Reachability != Reachability{}) {
		m.Reachability = Reachability{}
		return
	}
	m.Reachability.Transcode(c)
}

// TranscodeExtension implements ExtendedMessage.
func (m *Joined) TranscodeExtension(c *codec.Codec) {
	if !c.Decoding() && m.PairingDelayMillis > 0 {
		m.Peers.transcodeRoutes(c) // A later field needs the routes, even if they are empty.
	} else {
		m.Peers.TranscodeExtension(c)
	}
	if !c.HasSuffix(m.PairingDelayMillis > 0) {
		m.PairingDelayMillis = 0
		return
	}
	c.Uint16(&m.PairingDelayMillis)
}
