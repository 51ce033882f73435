package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/depositcsv"
)

func init() {
	registerCommand(newBillAmountCommand)
	registerCommand(newFreezeCommand)
}

// addCreateFlag returns a function that refuses an account that the ledger lacks, unless --create is set.
func addCreateFlag(command *cobra.Command) func(client *adminclient.Client, argument string) error {
	shouldCreate := command.Flags().Bool("create", false, "create the account if the ledger lacks it")
	return func(client *adminclient.Client, argument string) error {
		if *shouldCreate {
			return nil
		}
		account, err := findAccount(command, client, argument)
		if err != nil && account != nil {
			return fmt.Errorf("%w; to create the account, pass --create", err)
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
		Example: "  chunkpay freeze alice --reason \"ticket 4711: card reported stolen\"\n  chunkpay freeze alice --undo",
		Args:    cobra.ExactArgs(1),
	}
	undo := command.Flags().Bool("undo", false, "unfreeze the account")
	reason := command.Flags().String("reason", "", "why; the staff see it in freezes, statements and events, and the account's owner does not")
	addByIDFlag(command)
	checkAccount := addCreateFlag(command)
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		account := selectAccount(command, arguments[0])
		if err := checkAccount(client, account.Text); err != nil && !isSuspect(command.Context(), client, account) {
			return err
		}
		freeze := admin.Freeze{Account: account.Text, Frozen: !*undo, ByID: account.IsID, Reason: *reason}
		return writeItem(command, client, freeze, func(admin.Result) string {
			if *undo {
				return arguments[0] + " is not frozen."
			}
			return arguments[0] + " is frozen."
		})
	})
}

// isSuspect reports whether the trackers list the ID of account. A suspect needs no funds, so the ledger may lack it.
func isSuspect(ctx context.Context, client *adminclient.Client, account adminclient.AccountSelector) bool {
	if !account.IsID {
		return false
	}
	list, err := client.ListSuspects(ctx)
	return err == nil && slices.ContainsFunc(list.Suspects, func(suspect admin.Suspect) bool {
		return strings.EqualFold(suspect.Account.String(), account.Text)
	})
}
