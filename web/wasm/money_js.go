package main

import (
	"context"
	"errors"
	"syscall/js"

	"github.com/novellastream/chunkpay/client"
)

var errNoSwarm = errors.New("the option swarm is not set")

// clientMethod is a method that needs the gateway.
type clientMethod func(ctx context.Context, viewer *client.Client, arguments []js.Value) (any, error)

func (s *session) bindClient(run clientMethod) method {
	return func(arguments []js.Value) (any, error) {
		if s.Peer.Client() == nil {
			return nil, errNoSwarm
		}
		ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
		defer cancel()
		return run(ctx, s.Peer.Client(), arguments)
	}
}

func getBalance(ctx context.Context, viewer *client.Client, _ []js.Value) (any, error) {
	balance, err := viewer.GetBalance(ctx)
	return convertBalance(balance), err
}

func redeemTokens(ctx context.Context, viewer *client.Client, _ []js.Value) (any, error) {
	return nil, viewer.Flush(ctx)
}

func spendCash(ctx context.Context, viewer *client.Client, arguments []js.Value) (any, error) {
	var purpose client.Purpose
	if err := purpose.UnmarshalText([]byte(arguments[0].String())); err != nil {
		return nil, err
	}
	spent, err := viewer.Spend(ctx, purpose, int64(arguments[1].Float()))
	return convertSpent(spent), err
}

// resumeSpend returns null if no spend is pending.
func resumeSpend(ctx context.Context, viewer *client.Client, _ []js.Value) (any, error) {
	spent, err := viewer.ResumeSpend(ctx)
	if errors.Is(err, client.ErrNoPendingSpend) {
		return nil, nil
	}
	return convertSpent(spent), err
}

// drainWallet implements Core.drainWallet.
func drainWallet(arguments []js.Value) (any, error) {
	viewer, err := client.New(buildClientConfig(arguments[0], arguments[1]))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	spent, spendErr := resumeSpend(ctx, viewer, nil)
	closeErr := viewer.Close(ctx)
	if spendErr != nil {
		spent = nil
	}
	return map[string]any{"spent": spent, "isEmpty": spendErr == nil && closeErr == nil}, nil
}

func convertBalance(balance client.Balance) map[string]any {
	return map[string]any{
		"cash": balance.Cash, "allowance": balance.Allowance, "promo": balance.Promo,
		"escrow": balance.Escrow, "debt": balance.Debt, "earned": balance.Earned,
	}
}

func convertSpent(spent client.Spent) map[string]any {
	result := map[string]any{"balance": convertBalance(spent.Balance)}
	if spent.Entitlement.ExpiresAt != 0 {
		text, _ := spent.Entitlement.MarshalText() // It cannot fail.
		result["entitlement"] = map[string]any{"token": string(text), "expiresAtMs": spent.Entitlement.ExpiresAt * 1000}
	}
	return result
}
