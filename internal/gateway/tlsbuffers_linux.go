package gateway

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"unsafe"
)

// A tls.Conn keeps its input buffers for life, at the size of its largest record:
// 10 KB per viewer on average, two thirds of a gateway's memory. crypto/tls has no
// API to release them, so this file reaches the two fields by reflection. It only
// exchanges their backing arrays and never changes their contents. If a Go release
// renames a field, the buffers are simply kept, and a test fails. See
// journal/gateway-memory.md.
var (
	recordBufferField    = findBufferField("rawInput")
	handshakeBufferField = findBufferField("hand")
)

// bufferField is the offset of a bytes.Buffer in tls.Conn, if exists is true.
type bufferField struct {
	offset uintptr
	exists bool
}

func findBufferField(name string) bufferField {
	field, found := reflect.TypeFor[tls.Conn]().FieldByName(name)
	return bufferField{offset: field.Offset, exists: found && len(field.Index) == 1 && field.Type == reflect.TypeFor[bytes.Buffer]()}
}

// moveContents moves the unread bytes of the field of connection to the start of
// storage or, if storage is nil, to an array of their own size. No other goroutine
// may use connection. Its unread plaintext lies in the previous array, so that array
// may be reused only once connection has returned wouldBlockError or is closed.
func (f bufferField) moveContents(connection *tls.Conn, storage []byte) {
	if f.exists {
		buffer := (*bytes.Buffer)(unsafe.Add(unsafe.Pointer(connection), f.offset))
		*buffer = *bytes.NewBuffer(append(storage[:0], buffer.Bytes()...))
	}
}
