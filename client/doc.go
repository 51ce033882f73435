// Package client connects a viewer to chunkpay: it keeps one connection to a
// gateway, finds and signals peers, and implements both sides of a payment.
//
// A downloader creates a [Payer] for each uploader, and an uploader creates a
// [Payee] for each downloader. The application carries commitments and payments
// between the two, over its own peer connection. The [Client] opens chains,
// redeems tokens and writes the wallet in the background.
//
// All methods are safe for concurrent use, and only those that take a context
// wait for the network. Callbacks run one at a time on the client's goroutines,
// with no lock held. They may call the client, but must not block.
package client
