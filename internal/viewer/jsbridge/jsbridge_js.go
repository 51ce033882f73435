package jsbridge

import (
	"context"
	"errors"
	"syscall/js"
)

var uint8Array = js.Global().Get("Uint8Array")

// Try runs call, and returns the JavaScript exception that it throws as an error.
func Try(call func()) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case js.Error:
			err = convertError(recovered.Value)
		default:
			panic(recovered)
		}
	}()
	call()
	return nil
}

// Await calls a method of object and waits for its result, which may be a
// promise. It must not run inside a JavaScript callback, which cannot block.
func Await(ctx context.Context, object js.Value, method string, arguments ...any) (js.Value, error) {
	var promise js.Value
	if err := Try(func() { promise = js.Global().Get("Promise").Call("resolve", object.Call(method, arguments...)) }); err != nil {
		return js.Undefined(), err
	}
	type outcome struct {
		value js.Value
		err   error
	}
	settled := make(chan outcome, 1)
	// The callbacks outlive a cancelled wait, so the one that runs releases both.
	var onResolve, onReject js.Func
	settle := func(result outcome) any {
		onResolve.Release()
		onReject.Release()
		settled <- result
		return nil
	}
	onResolve = js.FuncOf(func(_ js.Value, values []js.Value) any { return settle(outcome{value: values[0]}) })
	onReject = js.FuncOf(func(_ js.Value, values []js.Value) any { return settle(outcome{err: convertError(values[0])}) })
	promise.Call("then", onResolve, onReject)
	select {
	case result := <-settled:
		return result.value, result.err
	case <-ctx.Done():
		return js.Undefined(), ctx.Err()
	}
}

// NewPromise runs work in a goroutine and returns a promise of its result.
// convertFailure makes the value with which an error rejects the promise.
func NewPromise(work func() (any, error), convertFailure func(error) js.Value) js.Value {
	executor := js.FuncOf(func(_ js.Value, callbacks []js.Value) any {
		go func() {
			if result, err := work(); err != nil {
				callbacks[1].Invoke(convertFailure(err))
			} else {
				callbacks[0].Invoke(result)
			}
		}()
		return nil
	})
	defer executor.Release()
	return js.Global().Get("Promise").New(executor)
}

// NewByteArray returns a Uint8Array with a copy of data.
func NewByteArray(data []byte) js.Value {
	array := uint8Array.New(len(data))
	js.CopyBytesToJS(array, data)
	return array
}

// CopyByteArray returns a copy of the bytes of a Uint8Array.
func CopyByteArray(array js.Value) []byte {
	data := make([]byte, array.Length())
	js.CopyBytesToGo(data, array)
	return data
}

// CopyArrayBuffer returns a copy of the bytes of an ArrayBuffer.
func CopyArrayBuffer(buffer js.Value) []byte { return CopyByteArray(uint8Array.New(buffer)) }

func convertError(value js.Value) error {
	return errors.New(js.Global().Call("String", value).String())
}
