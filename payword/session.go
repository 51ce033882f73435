package payword

import (
	"crypto/rand"
	"encoding/binary"
	"math"
	"time"
)

// clientSessionShard is the Shard of a SessionID that the client chose.
const clientSessionShard = math.MaxUint16

// NewClientSession is NewClientSessionAt with the time of the device's clock.
func NewClientSession() SessionID { return NewClientSessionAt(time.Now()) }

// NewClientSessionAt returns a random session ID that carries issuedAt. An open with sequence 1
// starts that session, which saves the round trip of asking the ledger for one. Only opens may use it.
//
// The ledger answers unknown_session if issuedAt is more than 2 minutes ahead of its clock, or
// earlier than its record of ended sessions. The issue time of the login token suits both limits.
func NewClientSessionAt(issuedAt time.Time) SessionID {
	var random [4]byte
	rand.Read(random[:])
	seconds := uint64(min(max(issuedAt.Unix(), 1), math.MaxUint32))
	return SessionID{Shard: clientSessionShard, Number: seconds<<32 | uint64(binary.LittleEndian.Uint32(random[:])&^1)}
}

// ClientTime returns the time in the ID of a client's session, in Unix seconds. The upper half
// of an even number is that time. An odd number is entirely random, and has the time 0.
func (id SessionID) ClientTime() int64 {
	if id.Number%2 == 1 {
		return 0
	}
	return int64(id.Number >> 32)
}

// IsClientSession reports whether id has the form that NewClientSession returns.
func (id SessionID) IsClientSession() bool {
	return id.Shard == clientSessionShard && id.Generation == 0 && id.Number != 0
}
