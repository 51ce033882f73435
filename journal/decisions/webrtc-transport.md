# WebRTC transport

## Problem

Browsers have only data channels, and the peer protocol is a byte stream that also runs over TLS. Each signalling message costs a
gateway about as much as a redemption.

## Decisions

None of the alternatives below was built; they were rejected on their documented behaviour and source.

| question | alternative | choice |
| --- | --- | --- |
| Browser binding | pion's js/wasm wrapper starts a goroutine for each message, so order is not assured, and it links more code | About 200 lines on `syscall/js`. The whole download is 1.45 MB with gzip |
| Candidates | Trickle ICE connects sooner, at several more signals for each pair | One description with all candidates, sent after at most 1 s |
| Channel | In-band negotiation costs a round trip | Both ends create channel 0 |
| Message size | One message for each chunk exceeds Chromium's limit | Pieces of 16 KiB |
| Backpressure | pion's `Send` queues without bound | A detached, blocking channel; `bufferedAmount` in browsers; a bounded receive queue that disconnects |
| Close | Closing the connection discards queued bytes, which may be the last payment | `Close` returns at once, and the connection lingers for up to 2 s |

## Found in testing

- Firefox offered no loopback candidate with `media.peerconnection.ice.loopback`, with `force_interface`, or with an active fake
  microphone stream. It does once `permissions.default.camera` is granted.
- The first `RTCPeerConnection` of a page is expensive, so validating the configuration moved off the start-up path
  ([browser-startup.md](browser-startup.md)).
- Chromium counts closed connections against its limit of 500 until they are collected, and Go keeps its JavaScript references until a
  Go collection. Every 32nd release forces one. This is a precaution: the failure was not reproduced without it.
  `web/bench/peer-churn.js` measures connections and memory.
- That measurement showed array buffers growing from 27 MB after 100 peers to 75 MB after 600. Each piece sent had its own JavaScript array,
  pinned until a Go collection, and uploading allocates almost nothing in Go. With one reused send buffer they stay at 16.5 to 16.7 MB.

## Wallets in tabs

A wallet has one owner, but an account may have several tabs.

| option | cost |
| --- | --- |
| One wallet in a SharedWorker | Workers have no `RTCPeerConnection`, so every token would cross a message port |
| A new wallet for each tab, draining all old ones | One more gateway connection for every page load |
| One locked wallet for each tab; a new tab adopts a free one and drains the rest | An extra connection only after several tabs were open. Chosen |
