package router

import (
	"context"
	"sync"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

type adminTokenKey struct{}

// adminCallMutex keeps calls with admin tokens from interleaving their requests, which would end
// a batch at every change of token. It is locked before Router.mutex. A process has one router for such calls.
var adminCallMutex sync.Mutex

// WithAdminToken returns a context whose requests Call and CallAll send in batches that
// start with a wire.Credential for token, and that hold no request without that token.
func WithAdminToken(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, adminTokenKey{}, token)
}

func (to recipient) getAdminToken() string {
	if to.call == nil {
		return ""
	}
	return to.call.adminToken
}

// addCredentialLocked sets the admin token of the empty batch b, which may be "".
func (r *Router) addCredentialLocked(b *batch, adminToken string) {
	if b.adminToken = adminToken; adminToken == "" {
		return
	}
	// No caller waits for this call, so its reply is discarded.
	b.add(payword.AccountID{}, protocol.AppendMessage(nil, 1, &wire.Credential{AdminToken: adminToken}), recipient{call: newCall(1)})
	r.queuedBytes += b.requestBytes()
	r.openBytes += b.requestBytes()
}
