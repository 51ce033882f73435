//go:build !js

package client

import (
	"context"

	"github.com/novellastream/chunkpay/protocol/loginseal"
)

func sealLogin(_ context.Context, config *Config, frame []byte) ([]byte, replyOpener, error) {
	return loginseal.SealLogin(config.GatewayKey, frame)
}
