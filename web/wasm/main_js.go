// Command wasm is the Go peer as a WebAssembly module. It implements the
// interface Core of web/src/core.ts, and leaves HTTP, storage and the player to
// TypeScript, so that it links neither net/http nor encoding/json.
package main

import (
	"context"
	"errors"
	"os"
	"syscall/js"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
	"github.com/novellastream/chunkpay/peer"
)

// version is that of the npm package. web/build.js sets it.
var version string

// main passes the Core and version to the global function that its first argument names. It
// exits unless the second is version, since a cache may pair it with the script of another release.
func main() {
	if len(os.Args) < 3 || os.Args[2] != version {
		println("chunkpay.wasm is of release", version, "and the script of another")
		return
	}
	device.uplink.Counter.SetStore(updateUploadRecord)
	core, _ := exportMethods(map[string]method{
		"open":    func(arguments []js.Value) (any, error) { return openSession(nil, arguments[0]) },
		"connect": openConnection, "openSeeder": openSeeder, "inspectWallet": inspectWallet, "drainWallet": drainWallet,
	})
	js.Global().Call(os.Args[1], core, version)
	select {}
}

// method is a function that JavaScript calls, and that may block.
type method func(arguments []js.Value) (any, error)

// exportMethods returns an object whose methods return promises. None runs
// inside the JavaScript call, so none can deadlock with a caller that holds a lock.
func exportMethods(methods map[string]method) (object js.Value, release func()) {
	object = js.Global().Get("Object").New()
	var functions []js.Func
	for name, run := range methods {
		function := js.FuncOf(func(_ js.Value, arguments []js.Value) any {
			return jsbridge.NewPromise(func() (any, error) { return run(arguments) }, convertError)
		})
		object.Set(name, function)
		functions = append(functions, function)
	}
	return object, func() {
		for _, function := range functions {
			function.Release()
		}
	}
}

// errorCodes maps causes to the stable codes that docs/integration.md lists.
var errorCodes = []struct {
	cause error
	code  string
}{
	{client.ErrNotSpent, "unavailable"},
	{client.ErrSpendPending, "spend_pending"},
	{peer.ErrClosed, "closed"},
	{client.ErrClosed, "closed"},
	{context.DeadlineExceeded, "timeout"},
}

// convertError returns the CoreError of err.
func convertError(err error) js.Value {
	code := "failed"
	if refusal, refused := errors.AsType[*client.Error](err); refused {
		code = refusal.Reason.String()
	}
	for _, entry := range errorCodes {
		if errors.Is(err, entry.cause) {
			code = entry.code
			break
		}
	}
	return js.ValueOf(map[string]any{"code": code, "message": err.Error()})
}

// newSignalContext returns a context that ends with parent, or when an AbortSignal aborts.
func newSignalContext(parent context.Context, signal js.Value) (ctx context.Context, release func()) {
	ctx, cancel := context.WithCancel(parent)
	if signal.Get("aborted").Bool() {
		cancel()
	}
	listener := js.FuncOf(func(js.Value, []js.Value) any {
		cancel()
		return nil
	})
	signal.Call("addEventListener", "abort", listener)
	return ctx, func() {
		cancel()
		signal.Call("removeEventListener", "abort", listener)
		listener.Release()
	}
}

// awaitWithSignal awaits a method whose last argument is an AbortSignal, which
// aborts if ctx ends first.
func awaitWithSignal(ctx context.Context, object js.Value, name string, arguments ...any) (js.Value, error) {
	controller := js.Global().Get("AbortController").New()
	result, err := jsbridge.Await(ctx, object, name, append(arguments, controller.Get("signal"))...)
	if err != nil {
		controller.Call("abort")
	}
	return result, err
}

func convertArray[Element any](array js.Value, convert func(js.Value) Element) []Element {
	elements := make([]Element, array.Length())
	for index := range elements {
		elements[index] = convert(array.Index(index))
	}
	return elements
}
