// Package jsbridge adapts JavaScript's exceptions, promises and byte arrays to
// Go. It is empty except on js/wasm.
package jsbridge
