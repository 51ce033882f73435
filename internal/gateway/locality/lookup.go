package locality

import (
	"net/netip"

	"github.com/novellastream/chunkpay/protocol"
)

// Lookup holds the locality of one connection's address in the latest Table. Its zero value is
// that of an unknown address.
type Lookup struct {
	protocol.Locality
	address netip.Addr
	// table gave Locality, or is nil.
	table *Table
}

// NewLookup returns a Lookup whose Locality is zero until Update.
func NewLookup(address netip.Addr) Lookup { return Lookup{address: address} }

// Update reports whether the locality in table differs from the previous one.
func (l *Lookup) Update(table *Table) (hasChanged bool) {
	if table == l.table {
		return false
	}
	previous := l.Locality
	l.Locality, l.table = table.FindLocality(l.address), table
	return l.Locality != previous
}
