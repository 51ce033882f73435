package broker_test

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestAdditionsOfALaterGatewayAreIgnored(t *testing.T) {
	t.Parallel()
	f, laterFields := startFixture(t, 1, nil), []byte("later")
	network := require(mtls.LoadNetwork(f.cluster.Config, cluster.Gateway(1)))(f)
	connection := require(network.DialBroker(t.Context(), f.cluster.Config.Brokers[0], wire.BatchProtocol))(f)
	defer connection.Close()
	testutil.RequireNoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))

	request := protocol.AppendMessage(nil, 1, &wire.ListFrozen{})
	request = protocol.FinishExtendedMessage(append(request, laterFields...), 0, len(request))
	batch := append(wire.BeginRequests(nil, 7, 0), make([]byte, len(payword.AccountID{}))...)
	packets := wire.AppendPacket(nil, wire.PacketHello, append(append(wire.EncodeBatchHello(testShardCount), 0), laterFields...))
	packets = wire.AppendPacket(packets, 200, laterFields)
	packets = wire.AppendPacket(packets, wire.PacketPing, append([]byte{0}, laterFields...))
	require(connection.Write(append(packets, wire.FinishPacket(append(batch, request...), 0)...)))(f)

	var kind wire.PacketKind
	var payload []byte
	var err error
	for kind != wire.PacketReplies {
		kind, payload, err = wire.ReadPacket(connection, nil, wire.MaxRepliesSize)
		testutil.RequireNoError(t, err)
	}
	_, code, reply, err := wire.SplitReplies(payload)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "code of the batch", code, protocol.CodeOK)
	testutil.RequireEqual(t, "failure of the request", protocol.RawMessage(reply).Decode(new(wire.FrozenListed)), nil)
}
