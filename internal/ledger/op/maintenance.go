package op

import (
	"fmt"
	"math"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// Tick adds Elapsed to the serving time, which ends epochs, seals them and
// expires sessions. The leader must count only monotonic time during which it
// was serving, and no interval twice.
type Tick struct {
	unrouted
	Elapsed time.Duration
}

var tickDefinition = define[Tick](Definition{Kind: 11, Name: "tick", Sender: SenderLeader})

// Definition implements Operation.
func (*Tick) Definition() *Definition { return tickDefinition }

// Transcode implements Operation.
func (o *Tick) Transcode(c *codec.Codec) { c.Int64((*int64)(&o.Elapsed)) }

// SkipChainNumbers raises the number of the next chain to that of the entry's time. The leader sends it after a pause, which may be a
// restart on earlier disks. Those would otherwise repeat the IDs of chains that a backup has.
type SkipChainNumbers struct {
	unrouted
}

var skipChainNumbersDefinition = define[SkipChainNumbers](Definition{Kind: 48, Name: "skip_chain_numbers", Sender: SenderLeader, MinVersion: Version4})

// Definition implements Operation.
func (*SkipChainNumbers) Definition() *Definition { return skipChainNumbersDefinition }

// Transcode implements Operation.
func (*SkipChainNumbers) Transcode(*codec.Codec) {}

// Deliver applies a settlement message from another shard. Its result has the
// Cursor to return to that shard. Messages may be lost, repeated and reordered.
type Deliver struct {
	unrouted
	Message []byte
}

var deliverDefinition = define[Deliver](Definition{Kind: 12, Name: "deliver", Sender: SenderBroker})

// Definition implements Operation.
func (*Deliver) Definition() *Definition { return deliverDefinition }

// Transcode implements Operation.
func (o *Deliver) Transcode(c *codec.Codec) { c.Bytes("message", &o.Message, math.MaxInt32) }

// Acknowledge drops the outbox items that the shard Destination has applied.
type Acknowledge struct {
	unrouted
	Destination uint16
	// Generation and Offset are the cursor of a committed Deliver on that shard.
	Generation uint16
	Offset     uint64
}

var acknowledgeDefinition = define[Acknowledge](Definition{Kind: 13, Name: "acknowledge", Sender: SenderLeader})

// Definition implements Operation.
func (*Acknowledge) Definition() *Definition { return acknowledgeDefinition }

// Transcode implements Operation.
func (o *Acknowledge) Transcode(c *codec.Codec) {
	c.Fields(12).Uint16(&o.Destination).Uint16(&o.Generation).Uint64(&o.Offset).End()
}

// SetPolicy replaces the policy. Open chains keep their redemption window.
type SetPolicy struct {
	unrouted
	// Policy is an encoded ledger.Policy.
	Policy []byte
}

var setPolicyDefinition = define[SetPolicy](Definition{Kind: 14, Name: "set_policy", Sender: SenderLeader})

// Definition implements Operation.
func (*SetPolicy) Definition() *Definition { return setPolicyDefinition }

// Transcode implements Operation.
func (o *SetPolicy) Transcode(c *codec.Codec) { c.Bytes("policy", &o.Policy, math.MaxInt32) }

// SetMetadata replaces the opaque metadata record if its version is
// ExpectedVersion, and otherwise yields protocol.CodeConflict. Version 0 is the
// empty record. Its result has the version after the operation as Number.
type SetMetadata struct {
	unrouted
	ExpectedVersion uint64
	Record          []byte
}

var setMetadataDefinition = define[SetMetadata](Definition{Kind: 15, Name: "set_metadata", Sender: SenderBroker})

// Definition implements Operation.
func (*SetMetadata) Definition() *Definition { return setMetadataDefinition }

// Transcode implements Operation.
func (o *SetMetadata) Transcode(c *codec.Codec) {
	c.Uint64(&o.ExpectedVersion)
	c.Bytes("metadata", &o.Record, math.MaxInt32)
}

// StartGeneration must be the first operation, but for an Upgrade, on a shard that may have lost
// committed entries. It ends all sessions and tells every shard which chains
// survived. A repeat sets Duplicate.
type StartGeneration struct {
	unrouted
	// Generation must exceed every generation that the shard ever had.
	Generation uint16
	// IsConsistent says that all shards are restored together and aligned, so the audit keeps
	// its checks between shards. Only the logs of release 0.5 and earlier have false.
	IsConsistent bool
}

var startGenerationDefinition = define[StartGeneration](Definition{Kind: 16, Name: "start_generation", Sender: SenderLeader})

// Definition implements Operation.
func (*StartGeneration) Definition() *Definition { return startGenerationDefinition }

// Transcode implements Operation.
func (o *StartGeneration) Transcode(c *codec.Codec) {
	c.Uint16(&o.Generation)
	c.Bool(&o.IsConsistent)
}

// Upgrade raises the version of the shard. A broker that lacks Version stops at
// this operation, so the leader adds it only once every member supports it.
type Upgrade struct {
	unrouted
	Version uint16
}

var upgradeDefinition = define[Upgrade](Definition{Kind: 17, Name: "upgrade", Sender: SenderLeader})

// Definition implements Operation.
func (*Upgrade) Definition() *Definition { return upgradeDefinition }

// Transcode implements Operation.
func (o *Upgrade) Transcode(c *codec.Codec) {
	c.Uint16(&o.Version)
	if o.Version > LatestVersion {
		c.Fail(fmt.Errorf("%w: shard version %d, maximum %d", ErrUnsupportedVersion, o.Version, LatestVersion))
	}
}

// SetOperator names the operator in the events of the entry's later operations.
type SetOperator struct {
	unrouted
	Operator string
}

var setOperatorDefinition = define[SetOperator](Definition{Kind: 18, Name: "set_operator", Sender: SenderLeader, MinVersion: Version2})

// Definition implements Operation.
func (*SetOperator) Definition() *Definition { return setOperatorDefinition }

// Transcode implements Operation.
func (o *SetOperator) Transcode(c *codec.Codec) { c.String("operator", &o.Operator, math.MaxInt32) }
