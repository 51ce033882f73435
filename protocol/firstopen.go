package protocol

// TypeOpenForPeers is the type of OpenForPeers.
const TypeOpenForPeers Type = 13

// OpenForPeers is an Open whose payees are not known yet. It follows a FindPeers in the
// same frame. The gateway sends that Peers reply, applies AssignPayees, and submits the
// result as an Open, which saves a joiner one round trip.
//
// The reply is that of the Open, or CodeNotFound if no payee was assigned. A viewer that
// has received Peers retries with the assigned Open.
type OpenForPeers struct{ Open }

// Type implements Message.
func (*OpenForPeers) Type() Type { return TypeOpenForPeers }

// AssignPayees gives the chains, in order, to the first candidates with HoldsNext, and
// drops the chains that remain. It returns those candidates.
func (m *OpenForPeers) AssignPayees(candidates []Candidate) (payees []Candidate) {
	for _, candidate := range candidates {
		if candidate.HoldsNext && len(payees) < len(m.Chains) {
			m.Chains[len(payees)].Payee, payees = candidate.Handle, append(payees, candidate)
		}
	}
	m.Chains = m.Chains[:len(payees)]
	return payees
}
