// Package op defines the operations of the ledger. Each has one struct with its
// fields and its encoding, and one [Definition]. Package ledger applies them, and
// brokers handle them by their definition alone.
package op

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// Versions of a shard's state. A shard starts at Version1, which every release
// reads, and an [Upgrade] raises it once all brokers support the next.
const (
	Version1 uint16 = 1
	Version2 uint16 = 2
	Version3 uint16 = 3
	Version4 uint16 = 4
	Version5 uint16 = 5
	// MinSupportedVersion is that of the oldest release whose brokers may share a cluster with this one.
	MinSupportedVersion = Version4
	// LatestVersion is the highest version that this release supports.
	LatestVersion = Version5
)

// ErrUnsupportedVersion reports an operation, an entry or a snapshot from a newer release.
var ErrUnsupportedVersion = errors.New("unsupported version")

// Operation is a request to one shard.
type Operation interface {
	// Transcode encodes the fields, without the kind. It checks no limit but the size of
	// the input, because a decoding error in a log entry stops a replica.
	codec.Value
	Definition() *Definition
	// RoutingKey returns the key whose shard must serve the operation, or nil if the sender selects the shard.
	RoutingKey() *payword.AccountID
}

// Kind identifies an operation in the log. Its numeric order has no meaning.
type Kind uint8

// Sender says who may request an operation.
type Sender uint8

// The senders.
const (
	// SenderLeader operations are added by the shard's leader, and refused from anyone else.
	SenderLeader Sender = iota
	// SenderViewer operations are built by the leader from a viewer's verified message.
	SenderViewer
	// SenderBroker operations arrive in a [Request] from any broker.
	SenderBroker
)

// OutcomeStorage selects the outcomes that a later copy of a write receives in place of being executed.
type OutcomeStorage uint8

const (
	// StoreNoOutcome is for an operation that is no item of the admin API.
	StoreNoOutcome OutcomeStorage = iota
	// StoreRefusals is for an operation whose reference already makes it take effect once.
	StoreRefusals
	// StoreAllOutcomes is for an operation that overwrites state.
	StoreAllOutcomes
)

// Definition holds all that the broker and the ledger need to know about a kind of operation.
type Definition struct {
	Kind   Kind
	Name   string
	Sender Sender
	// MinVersion is the lowest version of a shard that has the operation.
	MinVersion uint16
	// IsRead operations are answered from the state, and never enter the log.
	IsRead bool
	// IsBulk operations come in imports, so overload refuses them before a viewer's first commitment.
	IsBulk bool
	// NeedsClock operations depend on the entry's time, so the brokers must agree on it.
	NeedsClock bool
	// NeedsAccount operations are Referenced, and yield protocol.CodeNotFound unless their account exists.
	NeedsAccount bool
	// Outcomes says what the ledger stores under the WriteID of the operation, from Version4.
	Outcomes OutcomeStorage
	// New returns a zero operation of this kind.
	New func() Operation
}

var definitions [256]*Definition

// define registers the definition of the operation Value.
func define[Value any, Pointer interface {
	*Value
	Operation
}](definition Definition) *Definition {
	if other := definitions[definition.Kind]; other != nil {
		panic(fmt.Sprintf("op: %s and %s both have kind %d", other.Name, definition.Name, definition.Kind))
	}
	definition.New = func() Operation { return Pointer(new(Value)) }
	definitions[definition.Kind] = &definition
	return &definition
}

// ListDefinitions yields the definition of every operation.
func ListDefinitions() iter.Seq[*Definition] {
	return func(yield func(*Definition) bool) {
		for _, definition := range definitions {
			if definition != nil && !yield(definition) {
				return
			}
		}
	}
}

// Encode writes the kind and the fields of operation to the encoder c.
func Encode(c *codec.Codec, operation Operation) {
	c.Uint8((*uint8)(&operation.Definition().Kind))
	operation.Transcode(c)
}

// DecodeKind reads a kind and returns its definition. If there is none, it fails c and returns nil.
func DecodeKind(c *codec.Codec) *Definition {
	var kind uint8
	c.Uint8(&kind)
	if definitions[kind] == nil {
		c.Fail(fmt.Errorf("%w: operation kind %d", ErrUnsupportedVersion, kind))
	}
	return definitions[kind]
}

// unrouted is embedded by the operations whose sender selects the shard.
type unrouted struct{}

// RoutingKey implements Operation.
func (unrouted) RoutingKey() *payword.AccountID { return nil }

// Reference is the digest of a billing reference.
type Reference [16]byte

// HashReference returns the digest of the billing reference text.
func HashReference(text string) Reference {
	digest := sha256.Sum256([]byte(text))
	return Reference(digest[:])
}

// MarshalText returns the digest in hexadecimal.
func (r Reference) MarshalText() ([]byte, error) { return payword.AccountID(r).MarshalText() }

// UnmarshalText parses the result of MarshalText.
func (r *Reference) UnmarshalText(text []byte) error {
	return (*payword.AccountID)(r).UnmarshalText(text)
}

// Shard returns the shard on which the reference is claimed.
func (r Reference) Shard(shardCount uint16) uint16 { return payword.AccountID(r).Shard(shardCount) }

// Referenced is an operation that takes effect once for each reference. A
// [ClaimReference] must be acknowledged before it is sent.
type Referenced interface {
	Operation
	GetReference() Reference
}
