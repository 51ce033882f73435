package wire

import (
	"bytes"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Types of the ledger request with which a gateway reads the frozen accounts of a shard, and of its reply.
const (
	TypeListFrozen protocol.Type = iota + 86
	TypeFrozenListed
)

const (
	// MaxFrozenPerMessage keeps a FrozenListed within one message.
	MaxFrozenPerMessage = 4000
	maxFrozenDigestSize = 32
)

// IsPeriodic reports whether gateways send requests of messageType whether or not they have viewers.
// Those do not count as load, or an idle cluster would make its few viewers wait for a batch window.
func IsPeriodic(messageType protocol.Type) bool { return messageType == TypeListFrozen }

// ListFrozen is a linearizable read. Its batch selects the shard, and its account has no meaning.
type ListFrozen struct {
	// KnownDigest is empty, or the Digest of the list that the sender has. If that is current, the reply has no accounts.
	KnownDigest []byte
	// Start is the lowest account to list.
	Start payword.AccountID
}

// Type implements protocol.Message.
func (*ListFrozen) Type() protocol.Type { return TypeListFrozen }

// Transcode implements protocol.Message.
func (m *ListFrozen) Transcode(c *codec.Codec) {
	c.Bytes("known digest", &m.KnownDigest, maxFrozenDigestSize)
	c.Array(m.Start[:])
}

// FrozenListed answers ListFrozen.
type FrozenListed struct {
	// Digest identifies the shard's whole list, and is never empty.
	Digest []byte
	// Accounts is in ascending order.
	Accounts []payword.AccountID
	// HasMore is true if the list continues with the account Next.
	HasMore bool
	Next    payword.AccountID
}

// Type implements protocol.Message.
func (*FrozenListed) Type() protocol.Type { return TypeFrozenListed }

// Transcode implements protocol.Message.
func (m *FrozenListed) Transcode(c *codec.Codec) {
	c.Bytes("digest", &m.Digest, maxFrozenDigestSize)
	TranscodeFrozenAccounts(c, &m.Accounts)
	c.Bool(&m.HasMore)
	if m.HasMore {
		c.Array(m.Next[:])
	}
}

// TranscodeFrozenAccounts codes at most MaxFrozenPerMessage accounts.
func TranscodeFrozenAccounts(c *codec.Codec, accounts *[]payword.AccountID) {
	for index := range codec.List(c, "frozen accounts", accounts, MaxFrozenPerMessage) {
		c.Array((*accounts)[index][:])
	}
}

// AnswerListFrozen returns the reply to request for a shard whose frozen accounts, in ascending order, have digest.
func AnswerListFrozen(request *ListFrozen, accounts []payword.AccountID, digest []byte) *FrozenListed {
	reply := &FrozenListed{Digest: digest}
	if bytes.Equal(request.KnownDigest, digest) {
		return reply
	}
	start, _ := slices.BinarySearchFunc(accounts, request.Start, payword.AccountID.Compare)
	end := min(start+MaxFrozenPerMessage, len(accounts))
	reply.Accounts = accounts[start:end]
	if end < len(accounts) {
		reply.HasMore, reply.Next = true, accounts[end]
	}
	return reply
}
