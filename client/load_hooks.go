package client

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/internal/viewer/loadhooks"
	"github.com/novellastream/chunkpay/internal/viewer/timing"
)

func init() {
	loadhooks.AdvanceExchange = func(viewer any, at time.Time) { viewer.(*Client).advanceExchange(at) }
	loadhooks.PrefetchPayment = func(downloader, payer, uploader, payee any) {
		prefetchPayment(downloader.(*Client), payer.(*Payer), uploader.(*Client), payee.(*Payee))
	}
}

func (c *Client) advanceExchange(at time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.applyEvent(timing.PeriodShortened{EndAt: at}, time.Now())
	c.schedule(time.Now())
}

func prefetchPayment(downloader *Client, payer *Payer, uploader *Client, payee *Payee) {
	prefetch.Value(payer)
	prefetch.Value(payee)
	prefetch.Value(&downloader.mutex)
	prefetch.Value(&uploader.eventLoop)
	prefetch.Value(&downloader.opener.env)
	prefetch.Value(&downloader.config.Policy)
	prefetch.Value(&downloader.stats)
	prefetch.Value(&uploader.config.Policy)
	prefetch.Value(&uploader.welcome.Parameters.SpendWindowSeconds)
	prefetch.Value(&uploader.times)
	prefetch.Value(&uploader.earner)
	prefetch.Value(&uploader.redeemer)
	prefetch.Value(&uploader.wallet)
}
