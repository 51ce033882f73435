package wire

import (
	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// Types of the messages that only brokers may send.
const (
	TypeCommand protocol.Type = iota + 64
	TypeOutcome
)

// MaxCommandPayload is the limit on the payload of a Command or an Outcome, in bytes.
const MaxCommandPayload = 63 << 10

// CommandKind selects the ledger operation of a Command.
type CommandKind uint8

// The kinds of Command. Each comment names the fields that the kind uses, and
// after the semicolon those of its Outcome.
const (
	// CommandClaimReference: Reference.
	CommandClaimReference CommandKind = iota + 1
	// CommandDeposit: Reference, Amount, Class, Flag (disputable); Amount, Duplicate.
	CommandDeposit
	// CommandChargeBack: Reference; Amount, Duplicate.
	CommandChargeBack
	// CommandSetBillAmount: Amount, Number (period), Payload (subject); Number (open period).
	CommandSetBillAmount
	// CommandSetFrozen: Flag.
	CommandSetFrozen
	// CommandClosePeriod: Number (period); Number (open period), Duplicate.
	CommandClosePeriod
	// CommandDeliver: Payload (settlement message); Generation, Number (offset).
	CommandDeliver
	// CommandSetMetadata: Number (expected version), Payload; Number (version).
	CommandSetMetadata
	// CommandGetMetadata: Number (known stamp); Number (generation<<32 | version),
	// and Payload unless the two are equal. It is a linearizable read.
	CommandGetMetadata
	// CommandGetAccount: no field; Payload (AccountState). It is a linearizable read.
	CommandGetAccount
)

// Command is an admin or settlement request. It concerns the account under
// which it is submitted.
type Command struct {
	Kind      CommandKind
	Class     uint8
	Flag      bool
	Reference [16]byte
	Amount    int64
	Number    uint64
	Payload   []byte
}

// Type implements Message.
func (*Command) Type() protocol.Type { return TypeCommand }

// Code implements Message.
func (m *Command) Code(c *codec.Codec) {
	c.Uint8((*uint8)(&m.Kind))
	c.Uint8(&m.Class)
	c.Bool(&m.Flag)
	c.Array(m.Reference[:])
	c.Int64(&m.Amount)
	c.Uint64(&m.Number)
	c.Bytes("command payload", &m.Payload, MaxCommandPayload)
}

// Outcome acknowledges a Command.
type Outcome struct {
	Duplicate  bool
	Generation uint16
	Amount     int64
	Number     uint64
	Payload    []byte
}

// Type implements Message.
func (*Outcome) Type() protocol.Type { return TypeOutcome }

// Code implements Message.
func (m *Outcome) Code(c *codec.Codec) {
	c.Bool(&m.Duplicate)
	c.Uint16(&m.Generation)
	c.Int64(&m.Amount)
	c.Uint64(&m.Number)
	c.Bytes("outcome payload", &m.Payload, MaxCommandPayload)
}

// AccountState is what the admin API shows of an account.
type AccountState struct {
	// Exists is false if the ledger holds nothing for the account.
	Exists bool `json:"exists"`
	protocol.Balance
	Frozen     bool  `json:"frozen"`
	BillAmount int64 `json:"bill_amount"`
	BillSpent  int64 `json:"bill_spent"`
	// QualityExpiresAt is in Unix seconds, or 0.
	QualityExpiresAt int64 `json:"quality_expires_at"`
}

// Code implements the binary encoding.
func (m *AccountState) Code(c *codec.Codec) {
	c.Bool(&m.Exists)
	m.Balance.Code(c)
	c.Bool(&m.Frozen)
	c.Int64(&m.BillAmount)
	c.Int64(&m.BillSpent)
	c.Int64(&m.QualityExpiresAt)
}
