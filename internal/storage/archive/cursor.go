package archive

import (
	"cmp"
	"fmt"
)

// Cursor orders the states of one shard in an archive.
type Cursor struct{ Timeline, EntryCount uint64 }

func (c Cursor) isAfter(other Cursor) bool {
	return cmp.Or(cmp.Compare(c.Timeline, other.Timeline), cmp.Compare(c.EntryCount, other.EntryCount)) > 0
}

// MarshalText returns TIMELINE-COUNT.
func (c Cursor) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d-%d", c.Timeline, c.EntryCount), nil
}

// UnmarshalText parses TIMELINE-COUNT.
func (c *Cursor) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%d-%d\n", &c.Timeline, &c.EntryCount); err != nil {
		return fmt.Errorf("cursor %q is not TIMELINE-COUNT: %w", text, err)
	}
	return nil
}
