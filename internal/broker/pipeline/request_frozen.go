package pipeline

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// frozenRead is a request for the frozen accounts, and the result of ledger.Shard.ListFrozen.
type frozenRead struct {
	wire.ListFrozen
	accounts []payword.AccountID
	digest   []byte
}

// decodeListFrozen gives the request no cost, because it belongs to no account.
func decodeListFrozen(p *proposal, r *request, c *codec.Codec) (demand, *protocol.Error) {
	request := new(frozenRead)
	request.Transcode(c)
	p.addRead(r, nil)
	p.reads[r.first].frozen = request
	return demand{priority: priorityUrgent}, p.finishDecoding(r, c, nil)
}

func encodeFrozenListed(_ *worker, p *proposal, r *request, _ *ledger.Result, c *codec.Codec) *protocol.Error {
	read := p.reads[r.first].frozen
	wire.AnswerListFrozen(&read.ListFrozen, read.accounts, read.digest).Transcode(c)
	return nil
}
