package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/protocol"
)

func init() { registerCommand(newBalanceCommand) }

func newBalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "balance ACCOUNT",
		GroupID: groupMoney,
		Short:   "Show an account's balance in micro-credits",
		Example: "  chunkpay balance alice\n  chunkpay balance alice --json",
		Args:    cobra.ExactArgs(1),
	}
	addByIDFlag(command)
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		account, err := findAccount(command, client, arguments[0])
		if account == nil {
			return err
		}
		// Under --json, an unknown account is printed too, so that a script can tell it from an outage.
		return cmp.Or(err, printResult(command, account, func(output io.Writer) {
			if !account.Exists {
				return
			}
			printBalance(output, account.Balance)
			if expiry := time.Unix(account.QualityExpiresAt, 0); expiry.After(time.Now()) {
				fmt.Fprintf(output, "Premium quality lasts until %s.\n", expiry.Format(time.RFC3339))
			}
			if account.Frozen {
				fmt.Fprintln(output, "The account is frozen.")
			}
		}))
	})
}

func printBalance(output io.Writer, balance protocol.Balance) {
	fmt.Fprintf(output, "cash       %14d\nallowance  %14d\npromo      %14d\nescrow     %14d\n",
		balance.Cash, balance.Allowance, balance.Promo, balance.Escrow)
	if balance.Debt != 0 {
		fmt.Fprintf(output, "debt       %14d\n", balance.Debt)
	}
}
