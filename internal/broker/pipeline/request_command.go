package pipeline

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// commandGetMetadata is the kind of command that reads the settings.
const commandGetMetadata = 9

// decodeCommand serves a broker of release 0.3.0 that has restarted during an upgrade. While any
// member is down, it sends op.TypeCommand until it has read the settings. That read is answered,
// and every other command gets a refusal that permits a retry, since an earlier attempt may have had an effect.
func decodeCommand(p *proposal, r *request, c *codec.Codec) (demand, *protocol.Error) {
	var (
		kind uint8
		// The class, a flag, the reference and the amount of a write.
		writeFields [1 + 1 + len(op.Reference{}) + 8]byte
		read        op.GetMetadata
		payload     []byte
	)
	if c.Uint8(&kind); kind != commandGetMetadata {
		return demand{}, protocol.Errorf(protocol.CodeUnavailable, "the sending broker has not read the settings since its start")
	}
	c.Array(writeFields[:])
	c.Uint64(&read.KnownStamp)
	c.Bytes("command payload", &payload, 0)
	return p.acceptServiceRequest(r, c, op.Request{Operation: &read})
}
