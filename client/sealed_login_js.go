package client

import (
	"context"
	"errors"
	"syscall/js"

	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
	"github.com/novellastream/chunkpay/protocol"
)

// browserOpener is a SealedLogin of web/src/login-seal.ts.
type browserOpener struct {
	lifetime context.Context
	login    js.Value
}

// sealLogin uses the page's WebCrypto, since package loginseal would enlarge the module's download.
func sealLogin(ctx context.Context, config *Config, frame []byte) ([]byte, replyOpener, error) {
	dialer, _ := config.Dialer.(BrowserDialer)
	if !dialer.LoginSealer.Truthy() {
		return nil, nil, errors.New("the dialer has no LoginSealer")
	}
	login, err := jsbridge.Await(ctx, dialer.LoginSealer, "sealLogin", jsbridge.NewByteArray(frame))
	if err != nil {
		return nil, nil, err
	}
	return jsbridge.CopyByteArray(login.Get("request")), browserOpener{ctx, login}, nil
}

func (o browserOpener) OpenReply(sealed *protocol.Sealed) (frame []byte, proof protocol.Proof, err error) {
	nonce, ciphertext := jsbridge.NewByteArray(sealed.Nonce[:]), jsbridge.NewByteArray(sealed.Ciphertext)
	reply, err := jsbridge.Await(o.lifetime, o.login, "openReply", nonce, ciphertext)
	if err != nil {
		return nil, proof, err
	}
	js.CopyBytesToGo(proof.Secret[:], reply.Get("proof"))
	return jsbridge.CopyByteArray(reply.Get("frame")), proof, nil
}
