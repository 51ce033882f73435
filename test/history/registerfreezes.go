package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// watchersPerGateway makes it likely that the connections reach different processes.
	watchersPerGateway = 2
	// redialDelay follows the end of a connection, as when a gateway that is cut off withdraws. The next
	// connection may reach another process of the host, which by then has the lists of the first.
	redialDelay = 2 * time.Second
	// finalViewTimeout is the time after the last fault within which every connection shows the last freeze.
	finalViewTimeout = 20 * time.Second
)

// freezeWriter freezes and unfreezes one account. The ledger is one register. So is what each connection of
// the account is told, in which a write returns once the connection shows it. A gateway may therefore be
// late, but may not return to an earlier state.
type freezeWriter struct {
	*registerRun
	account  *login
	watchers []*freezeWatcher
}

// freezeWatcher is a connection of the account.
type freezeWatcher struct {
	register string
	gateway  *socketEndpoint
	// shownValue is that of the last Welcome.
	shownValue atomic.Uint32
}

func encodeFlag(flag bool) uint32 {
	if flag {
		return 1
	}
	return 0
}

func newFreezeWriter(r *registerRun, account *login) *freezeWriter {
	w := &freezeWriter{registerRun: r, account: account}
	r.registers.recordAccess(RuleFreeze, account.subject, Access{IsWrite: true})
	for index, gateway := range slices.Repeat(r.sockets, watchersPerGateway) {
		watcher := &freezeWatcher{register: fmt.Sprintf("%s on connection %d to %v", account.subject, index, gateway), gateway: gateway.(*socketEndpoint)}
		r.registers.recordAccess(RuleFreeze, watcher.register, Access{IsWrite: true})
		w.watchers = append(w.watchers, watcher)
	}
	return w
}

func (w *freezeWriter) run(load context.Context, random *rand.Rand) {
	watching, stopWatching := context.WithCancel(w.ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stopWatching()
	context.AfterFunc(load, func() { time.AfterFunc(finalViewTimeout, stopWatching) })
	for _, watcher := range w.watchers {
		watchers.Go(func() {
			for isWatching := true; isWatching; isWatching = sleep.For(watching, redialDelay) == nil {
				w.watchWelcomes(watching, watcher)
			}
		})
	}
	for isFrozen := true; load.Err() == nil; isFrozen = !isFrozen {
		write := Access{IsWrite: true, Value: encodeFlag(isFrozen), Call: w.readClock()}
		results, err := w.admin.SetFrozen(watching, []admin.Freeze{{Account: w.account.subject, Frozen: isFrozen}})
		if err == nil {
			err = results[0].Err()
		}
		if err != nil {
			w.registers.reportViolation(RuleOutcome, "the freeze of %s at %v ended with %v", w.account.subject, write.Call, err)
			return
		}
		write.Return = w.readClock()
		w.registers.countOutcome("freeze ok")
		w.registers.recordAccess(RuleFreeze, w.account.subject, write)
		w.waitUntilShown(watching, write)
		// While a write is in progress, either value is valid. So a state must at times outlast a fault.
		_ = sleep.For(load, drawElement(random, []time.Duration{0, 0, time.Second, 6 * time.Second}))
	}
}

// waitUntilShown records write in the register of each watcher.
func (w *freezeWriter) waitUntilShown(watching context.Context, write Access) {
	var waits sync.WaitGroup
	defer waits.Wait()
	for _, watcher := range w.watchers {
		waits.Go(func() {
			for watcher.shownValue.Load() != write.Value {
				if sleep.For(watching, retryInterval) != nil {
					w.registers.reportViolation(RuleFreeze, "%s has never shown %+v", watcher.register, write)
					break
				}
			}
			w.registers.recordAccess(RuleFreeze, watcher.register, Access{IsWrite: true, Value: write.Value, Call: write.Call, Return: w.readClock()})
		})
	}
}

// watchWelcomes records each Welcome as a read, until the connection ends.
func (w *freezeWriter) watchWelcomes(watching context.Context, watcher *freezeWatcher) {
	ctx, cancel := context.WithCancel(watching)
	defer cancel()
	connection, err := watcher.gateway.dialSocket(ctx)
	if err != nil {
		return
	}
	defer func() { _ = connection.CloseNow() }()
	// The reader notices the failure of a write.
	sender := &socket{connection: connection}
	_ = sender.write(ctx, 1, &protocol.Hello{Version: protocol.Version, LoginToken: w.account.token})
	go repeatUntilEnd(ctx, time.Second, func(context.Context) { _ = sender.write(ctx, 0, &protocol.Pong{}) })
	_ = readMessages(ctx, connection, func(message protocol.RawMessage) bool {
		if welcome := new(protocol.Welcome); message.Decode(welcome) == nil {
			now, value := w.readClock(), encodeFlag(!welcome.PeersEnabled)
			w.registers.recordAccess(RuleFreeze, watcher.register, Access{Value: value, Call: now, Return: now})
			w.registers.countOutcome("welcome")
			watcher.shownValue.Store(value)
		}
		return message.Type() != protocol.TypeError
	})
}

// readLedger reads the flag from the account's quotes.
func (w *freezeWriter) readLedger(load context.Context, gateway *httpEndpoint) {
	repeatUntilEnd(load, retryInterval, func(ctx context.Context) {
		var quote protocol.EntitlementState
		if callTime := w.readClock(); gateway.call(ctx, w.account, http.MethodGet, "/v1/entitlement", nil, &quote) == nil {
			w.registers.recordAccess(RuleFreeze, w.account.subject, Access{Value: encodeFlag(quote.Frozen), Call: callTime, Return: w.readClock()})
		}
	})
}
