package conn

import (
	"io"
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
