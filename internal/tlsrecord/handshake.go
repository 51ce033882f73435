package tlsrecord

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/fips140"
	"crypto/hmac"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"hash"
	"slices"
	"strings"
	"sync"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/cloudflare/circl/kem/mlkem/mlkem768"
)

// This file performs the handshake that nearly all clients ask for: TLS 1.3 in one round
// trip, with X25519MLKEM768 or X25519, and without client certificates or early data. It
// negotiates what crypto/tls would, at a much lower cost when the caches are cold. Any other
// or unusual ClientHello goes to crypto/tls, before anything has been sent.
// See journal/join-cost.md.

const (
	randomSize           = 32
	messageHeaderSize    = 4
	typeChangeCipherSpec = contentType(20)
	// changeCipherSpec is the record that keeps middleboxes from interfering (appendix D.4).
	changeCipherSpec = "\x14\x03\x03\x00\x01\x01"
)

var (
	errKeyShare      = errors.New("TLS: the client's key share is invalid")
	signaturePrefix  = strings.Repeat(" ", 64) + "TLS 1.3, server CertificateVerify\x00"
	emptyHash        = sha256.Sum256(nil)
	directHandshakes = sync.Pool{New: func() any { return &directHandshake{transcript: sha256.New()} }}
)

// directHandshake computes the server's flight. It is reused between connections.
type directHandshake struct {
	hello       clientHello
	suiteID     uint16
	suite       *cipherSuite
	group       tls.CurveID
	clientShare []byte
	protocol    string
	// certificate and scheme are unused if resumed is true.
	certificate *tls.Certificate
	scheme      tls.SignatureScheme
	resumed     bool
	// secret is the current stage of the key schedule (section 7.1).
	secret secret

	transcript hash.Hash
	digest     [sha256.Size]byte
	// messages is the content of the next records, and flight holds the finished records.
	messages, flight []byte
}

// pendingFinished is all that a connection keeps while it waits for the client.
type pendingFinished struct {
	key      trafficKey
	expected [messageHeaderSize + sha256.Size]byte
}

// tryDirectHandshake returns false, and consumes no input, if crypto/tls must take over.
func (c *Conn) tryDirectHandshake(config *tls.Config) (handled bool, err error) {
	for len(c.input) < findRecordSize(c.input) {
		if len(c.input) > 0 && contentType(c.input[0]) != typeHandshake || findRecordSize(c.input) > maxHandshakeInput {
			return false, nil
		}
		if err := c.receiveInput(); err != nil {
			return true, err
		}
	}
	var pending pendingFinished
	if handled, err = c.sendServerFlight(config, &pending); handled && err == nil {
		err = c.receiveFinished(&pending)
	}
	return handled, err
}

func (c *Conn) sendServerFlight(config *tls.Config, pending *pendingFinished) (handled bool, err error) {
	record := c.input[:findRecordSize(c.input)]
	var hello clientHello
	if contentType(record[0]) != typeHandshake || !hello.parse(record[headerSize:]) {
		return false, nil
	}
	// The hook may block, so it comes before a directHandshake is taken.
	information := &tls.ClientHelloInfo{Conn: &handshakeTap{Conn: c.Conn}}
	if config.GetConfigForClient != nil {
		if other, err := config.GetConfigForClient(information); other != nil || err != nil {
			return err != nil, err
		}
	}
	h := directHandshakes.Get().(*directHandshake)
	defer func() {
		*h = directHandshake{transcript: h.transcript, messages: h.messages[:0], flight: h.flight[:0]}
		directHandshakes.Put(h)
	}()
	if h.hello = hello; !h.negotiate(config, information) {
		return false, nil
	}
	c.input, c.resumed = c.input[len(record):], h.resumed
	if err = h.computeFlight(config, &c.session, pending); err != nil {
		const levelFatal = 2
		h.flight = appendPlainRecord(h.flight[:0], typeAlert, []byte{levelFatal, byte(alertIllegalParameter)})
	}
	_, writeErr := c.Conn.Write(h.flight)
	return true, errors.Join(err, writeErr)
}

