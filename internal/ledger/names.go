package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// The export of bill credits needs the names of accounts. From op.Version2, only
// their lengths and rows are part of the hashed state. The bytes are zero in an
// archive, which keeps them in a replaceable file, and after an erasure. See
// journal/decisions/erasure.md.

// EventErased changes no balance: the name and the notes of the account are removed.
const EventErased EventKind = "erased"

// nameFragment is one of the consecutive rows that hold a name.
type nameFragment [16]byte

func countFragments(nameLength uint32) uint64 {
	const size = uint64(len(nameFragment{}))
	return (uint64(nameLength) + size - 1) / size
}

func isBlank(name []byte) bool { return len(bytes.TrimLeft(name, "\x00")) == 0 }

// readName returns nil if the name is absent.
func (s *state) readName(extension *accountExtension) (name []byte) {
	for offset := range uint32(countFragments(extension.nameLength)) {
		name = append(name, s.names.readRow(extension.nameIndex + offset)[:]...)
	}
	if isBlank(name) {
		return nil
	}
	return name[:extension.nameLength]
}

// writeName requires a name of extension.nameLength bytes.
func (s *Shard) writeName(extension *accountExtension, name []byte) {
	index := extension.nameIndex
	for fragment := range slices.Chunk(name, len(nameFragment{})) {
		copy(s.names.editRow(&s.versions, index)[:], fragment)
		index++
	}
}

// storeName takes the bytes from the text of the operation, if it has one.
func (s *Shard) storeName(account *account, name []byte) {
	if len(s.text) == len(name) {
		name = s.text
	}
	extension := s.ensureExtension(account)
	isNew := extension.nameLength == 0
	if isNew {
		extension.nameIndex = s.names.rowCount
		extension.nameLength = uint32(len(name))
		for range countFragments(extension.nameLength) {
			s.names.appendRow(&s.versions)
		}
	}
	if s.version >= op.Version2 {
		account.flags &^= flagErased
		s.nameRevision++
	}
	if isNew || s.version >= op.Version2 && len(name) == int(extension.nameLength) && !isBlank(name) {
		s.writeName(extension, name)
	}
}

func init() { registerHandler((*Shard).eraseAccount) }

func (s *Shard) eraseAccount(erase *op.Erase, _ *Result) protocol.Code {
	index, exists := s.accounts.findRow((*[16]byte)(&erase.Account))
	if !exists {
		// The shard may have lost the account. The count makes the archive remove the notes of lost writes.
		if s.generation > 0 && s.version >= op.Version4 {
			s.erasureCount++
		}
		return protocol.CodeNotFound
	}
	account := &s.accounts.editRow(&s.versions, index).value
	account.flags |= flagErased
	if account.extensionNumber != 0 {
		extension := s.extensions.readRow(account.extensionNumber - 1)
		s.writeName(extension, make([]byte, extension.nameLength))
	}
	s.nameRevision++
	s.erasureCount++
	s.emitAccountEvent(Event{Kind: EventErased, Account: erase.Account, Operator: s.operator})
	return protocol.CodeOK
}

// OmitNames makes WriteTo write zeros in place of the names, from op.Version2. It
// must not be concurrent with other methods.
func (s *Snapshot) OmitNames() { s.omitsNames = true }

// blankNames is the names table with every byte zero.
type blankNames struct{ *table[nameFragment] }

func (t blankNames) write(w *snapshotWriter) {
	w.writeNumber(uint64(t.rowCount))
	zeros := make([]nameFragment, rowsPerPage)
	for index := range t.pages {
		w.writeBytes(codec.ViewBytes(zeros[:t.countRowsInPage(index)]))
	}
}

// namesMagic starts the output of EncodeNames. Pairs of an account ID and a name
// follow, and then the XXH3 hash of all that.
const namesMagic = "chunkpay names 1\n"

// EncodeNames returns the names that the shard has, for [Shard.RestoreNames].
func (s *Snapshot) EncodeNames() []byte {
	c := codec.NewEncoder([]byte(namesMagic))
	for index := range s.accounts.rowCount {
		if row := s.accounts.readRow(index); row.value.extensionNumber != 0 {
			if name := s.readName(s.extensions.readRow(row.value.extensionNumber - 1)); name != nil {
				c.Array(row.key[:])
				c.Bytes("name", &name, MaxNameLength)
			}
		}
	}
	return binary.LittleEndian.AppendUint64(c.Buffer(), xxh3.Hash(c.Buffer()))
}

// VerifyNames returns an error unless data is a complete result of EncodeNames.
func VerifyNames(data []byte) error {
	end := len(data) - 8
	if end < len(namesMagic) || !bytes.HasPrefix(data, []byte(namesMagic)) || binary.LittleEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]) {
		return fmt.Errorf("list of names with %d bytes fails its checksum", len(data))
	}
	return nil
}

// RestoreNames fills in the names from data, which may be older or newer than the
// state. It skips the accounts that have been erased.
func (s *Shard) RestoreNames(data []byte) error {
	if err := VerifyNames(data); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := codec.NewDecoder(data[len(namesMagic) : len(data)-8])
	for len(c.Buffer()) > 0 {
		var id [16]byte
		var name []byte
		c.Array(id[:])
		c.Bytes("name", &name, MaxNameLength)
		if index, exists := s.accounts.findRow(&id); exists {
			if account := &s.accounts.readRow(index).value; account.extensionNumber != 0 && account.flags&flagErased == 0 {
				if extension := s.extensions.readRow(account.extensionNumber - 1); int(extension.nameLength) == len(name) {
					s.writeName(extension, name)
				}
			}
		}
	}
	return c.Finish()
}
