package conn

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/protocol"
)

func TestCloseStatusArrivesDespiteUnreadInput(t *testing.T) {
	t.Parallel()
	c := startServerFixture(t, func(settings *config.GatewaySettings) { settings.Tick = 25 * time.Millisecond }).LogInRawClient()
	c.SendSegment(c.EncryptRecords(gatewaytest.EncodeClientFrame(ws.OpBinary, true, make([]byte, 60_000))))
	c.ExpectTypes(protocol.TypeError)
	header, err := ws.ReadHeader(c.Reader)
	testutil.RequireNoError(t, err)
	status, _ := ws.ParseCloseFrameData(testutil.Must(io.ReadAll(io.LimitReader(c.Reader, header.Length))))
	testutil.RequireEqual(t, "close status", status, ws.StatusMessageTooBig)
	_, err = c.Reader.ReadByte()
	testutil.RequireEqual(t, "end of the stream", err, io.EOF)
}

// A FIN in its place would cost the viewer's acknowledgement as well.
func TestResetAnswersTheFINOfAViewer(t *testing.T) {
	t.Parallel()
	c := startServerFixture(t, func(settings *config.GatewaySettings) { settings.Tick = 25 * time.Millisecond }).LogInRawClient()
	testutil.RequireNoError(t, c.Socket.Conn.(*net.TCPConn).CloseWrite())
	if _, err := io.Copy(io.Discard, c.Reader); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the stream ended with %v, expected a reset", err)
	}
}