// negotiate selects the parameters, and reports whether a direct handshake supports them.
func (h *directHandshake) negotiate(config *tls.Config, information *tls.ClientHelloInfo) bool {
	if fips140.Enabled() || config.ClientAuth != tls.NoClientCert || config.CurvePreferences != nil || config.MaxVersion != 0 ||
		!containsUint16(h.hello.versions, uint16(tls.VersionTLS13)) {
		return false
	}
	var protocolIsValid bool
	h.suiteID = h.hello.selectCipherSuite()
	h.suite = cipherSuites[h.suiteID]
	h.group, h.clientShare = h.hello.selectKeyShare()
	if h.protocol, protocolIsValid = h.hello.selectProtocol(config.NextProtos); !protocolIsValid || h.suite == nil || h.clientShare == nil {
		return false
	}
	if h.hello.pskIdentities != nil {
		h.resumed = h.acceptTicket(config)
		return h.resumed
	}
	var zero [sha256.Size]byte
	h.secret = h.suite.computeMAC(zero[:], zero[:])
	return h.selectCertificate(config, information)
}

func (h *directHandshake) selectCertificate(config *tls.Config, information *tls.ClientHelloInfo) bool {
	if config.GetCertificate != nil {
		// After an error, crypto/tls asks again and reports it.
		h.certificate, _ = config.GetCertificate(information)
	} else if len(config.Certificates) == 1 {
		h.certificate = &config.Certificates[0]
	}
	certificate := h.certificate
	if certificate == nil || certificate.OCSPStaple != nil || certificate.SignedCertificateTimestamps != nil || certificate.SupportedSignatureAlgorithms != nil {
		return false
	}
	switch key := certificate.PrivateKey.(type) {
	case *ecdsa.PrivateKey:
		h.scheme = tls.ECDSAWithP256AndSHA256
		return key.Curve == elliptic.P256() && containsUint16(h.hello.signatureSchemes, h.scheme)
	case *rsa.PrivateKey:
		h.scheme = tls.PSSWithSHA256
		return containsUint16(h.hello.signatureSchemes, h.scheme)
	}
	return false
}

// computeFlight builds all that the server sends, and sets the keys of session and pending.
func (h *directHandshake) computeFlight(config *tls.Config, session *Session, pending *pendingFinished) error {
	h.transcript.Reset()
	h.transcript.Write(h.hello.message)
	var sharedSecret [mlkem768.SharedKeySize + x25519.Size]byte
	sharedSize, err := h.appendServerHello(&sharedSecret)
	if err != nil {
		return err
	}
	h.flight, h.messages = append(appendPlainRecord(h.flight, typeHandshake, h.messages), changeCipherSpec...), h.messages[:0]

	h.advanceSecret(sharedSecret[:sharedSize])
	clientSecret, serverSecret := h.deriveSecret("c hs traffic"), h.deriveSecret("s hs traffic")
	h.appendEncryptedExtensions()
	if !h.resumed {
		if err := h.appendCertificateAndSignature(); err != nil {
			return err
		}
	}
	h.appendFinished(&serverSecret)
	serverKey := h.suite.deriveKey(&serverSecret)
	h.encryptMessages(&serverKey)

	var zero [sha256.Size]byte
	h.advanceSecret(zero[:])
	readSecret, writeSecret := h.deriveSecret("c ap traffic"), h.deriveSecret("s ap traffic")
	session.readKey, session.writeKey = h.suite.deriveKey(&readSecret), h.suite.deriveKey(&writeSecret)

	// Without a client certificate, the client's Finished is known in advance, and with
	// it the resumption secret (section 4.6.1).
	h.appendFinished(&clientSecret)
	copy(pending.expected[:], h.messages)
	pending.key, h.messages = h.suite.deriveKey(&clientSecret), h.messages[:0]
	if !config.SessionTicketsDisabled && h.hello.permitsResumption() {
		h.appendTicket(config)
		h.encryptMessages(&session.writeKey)
	}
	return nil
}

// advanceSecret moves to the next stage of the key schedule.
func (h *directHandshake) advanceSecret(input []byte) {
	salt := h.suite.expandLabel(&h.secret, "derived", emptyHash[:], sha256.Size)
	h.secret = h.suite.computeMAC(salt[:sha256.Size], input)
}

