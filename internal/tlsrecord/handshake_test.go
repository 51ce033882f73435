package tlsrecord

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/hex"
	"hash"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/testutil"
)

// negotiation is what a client of crypto/tls sees of a handshake.
type negotiation struct {
	version, suite uint16
	group          tls.CurveID
	protocol       string
	resumed        bool
}

// runHandshake connects a client to Accept, or to crypto/tls if useReference is set, and
// exchanges data. direct reports whether Accept managed without crypto/tls.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config, useReference bool) (result negotiation, direct bool) {
	t.Helper()
	serverSocket, clientSocket := newTCPSocketPair(t)
	defer serverSocket.Close()
	defer clientSocket.Close()
	serverConfig, direct = serverConfig.Clone(), true
	serverConfig.VerifyConnection = func(tls.ConnectionState) error { direct = false; return nil }
	served := make(chan error)
	go func() {
		var connection io.ReadWriter = tls.Server(serverSocket, serverConfig)
		var err error
		if !useReference {
			connection, err = Accept(serverSocket, serverConfig)
		}
		if err == nil {
			_, err = io.CopyN(connection, connection, 4)
		}
		served <- err
	}()
	client, echo := tls.Client(clientSocket, clientConfig), make([]byte, 4)
	testutil.Must(client.Write([]byte("data")))
	testutil.Must(io.ReadFull(client, echo))
	testutil.RequireNoError(t, <-served)
	testutil.RequireEqual(t, "echo", string(echo), "data")
	state := client.ConnectionState()
	return negotiation{state.Version, state.CipherSuite, state.CurveID, state.NegotiatedProtocol, state.DidResume}, direct
}

func TestDirectHandshakeNegotiatesWhatCryptoTLSDoes(t *testing.T) {
	p256Key, rsaKey := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), testutil.Must(rsa.GenerateKey(rand.Reader, 2048))
	runForEachSuite(t, func(t *testing.T) {
		for name, testCase := range map[string]struct {
			key            crypto.Signer
			groups         []tls.CurveID
			protocols      []string
			expectedDirect bool
		}{
			"hybrid":       {p256Key, nil, []string{"h2", "http/1.1"}, true},
			"X25519":       {p256Key, []tls.CurveID{tls.X25519, tls.CurveP256}, nil, true},
			"RSA":          {rsaKey, nil, nil, true},
			"other hybrid": {p256Key, []tls.CurveID{tls.SecP256r1MLKEM768, tls.X25519}, nil, false},
			"P-256":        {p256Key, []tls.CurveID{tls.CurveP256}, nil, false},
			"P-384 key":    {testutil.Must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)), nil, nil, false},
			"Ed25519 key":  {ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), nil, nil, false},
		} {
			serverConfig, clientConfig := newConfigsWithKey(testCase.key)
			serverConfig.NextProtos, clientConfig.NextProtos, clientConfig.CurvePreferences = []string{"http/1.1"}, testCase.protocols, testCase.groups
			expected, _ := runHandshake(t, serverConfig, clientConfig, true)
			actual, direct := runHandshake(t, serverConfig, clientConfig, false)
			testutil.RequireEqual(t, name+": negotiation", actual, expected)
			testutil.RequireEqual(t, name+": direct", direct, testCase.expectedDirect && expected.suite != tls.TLS_AES_256_GCM_SHA384)
		}
	})
}

func TestDirectHandshakeAndCryptoTLSResumeEachOtherUntilTheTicketExpires(t *testing.T) {
	serverConfig, clientConfig := newConfigs()
	clientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	for index, useReference := range []bool{false, false, true, false} {
		result, direct := runHandshake(t, serverConfig, clientConfig, useReference)
		testutil.RequireEqual(t, "resumed and direct", [2]bool{result.resumed, direct}, [2]bool{index > 0, !useReference})
		testutil.RequireEqual(t, "group", result.group, tls.X25519MLKEM768)
	}
	serverConfig.Time = func() time.Time { return time.Now().Add(ticketLifetime + time.Minute) }
	result, _ := runHandshake(t, serverConfig, clientConfig, false)
	testutil.RequireEqual(t, "resumed after the lifetime", result.resumed, false)
	serverConfig.SetSessionTicketKeys([][32]byte{{2}})
	result, _ = runHandshake(t, serverConfig, clientConfig, false)
	testutil.RequireEqual(t, "resumed with another ticket key", result.resumed, false)
}

// writerFunc lets a test change what a client sends.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// acceptAltered returns the result of Accept if alter changes the client's write with the given index.
func acceptAltered(t *testing.T, serverConfig, clientConfig *tls.Config, writeIndex int, alter func([]byte) []byte) error {
	serverSocket, clientSocket := newTCPSocketPair(t)
	defer serverSocket.Close()
	writeCount := 0
	clientSocket.writer = writerFunc(func(data []byte) (int, error) {
		size := len(data)
		if writeCount++; writeCount == writeIndex+1 {
			data = alter(bytes.Clone(data))
		}
		_, err := clientSocket.Conn.Write(data)
		return size, err
	})
	done := make(chan struct{})
	go func() {
		defer close(done)
		// The server's result is what counts.
		_ = tls.Client(clientSocket, clientConfig).Handshake()
		clientSocket.Close()
	}()
	_, err := Accept(serverSocket, serverConfig)
	serverSocket.Close()
	<-done
	return err
}

