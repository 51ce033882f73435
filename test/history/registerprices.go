package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// A change reaches the shards one by one before its acknowledgement, so each shard has a register of its own.
func namePriceRegister(shard uint16) string { return fmt.Sprint("price in shard ", shard) }

// priceWriter sets the price of a token and of quality to one value, which it never repeats.
type priceWriter struct {
	*registerRun
	lastPrice uint32
}

func newPriceWriter(r *registerRun) (*priceWriter, error) {
	w := &priceWriter{registerRun: r, lastPrice: 1000}
	_, err := r.admin.UpdateSettings(r.ctx, w.setNextPrice)
	w.recordWrite(r.readClock(), r.readClock())
	return w, err
}

func (w *priceWriter) setNextPrice(settings *admin.Settings) {
	w.lastPrice++
	settings.Price, settings.QualityPrice = w.lastPrice, w.lastPrice
}

func (w *priceWriter) recordWrite(callTime, returnTime time.Duration) {
	for shard := range w.cluster.Config.ShardCount {
		w.registers.recordAccess(RulePrice, namePriceRegister(shard), Access{IsWrite: true, Value: w.lastPrice, Call: callTime, Return: returnTime})
	}
}

// run makes one attempt for each price. A refused price is not recorded, so a read of it is a violation.
func (w *priceWriter) run(load context.Context, random *rand.Rand) {
	repeatUntilEnd(load, retryInterval, func(ctx context.Context) {
		// A short timeout interrupts the change between two shards.
		if drawPercent(random, 10) {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, drawDuration(random, 0, 150*time.Millisecond))
			defer cancel()
		}
		callTime, previousPrice := w.readClock(), w.lastPrice
		_, err := drawElement(random, w.brokers).(*adminEndpoint).client.Load().UpdateSettings(ctx, w.setNextPrice)
		switch refusal, _ := errors.AsType[*protocol.Error](err); {
		case err == nil:
			w.recordWrite(callTime, w.readClock())
			w.registers.countOutcome("price ok")
		case w.lastPrice == previousPrice:
			// The read that precedes the change has failed.
		case refusal != nil && !refusal.Reason.Retryable():
			w.registers.countOutcome("price refused")
		default:
			w.recordWrite(callTime, neverReturned)
			w.registers.countOutcome("price unknown")
		}
	})
}

// readPrices reads the price of the shard of payer from its quotes and from the terms of its chains.
func (r *registerRun) readPrices(load context.Context, gateway *httpEndpoint, payer, payee *login) {
	name := namePriceRegister(payer.id.Shard(r.cluster.Config.ShardCount))
	recordRead := func(kind string, price uint32, callTime time.Duration) {
		r.registers.recordAccess(RulePrice, name, Access{Value: price, Call: callTime, Return: r.readClock()})
		r.registers.countOutcome(kind)
	}
	var started protocol.SessionStarted
	var sequence uint32
	repeatUntilEnd(load, retryInterval, func(ctx context.Context) {
		var quote protocol.EntitlementState
		if callTime := r.readClock(); gateway.call(ctx, payer, http.MethodGet, "/v1/entitlement", nil, &quote) == nil {
			recordRead("quote ok", quote.QualityPrice, callTime)
		}
		if sequence == 0 && gateway.call(ctx, payer, http.MethodPost, "/v1/session", &protocol.StartSession{}, &started) != nil {
			return
		}
		sequence++
		chain := payword.NewChain(payword.DeriveSalt(started.Session, sequence, 0), 1)
		open := &protocol.Open{Session: started.Session, Sequence: sequence, Chains: []protocol.ChainRequest{
			{Payee: payword.NewHandle(payee.id), Root: chain.Root(), Length: chain.Length()},
		}}
		var opened protocol.Opened
		if callTime := r.readClock(); gateway.call(ctx, payer, http.MethodPost, "/v1/open", open, &opened) == nil && opened.Results[0].Code == protocol.CodeOK {
			recordRead("open ok", opened.Results[0].Commitment.Terms.Price, callTime)
		}
	})
}

// checkLogins presents tokens that expire a minute before and after the true time.
func (r *registerRun) checkLogins(load context.Context, gateway *httpEndpoint) {
	repeatUntilEnd(load, 2*retryInterval, func(ctx context.Context) {
		for _, lifetime := range []time.Duration{time.Minute, -time.Minute} {
			token, err := r.issuer.IssueToken("visitor", lifetime, auth.Claims{})
			if err == nil {
				err = gateway.call(ctx, &login{token: token}, http.MethodGet, "/v1/account", nil, new(any))
			}
			refusal, _ := errors.AsType[*protocol.Error](err)
			isExpired := refusal != nil && refusal.Reason == protocol.CodeLoginExpired
			if err != nil && !isExpired {
				continue
			}
			r.registers.countOutcome("login decided")
			if isExpired != (lifetime < 0) {
				r.registers.reportViolation(RuleLogin, "at %v, %v answered %v to a token with a lifetime of %v", r.readClock(), gateway, err, lifetime)
			}
		}
	})
}