func (h *directHandshake) deriveSecret(label string) secret {
	return h.suite.expandLabel(&h.secret, label, h.transcript.Sum(h.digest[:0]), sha256.Size)
}

// computeVerifyData returns the MAC of a Finished message or a binder (section 4.4.4).
func (h *directHandshake) computeVerifyData(baseSecret *secret, digest []byte) secret {
	key := h.suite.expandLabel(baseSecret, "finished", nil, sha256.Size)
	return h.suite.computeMAC(key[:sha256.Size], digest)
}

func (h *directHandshake) appendUint16(value uint16) {
	h.messages = append(h.messages, byte(value>>8), byte(value))
}

// appendVector appends a length of lengthSize bytes, and then what appendContent appends.
func (h *directHandshake) appendVector(lengthSize int, appendContent func()) {
	h.messages = append(h.messages, "\x00\x00\x00"[:lengthSize]...)
	start := len(h.messages)
	appendContent()
	for index, length := 1, len(h.messages)-start; index <= lengthSize; index, length = index+1, length>>8 {
		h.messages[start-index] = byte(length)
	}
}

func (h *directHandshake) appendBytes(lengthSize int, content []byte) {
	h.appendVector(lengthSize, func() { h.messages = append(h.messages, content...) })
}

func (h *directHandshake) appendExtension(extension uint16, appendContent func()) {
	h.appendUint16(extension)
	h.appendVector(2, appendContent)
}

// appendMessage appends a handshake message, and adds it to the transcript.
func (h *directHandshake) appendMessage(kind byte, appendBody func()) {
	start := len(h.messages)
	h.messages = append(h.messages, kind)
	h.appendVector(3, appendBody)
	h.transcript.Write(h.messages[start:])
}

func (h *directHandshake) appendRandom(size int) {
	h.messages = append(h.messages, make([]byte, size)...)
	rand.Read(h.messages[len(h.messages)-size:])
}

func (h *directHandshake) encryptMessages(key *trafficKey) {
	for content := range slices.Chunk(h.messages, maxContentSize) {
		h.flight = key.appendRecord(h.flight, typeHandshake, content)
	}
	h.messages = h.messages[:0]
}

func appendPlainRecord(output []byte, kind contentType, content []byte) []byte {
	return append(append(output, byte(kind), legacyVersion>>8, legacyVersion&0xff, byte(len(content)>>8), byte(len(content))), content...)
}

// appendServerHello performs the key exchange, and returns the size of its sharedSecret.
func (h *directHandshake) appendServerHello(sharedSecret *[mlkem768.SharedKeySize + x25519.Size]byte) (size int, err error) {
	h.appendMessage(typeServerHello, func() {
		h.appendUint16(legacyVersion)
		h.appendRandom(randomSize)
		h.appendBytes(1, h.hello.sessionID)
		h.appendUint16(h.suiteID)
		h.messages = append(h.messages, 0) // No compression.
		h.appendVector(2, func() {
			h.appendExtension(extensionSupportedVersions, func() { h.appendUint16(tls.VersionTLS13) })
			h.appendExtension(extensionKeyShare, func() {
				h.appendUint16(uint16(h.group))
				h.appendVector(2, func() { size, err = h.appendKeyShare(sharedSecret) })
			})
			if h.resumed {
				h.appendExtension(extensionPreSharedKey, func() { h.appendUint16(0) })
			}
		})
	})
	return size, err
}

// appendKeyShare uses fresh keys. In the hybrid group, ML-KEM comes first in both shares
// and in the secret.
func (h *directHandshake) appendKeyShare(sharedSecret *[mlkem768.SharedKeySize + x25519.Size]byte) (size int, err error) {
	share := h.clientShare
	if h.group == tls.X25519MLKEM768 {
		var publicKey mlkem768.PublicKey
		if len(share) < mlkem768.PublicKeySize || publicKey.Unpack(share[:mlkem768.PublicKeySize]) != nil {
			return 0, errKeyShare
		}
		share, size = share[mlkem768.PublicKeySize:], mlkem768.SharedKeySize
		h.messages = append(h.messages, make([]byte, mlkem768.CiphertextSize)...)
		publicKey.EncapsulateTo(h.messages[len(h.messages)-mlkem768.CiphertextSize:], sharedSecret[:size], nil)
	}
	var privateKey, publicKey x25519.Key
	rand.Read(privateKey[:])
	if len(share) != x25519.Size || !x25519.Shared((*x25519.Key)(sharedSecret[size:]), &privateKey, (*x25519.Key)(share)) {
		return 0, errKeyShare
	}
	x25519.KeyGen(&publicKey, &privateKey)
	h.messages = append(h.messages, publicKey[:]...)
	return size + x25519.Size, nil
}

