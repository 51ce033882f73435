package main

import (
	"context"
	"syscall/js"

	"github.com/novellastream/chunkpay/client"
)

// fetchPeersEnabled implements Core.fetchPeersEnabled. It needs no manifest, unlike a session.
func fetchPeersEnabled(arguments []js.Value) (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	answers := make(chan bool, 1)
	config := buildClientConfig(arguments[0], js.Undefined())
	config.Wallet = nil
	config.Handlers.Connected = func(welcome client.Welcome) {
		select {
		case answers <- welcome.PeersEnabled:
		default:
		}
	}
	viewer, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer viewer.Abort()
	select {
	case isEnabled := <-answers:
		return isEnabled, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
