package history

import (
	"context"
	"fmt"

	"github.com/coder/websocket"

	"github.com/novellastream/chunkpay/protocol"
)

const joinSuffix = "/join"

// joinEndpoint sends an open of one chain as a protocol.Join. The payee is the only
// uploader of a new title, so the open that the gateway submits is known even if no reply arrives.
// After an acknowledgement the uploader has another handle, which the ledger must ignore.
type joinEndpoint struct {
	payerGateway, payeeGateway *socketEndpoint
	payee                      *login
}

func (e *joinEndpoint) String() string {
	return fmt.Sprint("gateway-", e.payerGateway.node.ID, joinSuffix)
}

func (e *joinEndpoint) send(ctx context.Context, sender *login, o *Operation, attempt *Attempt) error {
	ctx, closeSockets := context.WithCancel(ctx)
	defer closeSockets()
	chain := o.Open.Chains[0]
	viewer := protocol.Announce{Title: fmt.Sprint("title-", o.ID), Transports: 1}
	uploader := viewer
	uploader.HeldAhead, uploader.SpareKbps, uploader.Nonce = 100, 10_000, chain.Payee.Nonce
	if o.isAcknowledged() {
		uploader.Nonce[0]++
	}
	// The reply to the search shows that the tracker has the announcement.
	if err := e.payeeGateway.exchangeOnNewSocket(ctx, e.payee, new(protocol.Peers), &uploader, &protocol.FindPeers{Count: 1}); err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "the open was not sent: %v", err)
	}
	// The gateway drops the second chain, for which there is no uploader.
	request, joined := &protocol.Join{CandidateCount: 1, Open: *o.Open}, new(protocol.Joined)
	request.Open.Chains = []protocol.ChainRequest{chain, chain}
	if err := e.payerGateway.exchangeOnNewSocket(ctx, sender, joined, &viewer, request); err != nil {
		return err
	}
	if len(joined.Payees) == 0 {
		joined.Opened.Results = append(joined.Opened.Results, protocol.OpenResult{Code: protocol.CodeNotFound})
	}
	exchange := exchange{reply: &joined.Opened}
	return exchange.storeReply(o, attempt)
}

// exchangeOnNewSocket sends a login and messages in one frame, and decodes the reply to
// the last one. The connection ends with ctx.
func (e *socketEndpoint) exchangeOnNewSocket(ctx context.Context, sender *login, reply protocol.Message, messages ...protocol.Message) error {
	connection, err := e.dialSocket(ctx)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = connection.CloseNow() })
	frame, requestID := protocol.AppendMessage(nil, 1, &protocol.Hello{Version: protocol.Version, LoginToken: sender.token}), uint32(1)
	for _, message := range messages {
		requestID++
		frame = protocol.AppendMessage(frame, requestID, message)
	}
	if err := connection.Write(ctx, websocket.MessageBinary, frame); err != nil {
		return err
	}
	var refusal *protocol.Error
	err = readMessages(ctx, connection, func(message protocol.RawMessage) bool {
		if message.RequestID() == requestID {
			refusal = message.Decode(reply)
		}
		return message.RequestID() != requestID
	})
	if refusal != nil {
		return refusal
	}
	return err
}