func (h *directHandshake) appendEncryptedExtensions() {
	h.appendMessage(typeEncryptedExtensions, func() {
		h.appendVector(2, func() {
			if h.protocol != "" {
				h.appendExtension(extensionALPN, func() { h.appendVector(2, func() { h.appendBytes(1, []byte(h.protocol)) }) })
			}
		})
	})
}

func (h *directHandshake) appendCertificateAndSignature() error {
	h.appendMessage(typeCertificate, func() {
		h.appendBytes(1, nil) // No request context.
		h.appendVector(3, func() {
			for _, certificate := range h.certificate.Certificate {
				h.appendBytes(3, certificate)
				h.appendBytes(2, nil) // No extensions.
			}
		})
	})
	var options crypto.SignerOpts = crypto.SHA256
	if h.scheme == tls.PSSWithSHA256 {
		options = &rsa.PSSOptions{SaltLength: rsa.PSSSaltLengthEqualsHash, Hash: crypto.SHA256}
	}
	h.digest = sha256.Sum256(append(append(make([]byte, 0, 160), signaturePrefix...), h.transcript.Sum(h.digest[:0])...))
	signature, err := h.certificate.PrivateKey.(crypto.Signer).Sign(rand.Reader, h.digest[:], options)
	h.appendMessage(typeCertificateVerify, func() {
		h.appendUint16(uint16(h.scheme))
		h.appendBytes(2, signature)
	})
	return err
}

func (h *directHandshake) appendFinished(baseSecret *secret) {
	verifyData := h.computeVerifyData(baseSecret, h.transcript.Sum(h.digest[:0]))
	h.appendMessage(typeFinished, func() { h.messages = append(h.messages, verifyData[:sha256.Size]...) })
}

// receiveFinished reads and verifies the client's last handshake message.
func (c *Conn) receiveFinished(pending *pendingFinished) error {
	received := make([]byte, 0, len(pending.expected))
	for recordCount := 0; len(received) < len(pending.expected); recordCount++ {
		for len(c.input) < findRecordSize(c.input) && findRecordSize(c.input) <= maxHandshakeInput {
			if err := c.receiveInput(); err != nil {
				return err
			}
		}
		size := findRecordSize(c.input)
		if size > maxHandshakeInput {
			return c.failHandshake(alertRecordOverflow, "a record of the handshake is too large")
		}
		record := c.input[:size]
		if c.input = c.input[size:]; recordCount == 0 && contentType(record[0]) == typeChangeCipherSpec && string(record[headerSize:]) == changeCipherSpec[headerSize:] {
			continue
		}
		inner, authentic := pending.key.decryptRecord(record)
		if !authentic {
			return c.failHandshake(alertBadRecordMAC, "a record of the handshake is not authentic")
		}
		content, isHandshake := bytes.CutSuffix(bytes.TrimRight(inner, "\x00"), []byte{byte(typeHandshake)})
		if !isHandshake || len(content) == 0 || contentType(record[0]) != typeApplicationData {
			return c.failHandshake(alertUnexpectedMessage, "the client sent an alert or data before its Finished message")
		}
		received = append(received, content...)
	}
	if !hmac.Equal(received, pending.expected[:]) {
		return c.failHandshake(alertDecryptError, "the client's Finished message is invalid")
	}
	return nil
}

func (c *Conn) failHandshake(description alert, cause string) error {
	err := c.session.abort(description, "%s", cause)
	// The handshake has failed whether or not the alert arrives.
	_, _ = c.Conn.Write(c.session.AppendClosure(nil))
	return err
}
