package client

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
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
//	contents  see walletContents.Code
//	checksum  4 bytes, CRC-32 (IEEE) of all preceding bytes
const (
	walletMagic        = "CPWALLET"
	walletVersion      = 1
	walletHeaderSize   = len(walletMagic) + 2
	walletChecksumSize = 4
)

// walletContents holds only requests that are safe to repeat at any later time,
// so an old copy of a wallet can do no harm.
type walletContents struct {
	account      payword.AccountID
	pendingSpend *protocol.Spend
	// redemptions are stored without Final.
	redemptions []payword.Redemption
}

// Code implements the binary encoding.
func (w *walletContents) Code(c *codec.Codec) {
	c.Array(w.account[:])
	hasSpend := w.pendingSpend != nil
	if c.Bool(&hasSpend); hasSpend {
		if c.Decoding() {
			w.pendingSpend = new(protocol.Spend)
		}
		w.pendingSpend.Code(c)
	}
	for index := range codec.List(c, "redemptions", &w.redemptions, maxClaims) {
		redemption := &w.redemptions[index]
		redemption.Terms.Code(c)
		redemption.Anchor.Code(c)
		c.Uint16(&redemption.Index)
		c.Array(redemption.Token[:])
		if redemption.Index < redemption.Anchor.Index {
			c.Fail(fmt.Errorf("%w: token index %d is below anchor index %d", codec.ErrInvalid, redemption.Index, redemption.Anchor.Index))
		}
	}
}

func (w *walletContents) encode() []byte {
	const approximateRecordSize = 168
	data := append(make([]byte, 0, (1+len(w.redemptions))*approximateRecordSize), walletMagic...)
	data = codec.Append(binary.LittleEndian.AppendUint16(data, walletVersion), w)
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func decodeWallet(data []byte) (*walletContents, error) {
	if len(data) < walletHeaderSize+walletChecksumSize || !bytes.HasPrefix(data, []byte(walletMagic)) {
		return nil, fmt.Errorf("%w: its %d bytes do not begin with a header", ErrWalletCorrupt, len(data))
	}
	if version := binary.LittleEndian.Uint16(data[len(walletMagic):]); version != walletVersion {
		return nil, fmt.Errorf("%w: version %d, expected %d", ErrWalletVersion, version, walletVersion)
	}
	end := len(data) - walletChecksumSize
	if stored, computed := binary.LittleEndian.Uint32(data[end:]), crc32.ChecksumIEEE(data[:end]); stored != computed {
		return nil, fmt.Errorf("%w: checksum %08x, expected %08x", ErrWalletCorrupt, computed, stored)
	}
	contents := new(walletContents)
	if err := codec.Decode(data[walletHeaderSize:end], contents); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrWalletCorrupt, err)
	}
	return contents, nil
}
