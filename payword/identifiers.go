package payword

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// AccountID is the opaque name under which the ledger and peers know an account.
type AccountID [16]byte

// DeriveAccountID returns the ID of a login subject. The cluster's accountKey
// keeps peers from testing guesses of the subject behind an ID.
func DeriveAccountID(accountKey []byte, subject string) AccountID {
	return NewAccountIDDeriver(accountKey)(subject)
}

// NewAccountIDDeriver returns [DeriveAccountID] for one accountKey, which is faster
// for many subjects. The function is not safe for concurrent use.
func NewAccountIDDeriver(accountKey []byte) func(subject string) AccountID {
	mac := hmac.New(sha256.New, accountKey)
	var buffer []byte
	return func(subject string) AccountID {
		if buffer != nil {
			mac.Reset()
		}
		buffer = append(buffer[:0], subject...)
		mac.Write(buffer)
		buffer = mac.Sum(buffer[:0])
		return AccountID(buffer)
	}
}

// Shard returns the account's home shard among shardCount shards.
func (a AccountID) Shard(shardCount uint16) uint16 {
	return uint16(binary.LittleEndian.Uint32(a[:]) % uint32(shardCount))
}

// Compare orders accounts by their bytes.
func (a AccountID) Compare(other AccountID) int { return bytes.Compare(a[:], other[:]) }

func (a AccountID) String() string { return hex.EncodeToString(a[:]) }

// MarshalText encodes the ID in hexadecimal.
func (a AccountID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, a[:]), nil }

// UnmarshalText decodes 32 hexadecimal digits.
func (a *AccountID) UnmarshalText(text []byte) error { return decodeHex("account ID", a[:], text) }

// Nonce distinguishes the handles of one account.
type Nonce [8]byte

// MarshalText encodes the nonce in hexadecimal.
func (n Nonce) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, n[:]), nil }

// UnmarshalText decodes 16 hexadecimal digits.
func (n *Nonce) UnmarshalText(text []byte) error { return decodeHex("nonce", n[:], text) }

// Handle names one process of a payee. Only the process that created a handle
// accepts chains under it, which defeats replay after a restart and across the
// devices of an account.
type Handle struct {
	Account AccountID `json:"account"`
	Nonce   Nonce     `json:"nonce"`
}

// NewHandle returns a handle of account with a random nonce.
func NewHandle(account AccountID) Handle {
	handle := Handle{Account: account}
	rand.Read(handle.Nonce[:])
	return handle
}

// Transcode implements the binary encoding.
func (h *Handle) Transcode(c *codec.Codec) { h.transcodeFields(c.Fields(handleSize)).End() }

const handleSize = len(AccountID{}) + len(Nonce{})

func (h *Handle) transcodeFields(f codec.Fields) codec.Fields {
	return f.Array16((*[16]byte)(&h.Account)).Array8((*[8]byte)(&h.Nonce))
}

// ChainID identifies a chain. The payer's shard assigns consecutive sequences
// for each payee shard.
type ChainID struct {
	PayerShard uint16 `json:"payer_shard"`
	// Generation is the generation of the payer's shard.
	Generation uint16 `json:"generation"`
	PayeeShard uint16 `json:"payee_shard"`
	Sequence   uint64 `json:"sequence"`
}

func (id ChainID) String() string {
	return fmt.Sprintf("%d.%d-%d-%d", id.PayerShard, id.Generation, id.PayeeShard, id.Sequence)
}

// Transcode implements the binary encoding.
func (id *ChainID) Transcode(c *codec.Codec) { id.transcodeFields(c.Fields(chainIDSize)).End() }

const chainIDSize = 14

func (id *ChainID) transcodeFields(f codec.Fields) codec.Fields {
	return f.Uint16(&id.PayerShard).Uint16(&id.Generation).Uint16(&id.PayeeShard).Uint64(&id.Sequence)
}

// SessionID identifies the sequence of opens and spends of one device. The
// ledger issues it and never reuses it. The zero value is no session.
type SessionID struct {
	Shard      uint16 `json:"shard"`
	Generation uint16 `json:"generation"`
	Number     uint64 `json:"number"`
}

// Transcode implements the binary encoding.
func (id *SessionID) Transcode(c *codec.Codec) {
	c.Fields(12).Uint16(&id.Shard).Uint16(&id.Generation).Uint64(&id.Number).End()
}

// Class is a class of credit. The zero value is no class.
type Class uint8

// The credit classes, in the order in which they pay for chunks.
const (
	Allowance Class = iota + 1
	Promo
	Cash
)

var classNames = []string{"", "allowance", "promo", "cash"}

// Valid reports whether c is one of the three classes.
func (c Class) Valid() bool { return c >= Allowance && c <= Cash }

// Earned returns the class that the payee of a chain of class c earns.
func (c Class) Earned() Class {
	if c == Promo {
		return Promo
	}
	return Cash
}

func (c Class) String() string {
	if int(c) >= len(classNames) {
		return fmt.Sprintf("class(%d)", uint8(c))
	}
	return classNames[c]
}

// MarshalText returns the name of the class.
func (c Class) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText parses the name of a class.
func (c *Class) UnmarshalText(text []byte) error {
	index := slices.Index(classNames, string(text))
	if index < 1 {
		return fmt.Errorf("credit class %q is not allowance, promo or cash", text)
	}
	*c = Class(index)
	return nil
}

func decodeHex(name string, output, text []byte) error {
	if len(text) != 2*len(output) {
		return fmt.Errorf("%s has %d characters, expected %d hexadecimal digits", name, len(text), 2*len(output))
	}
	if _, err := hex.Decode(output, text); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
