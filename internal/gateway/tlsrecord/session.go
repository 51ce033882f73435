// Package tlsrecord is the server's record layer of TLS 1.3 (RFC 8446, section 5),
// for connections whose handshake crypto/tls has performed.
//
// A tls.Conn keeps buffers of the size of its largest record, and reaches its keys
// through a chain of pointers, each a cache miss on a connection that is used every
// few seconds. A [Session] holds only the keys, works in the caller's buffers and
// performs no I/O. [Conn] is a net.Conn over a Session. All cryptographic primitives
// are those of the Go project. See journal/decisions/gateway-record-layer.md.
package tlsrecord

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
)

const (
	headerSize     = 5
	legacyVersion  = 0x0303
	maxContentSize = 1 << 14
	// MaxRecordSize is the size of the largest valid record, with its header.
	MaxRecordSize = headerSize + maxContentSize + 256
	// maxRecordsPerKey is below the limit of AES-GCM, 2^24.5 (RFC 8446, section 5.5).
	maxRecordsPerKey = 1 << 24
	// maxRecordsWithoutData is the burst of records that cost time and deliver nothing,
	// such as key updates. Each dataPerControlRecord bytes of data permit one more.
	maxRecordsWithoutData = 16
	dataPerControlRecord  = 16 << 10
)

type contentType byte

const (
	typeAlert           contentType = 21
	typeHandshake       contentType = 22
	typeApplicationData contentType = 23
)

// A KeyUpdate message is keyUpdateHeader and one byte, which is 1 if the receiver
// must update its own key too.
const keyUpdateHeader = "\x18\x00\x00\x01"

// alert is an alert description (RFC 8446, section 6).
type alert uint32

const (
	alertCloseNotify       alert = 0
	alertUnexpectedMessage alert = 10
	alertBadRecordMAC      alert = 20
	alertRecordOverflow    alert = 22
	alertIllegalParameter  alert = 47
	alertUserCanceled      alert = 90
)

// Session is the state of an established connection. One goroutine may call
// OpenRecord while another calls AppendRecords or AppendClosure.
type Session struct {
	readKey, writeKey trafficKey
	// readErr is the result of all further calls of OpenRecord, if it is not nil.
	readErr error
	// updateRequested is true while the client awaits a KeyUpdate.
	updateRequested atomic.Bool
	// closingAlert is the alert that AppendClosure sends.
	closingAlert atomic.Uint32
	// keyUpdateOffset is the number of bytes of a fragmented KeyUpdate that have arrived.
	keyUpdateOffset uint8
	// plaintext is set by AcceptOptional. All input is then one record of data.
	plaintext bool
	// controlDebt is the data, in bytes, that would offset the past records without data.
	controlDebt int32
}

// PrefetchReadKey requests the memory, outside s, that OpenRecord will read.
func (s *Session) PrefetchReadKey() { s.readKey.prefetchAEAD() }

// PrefetchWriteKey requests the memory, outside s, that AppendRecords will read.
func (s *Session) PrefetchWriteKey() { s.writeKey.prefetchAEAD() }

// findRecordSize returns the size of the record at the start of input, or
// headerSize if its header is incomplete.
func findRecordSize(input []byte) int {
	if len(input) < headerSize {
		return headerSize
	}
	return headerSize + int(binary.BigEndian.Uint16(input[3:]))
}

// OpenRecord decrypts the record at the start of input in place. It returns the
// application data, which may be empty, and the size of the record, which is 0 if
// the record is incomplete. Any error is final; io.EOF is the client's close_notify.
func (s *Session) OpenRecord(input []byte) (data []byte, size int, err error) {
	size = findRecordSize(input)
	switch {
	case s.readErr != nil:
	case s.plaintext:
		return input, len(input), nil
	case size > MaxRecordSize:
		s.readErr = s.abort(alertRecordOverflow, "record has %d bytes, maximum %d", size, MaxRecordSize)
	case size > len(input):
		return nil, 0, nil
	default:
		data, s.readErr = s.handleRecord(input[:size])
	}
	if s.readErr != nil {
		return nil, 0, s.readErr
	}
	return data, size, nil
}

// abort selects the alert that ends the connection, and returns the error.
func (s *Session) abort(description alert, format string, arguments ...any) error {
	s.closingAlert.Store(uint32(description))
	return fmt.Errorf("TLS: "+format, arguments...)
}

