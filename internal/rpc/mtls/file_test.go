package mtls

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// requestFromServer calls requestFile on a connection whose other end reads the request, and then calls answer.
func requestFromServer(answer func(stream net.Conn)) ([]byte, error) {
	client, server := net.Pipe()
	defer client.Close()
	go func() {
		defer server.Close()
		if json.NewDecoder(server).Decode(new(any)) == nil {
			answer(server)
		}
	}()
	return requestFile(client, "ReadFile", "name")
}

func TestRequestFileReadsEitherEncoding(t *testing.T) {
	const sizeOfFour = "\x00\x00\x00\x00\x00\x00\x00\x00\x04"
	for _, testCase := range []struct {
		name, answer, expected string
		expectsError           bool
	}{
		{"binary", sizeOfFour + "file", "file", false},
		{"empty binary", "\x00\x00\x00\x00\x00\x00\x00\x00\x00", "", false},
		{"truncated binary", sizeOfFour + "fil", "", true},
		{"truncated header", sizeOfFour[:5], "", true},
		{"size beyond any memory", "\x00\xff\xff\xff\xff\xff\xff\xff\xfffile", "", true},
		{"no answer", "", "", true},
		{"JSON of release 0.5.0", `{"id":0,"result":"ZmlsZQ==","error":null}`, "file", false},
		{"empty JSON", `{"id":0,"result":"","error":null}`, "", false},
		{"JSON null", `{"id":0,"result":null,"error":null}`, "", true},
		{"JSON error", `{"id":0,"result":null,"error":"no method"}`, "", true},
	} {
		synctest.Test(t, func(t *testing.T) {
			content, err := requestFromServer(func(stream net.Conn) { _, _ = io.WriteString(stream, testCase.answer) })
			if string(content) != testCase.expected || (err != nil) != testCase.expectsError {
				t.Errorf("%s: requestFile returned (%q, %v), expected %q and error = %t",
					testCase.name, content, err, testCase.expected, testCase.expectsError)
			}
		})
	}
}

// delayedConnection waits before each write.
type delayedConnection struct {
	net.Conn
	delay time.Duration
}

func (c delayedConnection) Write(data []byte) (int, error) {
	time.Sleep(c.delay)
	return c.Conn.Write(data)
}

func TestBinaryAnswerTimesOutOnlyWithoutProgress(t *testing.T) {
	expected := make([]byte, 3*fileChunkSize+1)
	testutil.Must(rand.NewChaCha8([32]byte{}).Read(expected))
	for delay, expectsError := range map[time.Duration]bool{fileChunkTimeout - time.Second: false, fileChunkTimeout + time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			content, err := requestFromServer(func(stream net.Conn) { _ = WriteBinaryAnswer(delayedConnection{stream, delay}, expected) })
			if (err != nil) != expectsError || err == nil && !bytes.Equal(content, expected) {
				t.Errorf("with %v for each chunk, requestFile returned %d bytes and %v, expected error = %t", delay, len(content), err, expectsError)
			}
			time.Sleep(fileChunkTimeout) // The server ends.
		})
	}
}

func FuzzReadBinaryAnswer(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x00\x04file"))
	f.Fuzz(func(t *testing.T, answer []byte) {
		stream, _ := net.Pipe()
		defer stream.Close()
		content, err := readBinaryAnswer(stream, bytes.NewReader(answer))
		isComplete := len(answer) >= 9 && binary.BigEndian.Uint64(answer[1:]) <= uint64(len(answer)-9)
		if (err == nil) != isComplete || isComplete && !bytes.Equal(content, answer[9:][:binary.BigEndian.Uint64(answer[1:])]) {
			t.Errorf("readBinaryAnswer(%q) = (%q, %v), expected success = %t", answer, content, err, isComplete)
		}
	})
}
