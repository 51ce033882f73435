package control

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"net/rpc/jsonrpc"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	controlTimeout = 10 * time.Second
	controlPrefix  = wire.ControlPrefix
	// maxGatewayCallSize exceeds the JSON of the largest report, in bytes.
	maxGatewayCallSize = 1 << 20
)

// controlMethod is a call from one broker to another.
type controlMethod[Argument, Result any] struct{ name string }

// controlHandlers maps the name of each method to its untyped handler.
var controlHandlers = map[string]func(ctx context.Context, c *Service, argument json.RawMessage) (any, error){}

// defineControlMethod registers a method, and returns it for callers. handle
// runs on the called broker, with a context that ends when that broker stops.
func defineControlMethod[Argument, Result any](name string, handle func(context.Context, *Service, Argument) Result) controlMethod[Argument, Result] {
	controlHandlers[controlPrefix+name] = func(ctx context.Context, c *Service, encoded json.RawMessage) (any, error) {
		var argument Argument
		if err := json.Unmarshal(encoded, &argument); err != nil {
			return nil, err
		}
		return handle(ctx, c, argument), nil
	}
	return controlMethod[Argument, Result]{name: name}
}

// ServeCall answers one call of wire.ControlProtocol. Unless isBroker, it permits only the gatewayMethods.
func (c *Service) ServeCall(ctx context.Context, stream net.Conn, isBroker bool) {
	_ = stream.SetDeadline(time.Now().Add(controlTimeout))
	var input io.Reader = stream
	if !isBroker {
		input = io.LimitReader(stream, maxGatewayCallSize)
	}
	server := jsonrpc.NewServerCodec(struct {
		io.Reader
		io.WriteCloser
	}{input, stream})
	var request rpc.Request
	var argument json.RawMessage
	if server.ReadRequestHeader(&request) != nil || server.ReadRequestBody(&argument) != nil {
		return
	}
	if !isBroker && !gatewayMethods[request.ServiceMethod] {
		c.Logger.Warn("call refused: a gateway may not use the method", "method", fmt.Sprintf("%.64s", request.ServiceMethod))
		return
	}
	var result any
	err := fmt.Errorf("broker %d has no method %s", c.BrokerID, request.ServiceMethod)
	if handle, exists := controlHandlers[request.ServiceMethod]; exists {
		result, err = handle(ctx, c, argument)
	}
	if file, isFile := result.(fileAnswer); isFile && file.isBinary {
		_ = mtls.WriteBinaryAnswer(stream, file.content) // fails only if the caller has gone
		return
	}
	response := rpc.Response{Seq: request.Seq}
	if err != nil {
		response.Error = err.Error()
	}
	_ = server.WriteResponse(&response, result) // fails only if the caller has gone
}

// controlAnswer is one broker's answer to a controlMethod.
type controlAnswer[Result any] struct {
	node   config.Node
	result Result
	err    error
}

// callEach calls m on nodes, concurrently.
func (m controlMethod[Argument, Result]) callEach(ctx context.Context, d *memberDirectory, nodes []config.Node, argument Argument) []controlAnswer[Result] {
	answers := make([]controlAnswer[Result], len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			answers[index].node = node
			answers[index].result, answers[index].err = m.callNode(ctx, d, node, argument)
		})
	}
	calls.Wait()
	return answers
}

// callBroker calls m on the broker with id. A failure to reach it has failureCode.
func (m controlMethod[Argument, Result]) callBroker(ctx context.Context, d *memberDirectory, id uint16, argument Argument, failureCode protocol.Code) (result Result, _ *protocol.Error) {
	for _, node := range d.settings.ListBrokers() {
		if node.ID == id {
			result, err := m.callNode(ctx, d, node, argument)
			if err != nil {
				return result, protocol.Errorf(failureCode, "%s on broker %d: %v", m.name, id, err)
			}
			return result, nil
		}
	}
	return result, protocol.Errorf(protocol.CodeUnavailable, "%s: the shard has no known leader", m.name)
}

func (m controlMethod[Argument, Result]) callNode(ctx context.Context, d *memberDirectory, node config.Node, argument Argument) (result Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	err = d.network.CallBroker(ctx, node, m.name, argument, &result)
	return result, err
}

// queryLeader calls method, which changes nothing, on the leader of shard.
func queryLeader[Argument, Result any](
	ctx context.Context, d *memberDirectory, shard uint16, method controlMethod[Argument, wire.ControlAnswer[Result]], argument Argument,
) (Result, *protocol.Error) {
	answer, failure := method.callBroker(ctx, d, d.getLeader(shard), argument, protocol.CodeUnavailable)
	if failure != nil {
		return answer.Result, failure
	}
	return answer.Result, answer.Failure
}
