package manifest

import "bytes"

// MaxPlaylistSize is the size in bytes of the largest playlist in a title.
// Publishers and players hold a playlist in memory.
const MaxPlaylistSize = 32 << 20

// TrimByteOrderMark removes a UTF-8 byte order mark from a playlist. RFC 8216
// forbids the mark and players refuse it, but editors write it.
func TrimByteOrderMark(playlist []byte) []byte {
	return bytes.TrimPrefix(playlist, []byte("\xef\xbb\xbf"))
}
