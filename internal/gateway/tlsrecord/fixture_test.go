package tlsrecord

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"testing"
	"time"
	_ "unsafe" // For go:linkname.

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// crypto/tls has no setting for TLS 1.3 cipher suites, but exports these two lists.

//go:linkname defaultSuites crypto/tls.defaultCipherSuitesTLS13
var defaultSuites []uint16

//go:linkname defaultSuitesWithoutAES crypto/tls.defaultCipherSuitesTLS13NoAES
var defaultSuitesWithoutAES []uint16

// runForEachSuite runs test with crypto/tls restricted to each cipher suite in turn.
func runForEachSuite(t *testing.T, test func(t *testing.T)) {
	defer func(first, second []uint16) { defaultSuites, defaultSuitesWithoutAES = first, second }(defaultSuites, defaultSuitesWithoutAES)
	for id := range cipherSuites {
		defaultSuites, defaultSuitesWithoutAES = []uint16{id}, []uint16{id}
		t.Run(tls.CipherSuiteName(id), test)
	}
}

func newConfigs() (server, client *tls.Config) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{DNSNames: []string{"gateway"}, NotAfter: time.Now().Add(time.Hour)}
	encoded := testutil.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	server = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}, DynamicRecordSizingDisabled: true}
	server.SetSessionTicketKeys([][32]byte{{1}})
	client = &tls.Config{ServerName: "gateway", RootCAs: x509.NewCertPool()}
	client.RootCAs.AddCert(testutil.Must(x509.ParseCertificate(encoded)))
	return server, client
}

// testSocket is a net.Conn whose reader and writer a test can replace.
type testSocket struct {
	net.Conn
	reader io.Reader
	writer io.Writer
}

func (s *testSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }
func (s *testSocket) Write(data []byte) (int, error)  { return s.writer.Write(data) }

func wrapSocket(t testing.TB, socket net.Conn) *testSocket {
	t.Cleanup(func() { socket.Close() })
	testutil.RequireNoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	return &testSocket{Conn: socket, reader: socket, writer: socket}
}

// newSocketPair returns unbuffered sockets, on which each write is one read.
func newSocketPair(t testing.TB) (server, client *testSocket) {
	serverEnd, clientEnd := net.Pipe()
	return wrapSocket(t, serverEnd), wrapSocket(t, clientEnd)
}

func newTCPSocketPair(t testing.TB) (server, client *testSocket) {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client = wrapSocket(t, testutil.Must(net.Dial("tcp", listener.Addr().String())))
	return wrapSocket(t, testutil.Must(listener.Accept())), client
}

// referencePair is a Session and a server of crypto/tls in the same state.
type referencePair struct {
	session   Session
	reference *tls.Conn
	// clientKey encrypts input for both.
	clientKey trafficKey
	// input and output are the socket of reference.
	input, output bytes.Buffer
}

func newReferencePair(t testing.TB) *referencePair {
	serverConfig, clientConfig := newConfigs()
	var secrets trafficSecrets
	serverConfig.KeyLogWriter, serverConfig.SessionTicketsDisabled = &secrets, true
	serverSocket, clientSocket := newSocketPair(t)
	// The server's handshake fails if this one does.
	go func() { _ = tls.Client(clientSocket, clientConfig).Handshake() }()
	p := &referencePair{reference: tls.Server(serverSocket, serverConfig)}
	testutil.RequireNoError(t, p.reference.Handshake())
	serverSocket.reader, serverSocket.writer = &p.input, &p.output
	suite := cipherSuites[p.reference.ConnectionState().CipherSuite]
	p.clientKey = testutil.Must(deriveTrafficKey(suite, secrets.client))
	p.session.readKey, p.session.writeKey = p.clientKey, testutil.Must(deriveTrafficKey(suite, secrets.server))
	return p
}

// encryptRecord returns the client's next record. inner ends with the content type and any padding.
func (p *referencePair) encryptRecord(inner string) []byte {
	return p.clientKey.appendRecord(nil, contentType(inner[len(inner)-1]), []byte(inner[:len(inner)-1]))
}

// openRecords passes input to both servers, requires that they deliver the same
// data, and returns the result of the Session.
func (p *referencePair) openRecords(t testing.TB, input []byte) (delivered string, err error) {
	t.Helper()
	p.input.Write(input)
	// The error at the end of input does not affect later writes.
	expected, _ := io.ReadAll(p.reference)
	for size := 1; size > 0; input = input[size:] {
		var data []byte
		data, size, err = p.session.OpenRecord(input)
		delivered += string(data)
	}
	if delivered != string(expected) {
		t.Fatalf("Session delivered %.80q (%v), but crypto/tls delivered %.80q", delivered, err, expected)
	}
	return delivered, err
}
