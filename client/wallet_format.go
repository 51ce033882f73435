package client

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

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
//	contents  see walletContents.transcode; version 1 lacks conditional spends and the flags of
//	          claims, and versions 1 and 2 lack the bill period
//	checksum  4 bytes, CRC-32 (IEEE) of all preceding bytes
const (
	walletMagic = "CPWALLET"
	// Version 4, of release 0.5.0, adds only fields that are no longer used.
	writtenWalletVersion, maxWalletVersion = 3, 4
	walletHeaderSize                       = len(walletMagic) + 2
	walletChecksumSize                     = 4
)

// walletContents holds only requests that are safe to repeat at any later time,
// so an old copy of a wallet can do no harm.
type walletContents struct {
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
}

// The flags of a storedClaim. flagGeneration exists only in version 4.
const (
	flagSent = 1 << iota
	flagGeneration
)

// transcodeFlags also skips what follows the flags in version 4: a generation, and a part of the account's earnings.
func (s *storedClaim) transcodeFlags(c *codec.Codec, version uint16) {
	var flags uint8
	if s.sent {
		flags = flagSent
	}
	c.Uint8(&flags)
	s.sent = flags&flagSent != 0
	if version >= 4 {
		if flags&flagGeneration != 0 {
			c.Uint16(new(uint16))
		}
		c.Int64(new(int64))
		flags &^= flagGeneration
	}
	if flags > flagSent {
		c.Fail(fmt.Errorf("%w: claim flags %d", codec.ErrInvalid, flags))
	}
}

func (w *walletContents) transcode(c *codec.Codec, version uint16) {
	c.Array(w.account[:])
	hasSpend := w.pendingSpend != nil
	if c.Bool(&hasSpend); hasSpend {
		if c.Decoding() {
			w.pendingSpend = new(spendRequest)
		}
		w.transcodePendingSpend(c, version)
	}
	for index := range codec.List(c, "claims", &w.claims, maxClaims) {
		redemption := &w.claims[index].redemption
		redemption.Terms.Transcode(c)
		redemption.Anchor.Transcode(c)
		c.Uint16(&redemption.Index)
		c.Array(redemption.Token[:])
		if version >= 2 {
			c.Bool(&redemption.Final)
			w.claims[index].transcodeFlags(c, version)
		}
		if redemption.Index < redemption.Anchor.Index {
			c.Fail(fmt.Errorf("%w: token index %d is below anchor index %d", codec.ErrInvalid, redemption.Index, redemption.Anchor.Index))
		}
	}
}

func (w *walletContents) transcodePendingSpend(c *codec.Codec, version uint16) {
	purchase := &w.pendingSpend.purchase
	purchase.Session.Transcode(c)
	c.Uint32(&purchase.Sequence)
	c.Uint8((*uint8)(&purchase.Purpose))
	c.Int64(&purchase.Amount)
	if version >= 2 {
		c.Bool(&w.pendingSpend.conditional)
		c.Uint32(&purchase.QualityPrice)
		c.Int64(&purchase.ExpiresAt)
		c.Int64(&purchase.BillSpent)
	}
	if version >= 3 {
		c.Uint32(&purchase.BillPeriod)
	}
}

func (w *walletContents) encode() []byte {
	const approximateRecordSize = 170
	data := append(make([]byte, 0, (1+len(w.claims))*approximateRecordSize), walletMagic...)
	encoder := codec.NewEncoder(binary.LittleEndian.AppendUint16(data, writtenWalletVersion))
	w.transcode(&encoder, writtenWalletVersion)
	data = encoder.Buffer()
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func decodeWallet(data []byte) (*walletContents, error) {
	if len(data) < walletHeaderSize+walletChecksumSize || !bytes.HasPrefix(data, []byte(walletMagic)) {
		return nil, fmt.Errorf("%w: its %d bytes do not begin with a header", ErrWalletCorrupt, len(data))
	}
	version := binary.LittleEndian.Uint16(data[len(walletMagic):])
	if version < 1 || version > maxWalletVersion {
		return nil, fmt.Errorf("%w: version %d, expected 1 to %d", ErrWalletVersion, version, maxWalletVersion)
	}
	end := len(data) - walletChecksumSize
	if stored, computed := binary.LittleEndian.Uint32(data[end:]), crc32.ChecksumIEEE(data[:end]); stored != computed {
		return nil, fmt.Errorf("%w: checksum %08x, expected %08x", ErrWalletCorrupt, computed, stored)
	}
	contents, decoder := new(walletContents), codec.NewDecoder(data[walletHeaderSize:end])
	contents.transcode(&decoder, version)
	if err := decoder.Finish(); err != nil {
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
