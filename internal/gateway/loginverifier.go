package gateway

import (
	"context"
	"errors"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// loginVerifier turns tokens into logins.
type loginVerifier struct {
	*auth.Verifier
	accountKey []byte
}

func loadLoginVerifier(ctx context.Context, cluster *config.Cluster) (*loginVerifier, error) {
	accountKey, keyErr := cluster.LoadAccountKey()
	verifier, verifierErr := cluster.LoadLoginVerifier(ctx)
	return &loginVerifier{verifier, accountKey}, errors.Join(keyErr, verifierErr)
}

func (l *loginVerifier) verifyLogin(token string) (hub.Login, *protocol.Error) {
	claims, refusal := l.VerifyToken(token)
	if refusal != nil {
		return hub.Login{}, refusal
	}
	return hub.Login{Account: payword.DeriveAccountID(l.accountKey, claims.Subject), Claims: claims}, nil
}
