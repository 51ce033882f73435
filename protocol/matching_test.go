package protocol

import (
	"reflect"
	"testing"
)

func TestMatchingFieldsTravelInTheExtension(t *testing.T) {
	reachability := Reachability{NAT: NATSymmetric, HasIPv4: true}
	routed := []Candidate{{Peer: 1}, {Peer: 2, Reachability: reachability, Proximity: ProximityNetwork}}
	plain := []Candidate{{Peer: 1}, {Peer: 2}}
	for _, testCase := range []struct{ extended, expectedPlain Message }{
		{&Announce{Title: "finale", Reachability: reachability, ReclaimableKbps: 900}, &Announce{Title: "finale"}},
		{&Peers{routed}, &Peers{plain}},
		{&Joined{Peers: Peers{routed}}, &Joined{Peers: Peers{plain}}},
		{&Joined{Peers: Peers{routed}, PairingDelayMillis: 9}, &Joined{Peers: Peers{plain}}},
		{&Joined{Peers: Peers{plain}, PairingDelayMillis: 9}, &Joined{Peers: Peers{plain}}},
		{&FindSeedRange{SpareKbps: 1, Reachability: reachability}, &FindSeedRange{SpareKbps: 1}},
	} {
		// The second decoding reuses the value, so it must also clear the fields.
		decoded := reflect.New(reflect.TypeOf(testCase.extended).Elem()).Interface().(Message)
		for _, expected := range []Message{testCase.extended, testCase.expectedPlain} {
			frame := AppendMessage(nil, 1, testCase.extended)
			if expected == testCase.expectedPlain {
				frame = RemoveExtension(frame, 0)
			}
			if refusal := RawMessage(frame).Decode(decoded); refusal != nil || !reflect.DeepEqual(decoded, expected) {
				t.Errorf("decoded (%+v, %v), expected %+v", decoded, refusal, expected)
			}
		}
	}
}

func TestMeasureProximity(t *testing.T) {
	own := LocalityLabels{Address: 1, Network: 2, Region: 3}
	for labels, expected := range map[LocalityLabels]Proximity{
		own: ProximityAddress, {9, 2, 3}: ProximityNetworkAndRegion, {9, 2, 9}: ProximityNetwork,
		{9, 9, 3}: ProximityRegion, {1, 9, 9}: ProximityDistant, {}: ProximityDistant,
	} {
		if proximity := own.MeasureProximity(labels); proximity != expected {
			t.Errorf("proximity of %v is %d, expected %d", labels, proximity, expected)
		}
	}
	if proximity := (LocalityLabels{}).MeasureProximity(LocalityLabels{}); proximity != ProximityDistant {
		t.Errorf("proximity of two unknown localities is %d, expected %d", proximity, ProximityDistant)
	}
}

func TestAllowsPair(t *testing.T) {
	for _, testCase := range []struct {
		uploader, downloader            NetworkPolicy
		expectedLocal, expectedExternal bool
	}{
		{PolicyPrefer, PolicyPrefer, true, true},
		{PolicyPrefer, PolicyDownloadOnly, true, true},
		{PolicyRequire, PolicyPrefer, true, false},
		{PolicyPrefer, PolicyRequire, true, false},
		{PolicyDownloadOnly, PolicyPrefer, false, false},
		{PolicyOff, PolicyPrefer, false, false},
		{PolicyPrefer, PolicyOff, false, false},
		{PolicyPrefer, NetworkPolicyCount, false, false},
	} {
		local := AllowsPair(testCase.uploader, testCase.downloader, ProximityNetwork)
		external := AllowsPair(testCase.uploader, testCase.downloader, ProximityRegion)
		if local != testCase.expectedLocal || external != testCase.expectedExternal {
			t.Errorf("AllowsPair is %v within a network and %v across networks, expected %+v", local, external, testCase)
		}
	}
}
