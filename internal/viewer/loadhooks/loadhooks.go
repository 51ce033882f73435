// Package loadhooks gives the load generator operations on a client.Client that are not
// public. Package client sets them when it is initialized, so their parameters cannot
// name its types.
package loadhooks

import "time"

var (
	// AdvanceExchange makes the next periodic frame of viewer, a *client.Client, due no later than at.
	AdvanceExchange func(viewer any, at time.Time)
	// PrefetchPayment loads into the processor's cache the state that a payment will use.
	// payer is a *client.Payer of downloader, and payee a *client.Payee of uploader.
	PrefetchPayment func(downloader, payer, uploader, payee any)
)