func (s *Session) handleRecord(record []byte) ([]byte, error) {
	if kind := contentType(record[0]); kind != typeApplicationData {
		return nil, s.abort(alertUnexpectedMessage, "record of type %d is not encrypted", kind)
	}
	inner, authentic := s.readKey.decryptRecord(record)
	if !authentic {
		return nil, s.abort(alertBadRecordMAC, "record %d is not authentic", s.readKey.sequence)
	}
	if len(inner) > maxContentSize+1 {
		return nil, s.abort(alertRecordOverflow, "record has %d bytes of plaintext, maximum %d", len(inner), maxContentSize+1)
	}
	if inner = bytes.TrimRight(inner, "\x00"); len(inner) == 0 {
		return nil, s.abort(alertUnexpectedMessage, "record has no content type")
	}
	kind, content := contentType(inner[len(inner)-1]), inner[:len(inner)-1]
	if s.keyUpdateOffset > 0 && kind != typeHandshake {
		return nil, s.abort(alertUnexpectedMessage, "record of type %d interrupts a handshake message", kind)
	}
	if kind == typeApplicationData && len(content) > 0 {
		s.controlDebt = max(s.controlDebt-int32(len(content)), 0)
		return content, nil
	}
	return nil, s.handleControlRecord(kind, content)
}

func (s *Session) handleControlRecord(kind contentType, content []byte) error {
	if s.controlDebt += dataPerControlRecord; s.controlDebt > maxRecordsWithoutData*dataPerControlRecord {
		return s.abort(alertUnexpectedMessage, "more than %d records, and 1 for each %d bytes of data, have no data", maxRecordsWithoutData, dataPerControlRecord)
	}
	switch {
	case kind == typeApplicationData:
		return nil
	case kind == typeHandshake && len(content) > 0:
		return s.handleKeyUpdate(content)
	case kind != typeAlert || len(content) != 2:
		return s.abort(alertUnexpectedMessage, "record has type %d and %d bytes of content", kind, len(content))
	case alert(content[1]) == alertUserCanceled:
		return nil
	case alert(content[1]) == alertCloseNotify:
		return io.EOF
	default:
		return fmt.Errorf("TLS: the client sent alert %d", content[1])
	}
}

// handleKeyUpdate handles a fragment of the only handshake message that a client
// may send on an established connection (RFC 8446, section 4.6.3).
func (s *Session) handleKeyUpdate(fragment []byte) error {
	missingHeader := keyUpdateHeader[s.keyUpdateOffset:]
	size := min(len(fragment), len(missingHeader))
	switch rest := fragment[size:]; {
	case string(fragment[:size]) != missingHeader[:size]:
		return s.abort(alertUnexpectedMessage, "handshake message is not a KeyUpdate")
	case len(rest) == 0:
		s.keyUpdateOffset += uint8(size)
	case len(rest) > 1:
		return s.abort(alertUnexpectedMessage, "%d bytes follow a KeyUpdate in its record", len(rest)-1)
	case rest[0] > 1:
		return s.abort(alertIllegalParameter, "request_update is %d, expected 0 or 1", rest[0])
	default:
		if rest[0] == 1 {
			s.updateRequested.Store(true)
		}
		s.keyUpdateOffset = 0
		s.readKey.advanceGeneration()
	}
	return nil
}

// AppendRecords appends the records that carry data to output, whose capacity must
// not overlap data. All results must be sent, in order.
func (s *Session) AppendRecords(output, data []byte) []byte {
	if s.plaintext {
		return append(output, data...)
	}
	for len(data) > 0 {
		if s.updateRequested.Load() || s.writeKey.sequence >= maxRecordsPerKey {
			s.updateRequested.Store(false)
			output = s.writeKey.appendRecord(output, typeHandshake, []byte(keyUpdateHeader+"\x00"))
			s.writeKey.advanceGeneration()
		}
		size := min(len(data), maxContentSize)
		output, data = s.writeKey.appendRecord(output, typeApplicationData, data[:size]), data[size:]
	}
	return output
}

// AppendClosure appends the last record of the connection to output: close_notify,
// or the fatal alert for the invalid input that OpenRecord has refused.
func (s *Session) AppendClosure(output []byte) []byte {
	if s.plaintext {
		return output
	}
	const levelWarning, levelFatal = 1, 2
	content := []byte{levelFatal, byte(s.closingAlert.Load())}
	if alert(content[1]) == alertCloseNotify {
		content[0] = levelWarning
	}
	return s.writeKey.appendRecord(output, typeAlert, content)
}
