package op

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Command is the form of a Request that brokers without Version2 exchange. It
// serves only during a rolling upgrade, so no operation is added to it.
type Command struct {
	kind      commandKind
	class     payword.Class
	flag      bool
	reference Reference
	amount    int64
	number    uint64
	payload   []byte
}

type commandKind uint8

const (
	commandClaimReference commandKind = 1
	commandDeposit        commandKind = 2
	commandChargeBack     commandKind = 3
	commandSetBillAmount  commandKind = 4
	commandSetFrozen      commandKind = 5
	commandClosePeriod    commandKind = 6
	commandDeliver        commandKind = 7
	commandSetMetadata    commandKind = 8
	commandGetMetadata    commandKind = 9
	commandGetAccount     commandKind = 10
)

// Type implements protocol.Message.
func (*Command) Type() protocol.Type { return TypeCommand }

// Transcode implements protocol.Message.
func (m *Command) Transcode(c *codec.Codec) {
	c.Uint8((*uint8)(&m.kind))
	c.Uint8((*uint8)(&m.class))
	c.Bool(&m.flag)
	c.Array(m.reference[:])
	c.Int64(&m.amount)
	c.Uint64(&m.number)
	c.Bytes("command payload", &m.payload, MaxPayloadSize)
}

// BuildCommand returns the command for operation and the account under which to
// send it, or nil if the operation has no such form.
func BuildCommand(operation Operation) (command *Command, account payword.AccountID) {
	switch o := operation.(type) {
	case *ClaimReference:
		return &Command{kind: commandClaimReference, reference: o.Reference}, o.Account
	case *Deposit:
		return &Command{kind: commandDeposit, reference: o.Reference, amount: o.Amount, class: o.Class, flag: o.Disputable}, o.Account
	case *ChargeBack:
		return &Command{kind: commandChargeBack, reference: o.Reference}, o.Account
	case *SetBillAmount:
		return &Command{kind: commandSetBillAmount, amount: o.Amount, number: uint64(o.Period), payload: o.Name}, o.Account
	case *SetFrozen:
		return &Command{kind: commandSetFrozen, flag: o.Frozen}, o.Account
	case *ClosePeriod:
		return &Command{kind: commandClosePeriod, number: uint64(o.Period)}, account
	case *Deliver:
		return &Command{kind: commandDeliver, payload: o.Message}, account
	case *SetMetadata:
		return &Command{kind: commandSetMetadata, number: o.ExpectedVersion, payload: o.Record}, account
	case *GetMetadata:
		return &Command{kind: commandGetMetadata, number: o.KnownStamp}, account
	case *GetAccount:
		return &Command{kind: commandGetAccount}, o.Account
	}
	return nil, account
}

// BuildOperation returns the operation of a command that was sent under account,
// or nil if its kind is unknown.
func (m *Command) BuildOperation(account payword.AccountID) Operation {
	switch m.kind {
	case commandClaimReference:
		return &ClaimReference{Account: account, Reference: m.reference}
	case commandDeposit:
		return &Deposit{Account: account, Reference: m.reference, Amount: m.amount, Class: m.class, Disputable: m.flag}
	case commandChargeBack:
		return &ChargeBack{Account: account, Reference: m.reference}
	case commandSetBillAmount:
		return &SetBillAmount{Account: account, Period: uint32(m.number), Amount: m.amount, Name: m.payload}
	case commandSetFrozen:
		return &SetFrozen{Account: account, Frozen: m.flag}
	case commandClosePeriod:
		return &ClosePeriod{Period: uint32(m.number)}
	case commandDeliver:
		return &Deliver{Message: m.payload}
	case commandSetMetadata:
		return &SetMetadata{ExpectedVersion: m.number, Record: m.payload}
	case commandGetMetadata:
		return &GetMetadata{KnownStamp: m.number}
	case commandGetAccount:
		return &GetAccount{Account: account}
	}
	return nil
}
