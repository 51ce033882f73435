package payments

import (
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/virtualcluster"
)

// wiretap records who has sent which chain, whether or not the frame arrives. It identifies a chain
// request by its root, which is the same in all copies.
type wiretap struct {
	mutex sync.Mutex
	// preambles has the last Hello and Announce of each connection.
	preambles map[*virtualcluster.Connection]map[protocol.Type][]byte
	// opens has a frame for each first open of a session, which repeats it on a new connection.
	opens          [][]byte
	requestedRoots map[payword.Token]bool
	// requests has the viewers' messages, since a packed reply omits what its request states.
	requests map[requestKey]protocol.RawMessage
	// grantedChains has the chains that gateways have sent for each root.
	grantedChains map[payword.Token][]payword.ChainID
	// deliveredRoots are those that a gateway has sent to their payer as usable.
	deliveredRoots map[payword.Token]bool
	// viewerReleases has the roots that their payer has released, or has asked its gateway to release.
	viewerReleases map[payword.Token]bool
	// gatewayReleases has the releases that no viewer had sent or asked for.
	gatewayReleases map[payword.Token]payword.ChainID
}

type requestKey struct {
	connection *virtualcluster.Connection
	requestID  uint32
}

func newWiretap() *wiretap {
	return &wiretap{
		preambles: map[*virtualcluster.Connection]map[protocol.Type][]byte{}, requestedRoots: map[payword.Token]bool{},
		grantedChains: map[payword.Token][]payword.ChainID{}, deliveredRoots: map[payword.Token]bool{},
		viewerReleases: map[payword.Token]bool{}, gatewayReleases: map[payword.Token]payword.ChainID{},
		requests: map[requestKey]protocol.RawMessage{},
	}
}

// decodeMessage returns nil unless raw is a Message of type Value.
func decodeMessage[Value any, Pointer interface {
	*Value
	protocol.Message
}](raw protocol.RawMessage) Pointer {
	message := Pointer(new(Value))
	if raw.Type() != message.Type() || raw.Decode(message) != nil {
		return nil
	}
	return message
}

// decodeRelease returns nil unless raw is the release of a commitment.
func decodeRelease(raw protocol.RawMessage) *payword.Commitment {
	signal, commitment := decodeMessage[protocol.Signal](raw), new(payword.Commitment)
	if signal == nil || signal.Kind != protocol.SignalRelease || commitment.UnmarshalBinary(signal.Payload) != nil {
		return nil
	}
	return commitment
}

// hasMessage reports whether frame has a message of any of types.
func hasMessage(frame virtualcluster.Frame, types ...protocol.Type) bool {
	for message := range frame.ListMessages() {
		if slices.Contains(types, message.Type()) {
			return true
		}
	}
	return false
}

func (w *wiretap) recordFrame(frame virtualcluster.Frame) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for message := range frame.ListMessages() {
		if frame.IsFromViewer {
			w.recordViewerMessage(frame.Connection, message)
		} else {
			w.recordGatewayMessage(w.unpackReply(frame.Connection, message))
		}
	}
}

func (w *wiretap) recordViewerMessage(connection *virtualcluster.Connection, message protocol.RawMessage) {
	w.requests[requestKey{connection, message.RequestID()}] = message
	if message.Type() == protocol.TypeHello || message.Type() == protocol.TypeAnnounce {
		if w.preambles[connection] == nil {
			w.preambles[connection] = map[protocol.Type][]byte{}
		}
		w.preambles[connection][message.Type()] = message
	} else if release := decodeRelease(message); release != nil {
		w.viewerReleases[release.Anchor.Token] = true
	} else if request := decodeMessage[protocol.ReleaseOpen](message); request != nil {
		w.recordReleaseRequest(&request.Open)
	} else if join := decodeMessage[protocol.Join](message); join != nil && join.Release {
		w.recordReleaseRequest(&join.Open)
	} else if join != nil {
		w.recordOpen(connection, &join.Open, message)
	} else if open := decodeMessage[protocol.Open](message); open != nil {
		w.recordOpen(connection, open, message)
	}
}

// unpackReply returns a packed reply in its full encoding, and any other message unchanged.
func (w *wiretap) unpackReply(connection *virtualcluster.Connection, message protocol.RawMessage) protocol.RawMessage {
	unpacked, refusal := protocol.UnpackReply(w.requests[requestKey{connection, message.RequestID()}], message)
	if refusal != nil {
		panic(refusal)
	}
	return unpacked
}

func (w *wiretap) recordReleaseRequest(open *protocol.Open) {
	for _, chain := range open.Chains {
		w.viewerReleases[chain.Root] = true
	}
}

func (w *wiretap) recordOpen(connection *virtualcluster.Connection, open *protocol.Open, message protocol.RawMessage) {
	if open.Sequence != 1 || len(open.Chains) == 0 || w.requestedRoots[open.Chains[0].Root] {
		return
	}
	w.requestedRoots[open.Chains[0].Root] = true
	preamble := w.preambles[connection]
	w.opens = append(w.opens, slices.Concat(preamble[protocol.TypeHello], preamble[protocol.TypeAnnounce], []byte(message)))
}

func (w *wiretap) recordGatewayMessage(message protocol.RawMessage) {
	if release := decodeRelease(message); release != nil && !w.viewerReleases[release.Anchor.Token] {
		w.gatewayReleases[release.Anchor.Token] = release.Terms.Chain
	} else if joined := decodeMessage[protocol.Joined](message); joined != nil {
		w.recordGrants(&joined.Opened, !joined.Recovered)
	} else if opened := decodeMessage[protocol.Opened](message); opened != nil {
		w.recordGrants(opened, true)
	}
}

func (w *wiretap) recordGrants(opened *protocol.Opened, isUsable bool) {
	for _, result := range opened.Results {
		if result.Code != protocol.CodeOK {
			continue
		}
		root, chain := result.Commitment.Anchor.Token, result.Commitment.Terms.Chain
		w.deliveredRoots[root] = w.deliveredRoots[root] || isUsable
		if !slices.Contains(w.grantedChains[root], chain) {
			w.grantedChains[root] = append(w.grantedChains[root], chain)
		}
	}
}

func (w *wiretap) listOpens() [][]byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.opens)
}

func (w *wiretap) isReleasedByViewer(root payword.Token) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.viewerReleases[root]
}
