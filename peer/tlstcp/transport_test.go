package tlstcp

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/netip"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/peer"
)

func startTransport(t *testing.T, config Config) *Transport {
	transport := testutil.Must(New(config))
	t.Cleanup(func() {
		if err := transport.Close(); err != nil {
			t.Error(err)
		}
	})
	return transport
}

// exchange is an answered offer between two new transports.
type exchange struct {
	uploader *Transport
	answer   []byte
	connect  func([]byte) (peer.Conn, error)
	accept   func() (peer.Conn, error)
}

func startExchange(ctx context.Context, t *testing.T) (e exchange) {
	e.uploader = startTransport(t, Config{ListenAddress: "127.0.0.1:0"})
	offer, connect, err := startTransport(t, Config{AllowPrivate: true}).Offer(ctx)
	if err == nil {
		e.connect = connect
		e.answer, e.accept, err = e.uploader.Answer(ctx, offer)
	}
	if err != nil {
		t.Fatal(err)
	}
	return e
}

func expectClosed(t *testing.T, conn peer.Conn) {
	t.Helper()
	defer conn.Close()
	if size, err := conn.Read(make([]byte, 1)); err == nil {
		t.Errorf("Read returned %d bytes, expected the uploader to close the connection", size)
	}
}

func TestConnectionOutlivesItsAttempt(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	e := startExchange(ctx, t)
	downloader, uploader := testutil.Must(e.connect(e.answer)), testutil.Must(e.accept())
	defer downloader.Close()
	cancel()

	sent := make([]byte, 1<<20)
	rand.Read(sent)
	go func() {
		defer uploader.Close()
		testutil.Must(uploader.Write(sent))
	}()
	if received, _ := io.ReadAll(downloader); !bytes.Equal(received, sent) {
		t.Errorf("received %d bytes that differ from the %d sent", len(received), len(sent))
	}
}

func TestDownloaderRefusesAnotherCertificate(t *testing.T) {
	e := startExchange(t.Context(), t)
	e.answer[0] ^= 1
	if _, err := e.connect(e.answer); err == nil || !strings.Contains(err.Error(), "fingerprint") {
		t.Errorf("error = %v, expected a fingerprint mismatch", err)
	}
}

func TestTicketIsBoundToTheOfferAndUsedOnce(t *testing.T) {
	e := startExchange(t.Context(), t)
	_, connectOther, err := startTransport(t, Config{AllowPrivate: true}).Offer(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	expectClosed(t, testutil.Must(connectOther(e.answer)))

	defer testutil.Must(e.connect(e.answer)).Close()
	defer testutil.Must(e.accept()).Close()
	expectClosed(t, testutil.Must(e.connect(e.answer)))
}

func TestCancelledAttemptClosesItsConnection(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	e := startExchange(ctx, t)
	downloader := testutil.Must(e.connect(e.answer))
	cancel()
	expectClosed(t, downloader)
	e.uploader.mutex.Lock()
	defer e.uploader.mutex.Unlock()
	if count := len(e.uploader.attempts); count != 0 {
		t.Errorf("%d attempts remain, expected 0", count)
	}
}

func TestAcceptEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	e := startExchange(ctx, t)
	cancel()
	if _, err := e.accept(); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected %v", err, context.Canceled)
	}
}

func TestPrivateAddressIsNotDialedByDefault(t *testing.T) {
	e := startExchange(t.Context(), t)
	_, connect, err := startTransport(t, Config{}).Offer(t.Context())
	if err == nil {
		_, err = connect(e.answer)
	}
	if err == nil || !strings.Contains(err.Error(), "AllowPrivate") {
		t.Errorf("error = %v, expected one that names AllowPrivate", err)
	}
}

// checkAddress is a pure function: this test opens no socket.
func TestCheckAddress(t *testing.T) {
	for address, expected := range map[string]struct{ byDefault, ifPrivateAllowed bool }{
		"192.0.2.1:7000":     {true, true},
		"[2001:db8::1]:7000": {true, true},
		"10.1.2.3:7000":      {false, true},
		"100.64.1.2:7000":    {false, true},
		"[::1]:7000":         {false, true},
		"[fe80::1]:7000":     {false, false},
		"224.0.0.1:7000":     {false, false},
		"0.0.0.0:7000":       {false, false},
		"192.0.2.1:0":        {false, false},
	} {
		parsed := netip.MustParseAddrPort(address)
		byDefault, ifPrivateAllowed := checkAddress(parsed, false) == nil, checkAddress(parsed, true) == nil
		if byDefault != expected.byDefault || ifPrivateAllowed != expected.ifPrivateAllowed {
			t.Errorf("%s is allowed = {%v %v}, expected %v", address, byDefault, ifPrivateAllowed, expected)
		}
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add(codec.Append(nil, &answer{address: netip.MustParseAddrPort("192.0.2.1:7000")}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var decoded answer
		if codec.Decode(payload, &decoded) == nil && !bytes.Equal(codec.Append(nil, &decoded), payload) {
			t.Errorf("%+v does not encode to its input %x", decoded, payload)
		}
	})
}
