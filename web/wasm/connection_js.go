package main

import (
	"context"
	"syscall/js"

	"github.com/novellastream/chunkpay/peer"
)

// openConnection implements Core.connect. An unreadable wallet is replaced by one in memory.
func openConnection(arguments []js.Value) (any, error) {
	swarm := arguments[0]
	config := buildClientConfig(swarm, arguments[1])
	connection, err := peer.Connect(config)
	if err != nil {
		swarm.Call("reportError", map[string]any{"code": "wallet_unavailable", "message": err.Error()})
		config.Wallet = nil
		if connection, err = peer.Connect(config); err != nil {
			return nil, err
		}
	}
	var object js.Value
	var releaseMethods func()
	object, releaseMethods = exportMethods(addMoneyMethods(connection.Client(), map[string]method{
		"open": func(arguments []js.Value) (any, error) { return openSession(connection, arguments[0]) },
		// The runtime returns to JavaScript only when every goroutine is blocked, so
		// the last frame is written before the caller's event handler ends.
		"suspend": func([]js.Value) (any, error) {
			connection.Suspend()
			return nil, nil
		},
		"resume": func([]js.Value) (any, error) {
			connection.Resume()
			return nil, nil
		},
		"close": func([]js.Value) (any, error) {
			defer releaseMethods()
			ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
			defer cancel()
			_ = connection.Close(ctx) // Tokens that are not redeemed in time stay in the wallet.
			return nil, nil
		},
	}))
	return object, nil
}
