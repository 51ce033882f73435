package archive

import (
	"errors"
	"fmt"
	"strings"
)

// startCursorText stands for the StreamCursor before the first event.
const startCursorText = "start"

// ErrInvalidCursor reports a text that is no StreamCursor of the cluster.
var ErrInvalidCursor = errors.New("invalid cursor")

// StreamCursor is the position at which a reader of all shards resumes. It has one element for each shard.
type StreamCursor []EventCursor

// ParseStreamCursor parses the result of String, or "start", for a cluster of shardCount shards.
func ParseStreamCursor(text string, shardCount int) (StreamCursor, error) {
	cursor := make(StreamCursor, shardCount)
	if text == startCursorText {
		return cursor, nil
	}
	parts := strings.SplitN(text, ",", shardCount+1)
	if len(parts) != shardCount {
		return nil, fmt.Errorf("%w %.80q: expected %q, or the cursor of a checkpoint, which has %d parts", ErrInvalidCursor, text, startCursorText, shardCount)
	}
	for shard, part := range parts {
		// The parser of one part also accepts a shortened hash, which would be reported as another history.
		err := cursor[shard].UnmarshalText([]byte(part))
		if canonical, _ := cursor[shard].MarshalText(); err != nil || string(canonical) != part {
			return nil, fmt.Errorf("%w: the part of shard %d is %.80q, expected TIMELINE-COUNT-HASH", ErrInvalidCursor, shard, part)
		}
	}
	return cursor, nil
}

// String returns the cursors of the shards, separated by commas.
func (c StreamCursor) String() string {
	parts := make([]string, len(c))
	for shard, cursor := range c {
		text, _ := cursor.MarshalText() // It returns no error.
		parts[shard] = string(text)
	}
	return strings.Join(parts, ",")
}
