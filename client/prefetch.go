package client

import "github.com/novellastream/chunkpay/internal/base/sys/prefetch"

// PrefetchPayment asks the processor to load the state that a payment from payer, of
// downloader, to payee, of uploader, will use. It changes nothing. A load generator calls it
// shortly before each payment, since its clients together far exceed the cache.
func PrefetchPayment(downloader *Client, payer *Payer, uploader *Client, payee *Payee) {
	prefetch.Value(payer)
	prefetch.Value(payee)
	prefetch.Value(&downloader.mutex)
	prefetch.Value(&uploader.eventLoop)
	prefetch.Value(&downloader.opener.env)
	prefetch.Value(&downloader.config.Policy)
	prefetch.Value(&downloader.stats)
	prefetch.Value(&uploader.config.Policy)
	prefetch.Value(&uploader.welcome.Parameters.SpendWindowSeconds)
	prefetch.Value(&uploader.exchangeAt)
	prefetch.Value(&uploader.earner)
	prefetch.Value(&uploader.redeemer)
	prefetch.Value(&uploader.wallet)
}
