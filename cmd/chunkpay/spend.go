package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/admin/depositcsv"
	"github.com/novellastream/chunkpay/internal/watch"
)

const spendTimeout = 15 * time.Second

func init() { registerCommand(newSpendCommand) }

func newSpendCommand() *cobra.Command {
	var purpose client.Purpose
	var loginToken string
	command := &cobra.Command{
		Use:     "spend ACCOUNT AMOUNT --on quality|bill",
		GroupID: groupMoney,
		Short:   "Spend an account's cash on premium quality or on its bill",
		Long: "Spend an account's cash, in micro-credits, on premium quality or on its bill.\n\n" +
			"If the outcome is unknown, run the same command again: it completes that spend instead of\n" +
			"starting another, so a retry never pays twice.",
		Example: "  chunkpay spend alice 500000 --on quality\n  chunkpay spend alice 2000000 --on bill",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			amount, err := depositcsv.ParseAmount(arguments[1])
			if err != nil {
				return err
			}
			if purpose == 0 {
				return errors.New("--on must be quality or bill")
			}
			settings, err := loadCluster(command)
			if err != nil {
				return err
			}
			viewerConfig, err := newViewerConfig(settings, arguments[0], loginToken, "spend")
			if err != nil {
				return err
			}
			return spendCash(command, viewerConfig, purpose, amount)
		},
	}
	command.Flags().Func("on", "`purpose`: quality or bill", func(text string) error { return purpose.UnmarshalText([]byte(text)) })
	command.Flags().StringVar(&loginToken, "login-token", "", "the account's login token (default: signed with the cluster's login key)")
	addJSONFlag(command)
	return command
}

// spendCash keeps the spend in the wallet until its result has been printed.
func spendCash(command *cobra.Command, viewerConfig client.Config, purpose client.Purpose, amount int64) (err error) {
	viewerConfig.KeepSpendResult, viewerConfig.Wallet = true, watch.ReusableStore{Store: viewerConfig.Wallet}
	viewer, err := client.New(viewerConfig)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), spendTimeout)
	defer cancel()
	defer func() {
		if closeErr := viewer.Close(ctx); err == nil && closeErr != nil {
			command.PrintErrln("The spend is acknowledged, but the wallet did not close:", closeErr)
		}
	}()
	if err := viewer.WaitConnected(ctx); errors.Is(err, client.ErrWalletAccount) {
		return fmt.Errorf("nothing was spent, because a spend of another account is pending; repeat that command with its login token first: %w", err)
	} else if err != nil {
		return fmt.Errorf("connect to a gateway (nothing was spent): %w", err)
	}
	spent, err := spendOrResume(ctx, command, viewer, purpose, amount)
	if err != nil {
		return err
	}
	output := &checkedWriter{output: command.OutOrStdout()}
	command.SetOut(output)
	if err := cmp.Or(printResult(command, spent, func(output io.Writer) { printSpent(output, spent) }), output.getError()); err != nil {
		return fmt.Errorf("the spend is acknowledged, and the same command prints its result again: %w", err)
	}
	// Close repeats a save that fails, and reports it.
	_ = viewer.AcknowledgeSpend(ctx)
	return nil
}

func spendOrResume(ctx context.Context, command *cobra.Command, viewer *client.Client, purpose client.Purpose, amount int64) (spent client.Spent, err error) {
	pendingPurpose, pendingAmount, isPending := viewer.PendingSpend()
	if !isPending {
		return viewer.Spend(ctx, purpose, amount)
	}
	if spent, err = viewer.ResumeSpend(ctx); err != nil {
		return spent, fmt.Errorf("complete the previous spend of %d on %v: %w", pendingAmount, pendingPurpose, err)
	}
	if pendingPurpose != purpose || pendingAmount != amount {
		command.PrintErrf("The previous spend of %d on %v, whose outcome was unknown, is now acknowledged.\n", pendingAmount, pendingPurpose)
		return spent, errors.Join(errors.New("nothing was spent on this request"), viewer.AcknowledgeSpend(ctx))
	}
	command.PrintErrln("This completes the previous, equal spend, whose outcome was unknown.")
	return spent, nil
}

func printSpent(output io.Writer, spent client.Spent) {
	if spent.Entitlement.ExpiresAt != 0 {
		text, _ := spent.Entitlement.MarshalText() // MarshalText cannot fail.
		fmt.Fprintf(output, "Premium quality lasts until %s. Entitlement:\n%s\n\n", time.Unix(spent.Entitlement.ExpiresAt, 0).Format(time.RFC3339), text)
	}
	printBalance(output, spent.Balance)
}
