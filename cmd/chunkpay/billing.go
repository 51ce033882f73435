package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/depositcsv"
)

func init() {
	registerCommand(newBillAmountCommand)
	registerCommand(newFreezeCommand)
}

// addCreateFlag returns a function that refuses a subject without an account, unless --create is set.
func addCreateFlag(command *cobra.Command) func(client *adminclient.Client, subject string) error {
	shouldCreate := command.Flags().Bool("create", false, "create the account if the ledger has none with this name")
	return func(client *adminclient.Client, subject string) error {
		if err := admin.ValidateAccount(subject); err != nil || *shouldCreate {
			return err
		}
		account, err := client.GetAccount(command.Context(), subject)
		if err == nil && !account.Exists {
			return fmt.Errorf("the ledger has no account named %q; check the name, or pass --create", subject)
		}
		return err
	}
}

func newBillAmountCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "bill-amount ACCOUNT AMOUNT",
		GroupID: groupMoney,
		Short:   "Set the most that an account may spend on its bill in this period",
		Example: "  chunkpay bill-amount alice 9990000",
		Args:    cobra.ExactArgs(2),
	}
	checkAccount := addCreateFlag(command)
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		amount, err := depositcsv.ParseAmount(arguments[1])
		if err != nil {
			return err
		}
		if err := checkAccount(client, arguments[0]); err != nil {
			return err
		}
		return writeItem(command, client, admin.BillAmount{Account: arguments[0], Amount: amount}, func(admin.Result) string {
			return fmt.Sprintf("%s may spend up to %d on the bill in this period.", arguments[0], amount)
		})
	})
}

func newFreezeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "freeze ACCOUNT",
		GroupID: groupMoney,
		Short:   "Stop an account's opens and spends, and remove it from swarms; its open chains stay redeemable",
		Example: "  chunkpay freeze alice\n  chunkpay freeze alice --undo",
		Args:    cobra.ExactArgs(1),
	}
	undo := command.Flags().Bool("undo", false, "unfreeze the account")
	byID := command.Flags().Bool("by-id", false, "ACCOUNT is an account ID, as the suspects and rings commands print it")
	checkAccount := addCreateFlag(command)
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		// A suspect needs no funds, so the ledger may lack its ID.
		if !*byID {
			if err := checkAccount(client, arguments[0]); err != nil {
				return err
			}
		}
		return writeItem(command, client, admin.Freeze{Account: arguments[0], Frozen: !*undo, ByID: *byID}, func(admin.Result) string {
			if *undo {
				return arguments[0] + " is not frozen."
			}
			return arguments[0] + " is frozen."
		})
	})
}
