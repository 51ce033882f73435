package main

import (
	"context"
	"syscall/js"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/peer"
)

// accountCheckInterval is how soon the page hears that a login of another account has ended the connection.
const accountCheckInterval = time.Second

// openConnection implements Core.connect.
func openConnection(arguments []js.Value) (any, error) {
	config, observer := buildClientConfig(arguments[0], arguments[1]), arguments[2]
	config.Handlers.Connected = func(welcome client.Welcome) { observer.Call("handleLogin", welcome.Account.String()) }
	config.Handlers.Ticket = func(ticket *client.Ticket) {
		now := time.Now()
		observer.Call("handleClockOffset", ticket.ServiceTime(now).Sub(now).Milliseconds())
	}
	connection, err := peer.Connect(config)
	if err != nil {
		return nil, err
	}
	lifetime, stopWatching := context.WithCancel(context.Background())
	go watchAccount(lifetime, connection.Client(), observer)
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
		"handleNetworkChange": func([]js.Value) (any, error) {
			connection.HandleNetworkChange()
			return nil, nil
		},
		"resume": func([]js.Value) (any, error) {
			connection.Resume()
			return nil, nil
		},
		"close": func([]js.Value) (any, error) {
			defer releaseMethods()
			stopWatching()
			ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
			defer cancel()
			_ = connection.Close(ctx) // Tokens that are not redeemed in time stay in the wallet.
			return nil, nil
		},
	}))
	return object, nil
}

// watchAccount tells observer if viewer stops at a login of another account, for which the client has no handler.
func watchAccount(ctx context.Context, viewer *client.Client, observer js.Value) {
	for !hasOtherAccount(ctx, viewer) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(accountCheckInterval):
		}
	}
	observer.Call("handleAccountChange")
}
