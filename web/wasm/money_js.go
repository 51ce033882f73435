package main

import (
	"context"
	"errors"
	"syscall/js"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// clientMethod is a method that needs the gateway.
type clientMethod func(ctx context.Context, viewer *client.Client, arguments []js.Value) (any, error)

// addMoneyMethods adds the methods of CoreConnection that call the ledger to methods, and returns it.
func addMoneyMethods(viewer *client.Client, methods map[string]method) map[string]method {
	for name, run := range map[string]clientMethod{
		"getBalance": getBalance, "getQuote": getQuote, "redeem": redeemTokens,
		"spend": spendCash, "getPendingSpend": getPendingSpend, "resumeSpend": resumeSpend, "acknowledgeSpend": acknowledgeSpend,
		"adoptWallet": adoptWallet,
	} {
		methods[name] = func(arguments []js.Value) (any, error) {
			ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
			defer cancel()
			return run(ctx, viewer, arguments)
		}
	}
	return methods
}

func getBalance(ctx context.Context, viewer *client.Client, _ []js.Value) (any, error) {
	balance, err := viewer.GetBalance(ctx)
	return convertBalance(balance), err
}

func getQuote(ctx context.Context, viewer *client.Client, _ []js.Value) (any, error) {
	state, err := viewer.GetEntitlement(ctx)
	result := convertSpent(client.Spent{Entitlement: state.Entitlement, Balance: state.Balance})
	result["qualityPrice"], result["qualityExpiresAtMs"] = state.QualityPrice, state.ExpiresAt*1000
	result["billAmount"], result["billSpent"], result["billPeriod"] = state.BillAmount, state.BillSpent, state.BillPeriod
	result["frozen"] = state.Frozen
	return result, err
}

func redeemTokens(ctx context.Context, viewer *client.Client, _ []js.Value) (any, error) {
	return nil, viewer.Flush(ctx)
}

func spendCash(ctx context.Context, viewer *client.Client, arguments []js.Value) (any, error) {
	var purpose client.Purpose
	if err := purpose.UnmarshalText([]byte(arguments[0].String())); err != nil {
		return nil, err
	}
	amount, quote := int64(arguments[1].Float()), arguments[2]
	if !quote.Truthy() {
		spent, err := viewer.Spend(ctx, purpose, amount)
		return convertSpent(spent), err
	}
	shown := protocol.EntitlementState{
		QualityPrice: uint32(quote.Get("qualityPrice").Float()), ExpiresAt: int64(quote.Get("qualityExpiresAtMs").Float()) / 1000,
		BillSpent: int64(quote.Get("billSpent").Float()),
	}
	if period := quote.Get("billPeriod"); period.Truthy() {
		shown.BillPeriod = uint32(period.Float())
	}
	spent, err := viewer.Purchase(ctx, shown.BuildPurchase(purpose, amount))
	return convertSpent(spent), err
}

// getPendingSpend returns null if no spend is pending.
func getPendingSpend(_ context.Context, viewer *client.Client, _ []js.Value) (any, error) {
	purpose, amount, isPending := viewer.PendingSpend()
	if !isPending {
		return nil, nil
	}
	order := map[string]any{"purpose": purpose.String(), "amount": amount}
	if purchase, isQuoted := viewer.PendingPurchase(); isQuoted {
		order["quote"] = map[string]any{"qualityExpiresAtMs": purchase.ExpiresAt * 1000, "billSpent": purchase.BillSpent}
	}
	return order, nil
}

func resumeSpend(ctx context.Context, viewer *client.Client, _ []js.Value) (any, error) {
	spent, err := viewer.ResumeSpend(ctx)
	return convertSpent(spent), err
}

func acknowledgeSpend(ctx context.Context, viewer *client.Client, _ []js.Value) (any, error) {
	return nil, viewer.AcknowledgeSpend(ctx)
}

// inspectWallet implements Core.inspectWallet.
func inspectWallet(arguments []js.Value) (any, error) {
	config := buildClientConfig(arguments[0], arguments[1])
	// Without a token, the client dials no gateway.
	config.Login = func(ctx context.Context) (string, error) {
		<-ctx.Done()
		return "", ctx.Err()
	}
	viewer, err := client.New(config)
	if err != nil {
		return nil, err
	}
	viewer.Abort()
	order, _ := getPendingSpend(context.Background(), viewer, nil)
	return map[string]any{"account": viewer.Account().String(), "order": order, "hasTokens": viewer.Stats().PendingRedemptions > 0}, nil
}

// adoptWallet implements CoreConnection.adoptWallet. What it cannot move stays in the wallet.
func adoptWallet(ctx context.Context, viewer *client.Client, arguments []js.Value) (any, error) {
	ctx, release := newSignalContext(ctx, arguments[1])
	defer release()
	err := viewer.AdoptWallet(ctx, walletStore{arguments[0]})
	return map[string]any{"isOfOtherAccount": errors.Is(err, client.ErrWalletAccount)}, nil
}

// drainWallet implements Core.drainWallet.
func drainWallet(arguments []js.Value) (any, error) {
	viewer, err := client.New(buildClientConfig(arguments[0], arguments[1]))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	ctx, release := newSignalContext(ctx, arguments[3])
	defer release()
	var spendErr error
	if observer := arguments[2]; observer.Truthy() {
		spendErr = reportResumedSpend(ctx, viewer, observer)
	}
	// Lost earnings have reached the page through Handlers.Refused, and the rest stays in the wallet.
	_ = viewer.Close(ctx)
	result := map[string]any{"isOfOtherAccount": hasOtherAccount(ctx, viewer)}
	if spendErr != nil {
		result["error"] = convertError(spendErr)
	}
	return result, nil
}

// reportResumedSpend resumes the pending spend, and removes it from the wallet once observer has reported its success.
func reportResumedSpend(ctx context.Context, viewer *client.Client, observer js.Value) error {
	spent, err := resumeSpend(ctx, viewer, nil)
	if err != nil {
		return err
	}
	// After a failure from here on, the spend stays in the wallet, and a later page reports it again.
	if isReported, err := jsbridge.Await(context.WithoutCancel(ctx), observer, "handleSpent", spent); err == nil && isReported.Truthy() {
		_ = viewer.AcknowledgeSpend(context.WithoutCancel(ctx))
	}
	return nil
}

// hasOtherAccount reports whether viewer has stopped at a login of another account than its wallet's.
func hasOtherAccount(ctx context.Context, viewer *client.Client) bool {
	return errors.Is(viewer.WaitConnected(ctx), client.ErrWalletAccount)
}

func convertBalance(balance client.Balance) map[string]any {
	return map[string]any{
		"cash": balance.Cash, "allowance": balance.Allowance, "promo": balance.Promo,
		"escrow": balance.Escrow, "debt": balance.Debt, "earned": balance.Earned,
	}
}

func convertSpent(spent client.Spent) map[string]any {
	result := map[string]any{"balance": convertBalance(spent.Balance)}
	if spent.Entitlement != (payword.Entitlement{}) {
		text, _ := spent.Entitlement.MarshalText() // It cannot fail.
		result["entitlement"] = map[string]any{"token": string(text), "expiresAtMs": spent.Entitlement.ExpiresAt * 1000}
	}
	return result
}
