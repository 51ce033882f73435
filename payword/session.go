package payword

import (
	"crypto/rand"
	"encoding/binary"
	"math"
)

// clientSessionShard is the Shard of a SessionID that the client chose.
const clientSessionShard = math.MaxUint16

// NewClientSession returns a random session ID. An open with sequence 1 starts
// that session, which saves the round trip of asking the ledger for one. Only
// opens may use it.
func NewClientSession() SessionID {
	var random [8]byte
	rand.Read(random[:])
	return SessionID{Shard: clientSessionShard, Number: binary.LittleEndian.Uint64(random[:]) | 1}
}

// IsClientSession reports whether id has the form that NewClientSession returns.
func (id SessionID) IsClientSession() bool {
	return id.Shard == clientSessionShard && id.Generation == 0 && id.Number != 0
}
