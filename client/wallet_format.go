package client

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// Errors of a stored wallet. The client never overwrites a wallet that it refuses.
var (
	ErrWalletCorrupt = errors.New("client: the wallet is corrupt")
	ErrWalletVersion = errors.New("client: the wallet's version is not supported")
	ErrWalletAccount = errors.New("client: the wallet belongs to another account")
	ErrWalletLocked  = errors.New("client: another client has locked the wallet")
)

// A wallet is, in the encoding of package codec:
//
//	magic     8 bytes
//	version   2 bytes
//	contents  see walletContents.Transcode; version 1 lacks conditional spends and the flags of
//	          claims, versions 1 and 2 lack the bill period, and 1 to 3 the explained earnings and the generation
//	checksum  4 bytes, CRC-32 (IEEE) of all preceding bytes
const (
	walletMagic        = "CPWALLET"
	walletVersion      = 4
	walletHeaderSize   = len(walletMagic) + 2
	walletChecksumSize = 4
)

// walletContents holds only requests that are safe to repeat at any later time,
// so an old copy of a wallet can do no harm.
type walletContents struct {
	version      uint16
	account      payword.AccountID
	pendingSpend *spendRequest
	claims       []storedClaim
}

// storedClaim is a redemption that the ledger has not acknowledged.
type storedClaim struct {
	// redemption is Final only if the writer had irrevocably stopped accepting tokens
	// of the chain. Then no copy of the wallet holds a higher one, and any may finalize.
	redemption payword.Redemption
	// sent is true if the writer had sent redemption and was waiting for the reply.
	sent bool
	// explainedEarnings is that of the claim. 0 is always valid.
	explainedEarnings int64
	// generation is that of the claim. 0 is always valid.
	generation uint16
}

// The flags of a storedClaim. With flagGeneration, which needs version 4, the generation follows them.
const (
	flagSent = 1 << iota
	flagGeneration
)

func (s *storedClaim) transcodeFlags(c *codec.Codec, version uint16) {
	var flags uint8
	if s.sent {
		flags = flagSent
	}
	if s.generation != 0 && version >= 4 {
		flags |= flagGeneration
	}
	if c.Uint8(&flags); flags > flagSent|flagGeneration {
		c.Fail(fmt.Errorf("%w: claim flags %d", codec.ErrInvalid, flags))
	}
	if s.sent = flags&flagSent != 0; flags&flagGeneration != 0 {
		c.Uint16(&s.generation)
	}
}

// selectWalletVersion returns the version in which to store claims. A wallet that version 3 can hold stays
// readable in a tab, or after a rollback, with the previous release.
func selectWalletVersion(claims []storedClaim) uint16 {
	if slices.ContainsFunc(claims, func(stored storedClaim) bool { return stored.explainedEarnings != 0 }) {
		return walletVersion
	}
	return 3
}

// Transcode implements the binary encoding.
func (w *walletContents) Transcode(c *codec.Codec) {
	c.Array(w.account[:])
	hasSpend := w.pendingSpend != nil
	if c.Bool(&hasSpend); hasSpend {
		if c.Decoding() {
			w.pendingSpend = new(spendRequest)
		}
		w.transcodePendingSpend(c)
	}
	for index := range codec.List(c, "claims", &w.claims, maxClaims) {
		redemption := &w.claims[index].redemption
		redemption.Terms.Transcode(c)
		redemption.Anchor.Transcode(c)
		c.Uint16(&redemption.Index)
		c.Array(redemption.Token[:])
		if w.version >= 2 {
			c.Bool(&redemption.Final)
			w.claims[index].transcodeFlags(c, w.version)
		}
		if w.version >= 4 {
			c.Int64(&w.claims[index].explainedEarnings)
		}
		if redemption.Index < redemption.Anchor.Index {
			c.Fail(fmt.Errorf("%w: token index %d is below anchor index %d", codec.ErrInvalid, redemption.Index, redemption.Anchor.Index))
		}
	}
}

func (w *walletContents) transcodePendingSpend(c *codec.Codec) {
	purchase := &w.pendingSpend.purchase
	purchase.Session.Transcode(c)
	c.Uint32(&purchase.Sequence)
	c.Uint8((*uint8)(&purchase.Purpose))
	c.Int64(&purchase.Amount)
	if w.version >= 2 {
		c.Bool(&w.pendingSpend.conditional)
		c.Uint32(&purchase.QualityPrice)
		c.Int64(&purchase.ExpiresAt)
		c.Int64(&purchase.BillSpent)
	}
	if w.version >= 3 {
		c.Uint32(&purchase.BillPeriod)
	}
}

func (w *walletContents) encode() []byte {
	const approximateRecordSize = 178
	data := append(make([]byte, 0, (1+len(w.claims))*approximateRecordSize), walletMagic...)
	data = codec.Append(binary.LittleEndian.AppendUint16(data, w.version), w)
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func decodeWallet(data []byte) (*walletContents, error) {
	if len(data) < walletHeaderSize+walletChecksumSize || !bytes.HasPrefix(data, []byte(walletMagic)) {
		return nil, fmt.Errorf("%w: its %d bytes do not begin with a header", ErrWalletCorrupt, len(data))
	}
	version := binary.LittleEndian.Uint16(data[len(walletMagic):])
	if version < 1 || version > walletVersion {
		return nil, fmt.Errorf("%w: version %d, expected 1 to %d", ErrWalletVersion, version, walletVersion)
	}
	end := len(data) - walletChecksumSize
	if stored, computed := binary.LittleEndian.Uint32(data[end:]), crc32.ChecksumIEEE(data[:end]); stored != computed {
		return nil, fmt.Errorf("%w: checksum %08x, expected %08x", ErrWalletCorrupt, computed, stored)
	}
	contents := &walletContents{version: version}
	if err := codec.Decode(data[walletHeaderSize:end], contents); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrWalletCorrupt, err)
	}
	return contents, nil
}

// ValidateWallet returns the error with which New refuses a Store whose Open returns data, or nil.
// isEmpty is true if the wallet holds neither a token nor a spend, and so may be discarded.
func ValidateWallet(data []byte) (isEmpty bool, err error) {
	if data == nil {
		return true, nil
	}
	contents, err := decodeWallet(data)
	return err == nil && contents.pendingSpend == nil && len(contents.claims) == 0, err
}
