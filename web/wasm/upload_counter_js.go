package main

import (
	"syscall/js"

	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
)

// uploadRecordName is the item of localStorage in which all tabs of the site count their uploads.
const uploadRecordName = "chunkpay monthly upload"

// updateUploadRecord is the store of the device's peer.UploadCounter.
func updateUploadRecord(change func(string) string) error {
	return jsbridge.Try(func() {
		// A browser that blocks storage throws from this property, and Value.Get cannot catch that.
		storage := js.Global().Get("Reflect").Call("get", js.Global(), "localStorage")
		var record string
		if !storage.Truthy() {
			change(record)
			return
		}
		if item := storage.Call("getItem", uploadRecordName); item.Truthy() {
			record = item.String()
		}
		if changed := change(record); changed != record {
			storage.Call("setItem", uploadRecordName, changed)
		}
	})
}
