package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
)

const (
	// HelloHeaderSize is the input that FindHelloSize needs.
	HelloHeaderSize = headerSize + 4
	// maxHandshakeInput limits the memory of a handshake. A ClientHello with a hybrid key
	// share and a session ticket has about 2 KB.
	maxHandshakeInput = 12 << 10
)

// FindHelloSize returns the least input with which Accept can answer or refuse the
// connection that begins with header.
func FindHelloSize(header []byte) int {
	switch {
	case len(header) > 0 && contentType(header[0]) != typeHandshake:
		return 1
	case len(header) < HelloHeaderSize:
		return HelloHeaderSize
	}
	messageSize := int(binary.BigEndian.Uint32(header[headerSize:]) & (1<<24 - 1))
	return max(findRecordSize(header), HelloHeaderSize+messageSize)
}

// Accept performs the server's handshake on socket, with the settings of config
// but without its KeyLogWriter. Sessions resume only if config has explicit ticket
// keys. Accept does not close socket.
func Accept(socket net.Conn, config *tls.Config) (*Conn, error) {
	return (&Conn{Conn: socket}).performHandshake(config)
}

func (c *Conn) performHandshake(config *tls.Config) (*Conn, error) {
	tap := &handshakeTap{Conn: c.Conn, result: c}
	config = config.Clone()
	config.KeyLogWriter = &tap.secrets
	handshake := tls.Server(tap, config)
	if err := handshake.Handshake(); err != nil {
		return nil, err
	}
	state := handshake.ConnectionState()
	if state.Version < tls.VersionTLS13 {
		// Few clients need this, so crypto/tls keeps their records.
		tap.sent, tap.established = nil, true
		c.legacy, c.resumed = handshake, state.DidResume
		c.buffer = make([]byte, minBufferSize)
		return c, nil
	}
	suite := cipherSuites[state.CipherSuite]
	if suite == nil {
		return nil, fmt.Errorf("TLS: cipher suite %s is not supported", tls.CipherSuiteName(state.CipherSuite))
	}
	readKey, readErr := deriveTrafficKey(suite, tap.secrets.client)
	writeKey, writeErr := deriveTrafficKey(suite, tap.secrets.server)
	if err := errors.Join(readErr, writeErr); err != nil {
		return nil, err
	}
	// crypto/tls may have used the write key already, for session tickets. Each record
	// that decrypts with it advances the sequence number; handshake records do not.
	for sent := tap.sent; len(sent) > 0; {
		size := findRecordSize(sent)
		writeKey.decryptRecord(sent[:size])
		sent = sent[size:]
	}
	c.session.readKey, c.session.writeKey, c.resumed = readKey, writeKey, state.DidResume
	return c, nil
}

// FindSocket returns the socket of the call of Accept that has received hello.
func FindSocket(hello *tls.ClientHelloInfo) net.Conn { return hello.Conn.(*handshakeTap).Conn }

// handshakeTap is the transport of crypto/tls during the handshake. It records the
// output and the secrets from which Accept builds the Session.
type handshakeTap struct {
	net.Conn
	result *Conn
	// unreadSize is the number of bytes of the current record that Read has not returned.
	unreadSize int
	// inputSize is the size of all records that Read has begun.
	inputSize int
	// sent is a copy of all output.
	sent    []byte
	secrets trafficSecrets
	// established is set if crypto/tls goes on using the transport after the handshake.
	established bool
}

// Read never crosses the end of a record, so that all input after the client's
// Finished message stays in result.
func (t *handshakeTap) Read(buffer []byte) (int, error) {
	c := t.result
	if t.established && len(c.input) == 0 {
		return t.Conn.Read(buffer)
	} else if t.established {
		size := copy(buffer, c.input)
		c.input = c.input[size:]
		return size, nil
	}
	for len(c.input) == 0 || t.unreadSize == 0 && len(c.input) < headerSize {
		if err := c.receiveInput(); err != nil {
			return 0, err
		}
	}
	if t.unreadSize == 0 {
		t.unreadSize = findRecordSize(c.input)
		if t.inputSize += t.unreadSize; t.inputSize > maxHandshakeInput {
			return 0, fmt.Errorf("TLS: the handshake has more than %d bytes of input", maxHandshakeInput)
		}
	}
	size := copy(buffer, c.input[:min(len(c.input), t.unreadSize)])
	c.input, t.unreadSize = c.input[size:], t.unreadSize-size
	return size, nil
}

func (t *handshakeTap) Write(records []byte) (int, error) {
	if !t.established {
		t.sent = append(t.sent, records...)
	}
	return t.Conn.Write(records)
}

// trafficSecrets is a tls.Config.KeyLogWriter that keeps the first application
// traffic secrets of one connection.
type trafficSecrets struct{ client, server []byte }

// Write parses one line of the key log: label, client random and secret.
func (s *trafficSecrets) Write(line []byte) (size int, err error) {
	secret := bytes.TrimSpace(line[bytes.LastIndexByte(line, ' ')+1:])
	if bytes.HasPrefix(line, []byte("CLIENT_TRAFFIC_SECRET_0 ")) {
		s.client, err = hex.AppendDecode(nil, secret)
	} else if bytes.HasPrefix(line, []byte("SERVER_TRAFFIC_SECRET_0 ")) {
		s.server, err = hex.AppendDecode(nil, secret)
	}
	return len(line), err
}