func TestAlteredClientHelloNeverCompletesAHandshake(t *testing.T) {
	serverConfig, clientConfig := newConfigs()
	clientConfig.CurvePreferences = []tls.CurveID{tls.X25519}
	for _, cache := range []tls.ClientSessionCache{nil, tls.NewLRUClientSessionCache(1)} {
		clientConfig.ClientSessionCache = cache
		// The first bytes are lengths, whose change would leave both ends waiting.
		for index, size := HelloHeaderSize, HelloHeaderSize+1; index < size; index++ {
			runHandshake(t, serverConfig, clientConfig, false)
			if acceptAltered(t, serverConfig, clientConfig, 0, func(hello []byte) []byte { size = len(hello); hello[index] ^= 1; return hello }) == nil {
				t.Fatalf("the handshake completed with byte %d of %d altered, and session cache %v", index, size, cache)
			}
		}
	}
}

func TestTicketWithAnInvalidBinderIsRefused(t *testing.T) {
	serverConfig, clientConfig := newConfigs()
	clientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	runHandshake(t, serverConfig, clientConfig, false)
	err := acceptAltered(t, serverConfig, clientConfig, 0, func(hello []byte) []byte { hello[len(hello)-1] ^= 1; return hello })
	if err == nil || !strings.Contains(err.Error(), "binder") {
		t.Errorf("Accept returned %v, expected an invalid binder", err)
	}
}

func TestInvalidKeyShareIsRefused(t *testing.T) {
	serverConfig, clientConfig := newConfigs()
	for name, overwrite := range map[string]func(share []byte){
		"X25519 point of low order":      func(share []byte) { clear(share[1184:1216]) },
		"ML-KEM coefficient above range": func(share []byte) { copy(share, "\xff\xff\xff") },
	} {
		testutil.RequireEqual(t, name, acceptAltered(t, serverConfig, clientConfig, 0, func(record []byte) []byte {
			var hello clientHello
			hello.parse(record[headerSize:])
			_, share := hello.selectKeyShare()
			overwrite(share)
			return record
		}).Error(), errKeyShare.Error())
	}
}

func TestOnlyTheExactFinishedMessageIsAccepted(t *testing.T) {
	for name, testCase := range map[string]struct {
		// buildRecords returns inner plaintexts.
		buildRecords func(finished string) []string
		expectedOK   bool
	}{
		"padded":        {func(m string) []string { return []string{m + "\x16\x00\x00"} }, true},
		"fragmented":    {func(m string) []string { return []string{m[:3] + "\x16", m[3:] + "\x16"} }, true},
		"other MAC":     {func(m string) []string { return []string{m[:35] + string([]byte{m[35] ^ 1}) + "\x16"} }, false},
		"trailing byte": {func(m string) []string { return []string{m + "x\x16"} }, false},
		"as data":       {func(m string) []string { return []string{m + "\x17"} }, false},
		"after data":    {func(m string) []string { return []string{"data\x17", m + "\x16"} }, false},
		"empty record":  {func(m string) []string { return []string{"\x16", m + "\x16"} }, false},
	} {
		var keyLog strings.Builder
		serverConfig, clientConfig := newConfigs()
		clientConfig.KeyLogWriter = &keyLog
		err := acceptAltered(t, serverConfig, clientConfig, 1, func(flight []byte) (records []byte) {
			_, line, _ := strings.Cut(keyLog.String(), "CLIENT_HANDSHAKE_TRAFFIC_SECRET")
			for _, suite := range cipherSuites {
				readKey, err := deriveTrafficKey(suite, testutil.Must(hex.DecodeString(strings.Fields(line)[1])))
				if writeKey := readKey; err == nil {
					if inner, authentic := readKey.decryptRecord(bytes.Clone(flight[len(changeCipherSpec):])); authentic {
						client := referencePair{clientKey: writeKey}
						records = client.encryptScript(testCase.buildRecords(string(inner[:len(inner)-1])))
					}
				}
			}
			return records
		})
		if (err == nil) != testCase.expectedOK || err != nil && !strings.HasPrefix(err.Error(), "TLS:") {
			t.Errorf("%s: Accept returned %v, expected success = %t or else a refusal", name, err, testCase.expectedOK)
		}
	}
}

func TestComputeMACEqualsCryptoHMAC(t *testing.T) {
	for id, newHash := range map[uint16]func() hash.Hash{tls.TLS_AES_128_GCM_SHA256: sha256.New, tls.TLS_AES_256_GCM_SHA384: sha512.New384} {
		suite, input := cipherSuites[id], make([]byte, 400)
		rand.Read(input)
		for size := range 300 {
			key, message := input[size:size+suite.hashSize], input[:size]
			reference, actual := hmac.New(newHash, key), suite.computeMAC(key, message)
			if reference.Write(message); !slices.Equal(actual[:suite.hashSize], reference.Sum(nil)) {
				t.Fatalf("%s: MAC of %d bytes is %x, expected %x", tls.CipherSuiteName(id), size, actual, reference.Sum(nil))
			}
		}
	}
}

// FuzzAccept gives Accept input that nobody can have completed, since it cannot depend on the server's random.
func FuzzAccept(f *testing.F) {
	serverConfig, clientConfig := newConfigs()
	var hello bytes.Buffer
	socket, _ := newSocketPair(f)
	socket.reader, socket.writer = strings.NewReader(""), &hello
	// This ends after the ClientHello.
	_ = tls.Client(socket, clientConfig).Handshake()
	f.Add(append(hello.Bytes(), changeCipherSpec+"\x17\x03\x03\x00\x01x"...))
	f.Fuzz(func(t *testing.T, input []byte) {
		if _, err := Accept(&testSocket{Conn: socket.Conn, reader: bytes.NewReader(input), writer: io.Discard}, serverConfig); err == nil {
			t.Error("the handshake completed")
		}
	})
}
