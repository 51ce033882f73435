package minting_test

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// releasedCommand has the encoding that brokers of 0.3.0 give op.TypeCommand.
type releasedCommand struct{ kind uint8 }

func (*releasedCommand) Type() protocol.Type { return op.TypeCommand }

func (m *releasedCommand) Transcode(c *codec.Codec) {
	c.Uint8(&m.kind)
	c.Uint8(new(uint8))
	c.Bool(new(bool))
	c.Array(new(op.Reference)[:])
	c.Int64(new(int64))
	c.Uint64(new(uint64))
	c.Bytes("command payload", new([]byte), op.MaxPayloadSize)
}

func TestReleasedCommandCanOnlyReadTheSettings(t *testing.T) {
	t.Parallel()
	const deposit, getMetadata = 2, 9
	f := startFixture(t, cluster.Options{})
	broker, gateway := f.connectRouter(cluster.Broker(1), wire.HelloPrivileged), f.connectRouter(gatewayIdentity, wire.HelloPrivileged)
	testutil.RequireEqual(t, "code of a read", f.sendRequest(broker, "", &releasedCommand{getMetadata}), protocol.CodeOK)
	testutil.RequireEqual(t, "code of a deposit", f.sendRequest(broker, "", &releasedCommand{deposit}), protocol.CodeUnavailable)
	testutil.RequireEqual(t, "code of a gateway's read", f.sendRequest(gateway, "", &releasedCommand{getMetadata}), protocol.CodeForbidden)
}
