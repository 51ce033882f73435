package gatewayload_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"net"
	"strings"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// recordWriter encrypts the output of a connection itself, with TLS_AES_128_GCM_SHA256,
// because crypto/tls cannot start a key update.
type recordWriter struct {
	*tls.Conn
	secret   []byte
	sequence uint64
}

func (w *recordWriter) expandLabel(label string, size int) []byte {
	info := string([]byte{0, byte(size), byte(6 + len(label))}) + "tls13 " + label + "\x00"
	return testutil.Must(hkdf.Expand(sha256.New, w.secret, info, size))
}

func (w *recordWriter) appendRecord(output, inner []byte) []byte {
	aead, nonce := testutil.Must(cipher.NewGCM(testutil.Must(aes.NewCipher(w.expandLabel("key", 16))))), w.expandLabel("iv", 12)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^w.sequence)
	w.sequence++
	header := binary.BigEndian.AppendUint16([]byte("\x17\x03\x03"), uint16(len(inner)+aead.Overhead()))
	return aead.Seal(append(output, header...), nonce, inner, header)
}

func (w *recordWriter) Write(data []byte) (int, error) {
	_, err := w.NetConn().Write(w.appendRecord(nil, append(bytes.Clone(data), 0x17)))
	return len(data), err
}

// sendKeyUpdates sends 16 key updates before each Pong.
func sendKeyUpdates(g *target, socket net.Conn) error {
	var keyLog strings.Builder
	settings := g.tls.Clone()
	settings.KeyLogWriter = &keyLog
	w := &recordWriter{Conn: tls.Client(socket, settings)}
	if err := w.Handshake(); err != nil {
		return err
	}
	_, line, _ := strings.Cut(keyLog.String(), "CLIENT_TRAFFIC_SECRET_0")
	w.secret = testutil.Must(hex.DecodeString(strings.Fields(line)[1]))
	err := g.logIn(w, misbehavingSubject)
	for err == nil {
		var records []byte
		for range 16 {
			records = w.appendRecord(records, []byte("\x18\x00\x00\x01\x00\x16"))
			w.secret, w.sequence = w.expandLabel("traffic upd", sha256.Size), 0
		}
		_, err = socket.Write(w.appendRecord(records, append(encodeFrame(&protocol.Pong{}), 0x17)))
	}
	return err
}
