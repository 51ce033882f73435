package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
)

func init() { registerCommand(newChargebackCommand) }

func newChargebackCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "chargeback ACCOUNT REFERENCE",
		GroupID: groupMoney,
		Short:   "Reverse a disputable deposit; what the balance does not cover becomes debt",
		Long: "Reverse a disputable deposit. What the balance does not cover becomes debt.\n\n" +
			"The ledger takes the part that its history proves, and reports any part in doubt as shortfall. If your records\n" +
			"show that more is owed, state the total with --amount. That never lowers a chargeback, and is safe to repeat.",
		Example: "  chunkpay chargeback alice card-7733\n  chunkpay chargeback alice card-7733 --amount 9990000",
		Args:    cobra.ExactArgs(2),
	}
	total := command.Flags().Int64("amount", 0, "raise the `total` that the chargeback takes, in micro-credits, up to the deposit's amount")
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		chargeback := admin.Chargeback{Account: arguments[0], Reference: arguments[1]}
		if command.Flags().Changed("amount") {
			chargeback.Amount = total
		}
		return writeItem(command, client, chargeback, func(result admin.Result) string { return describeChargeback(chargeback, result) })
	})
}

func describeChargeback(chargeback admin.Chargeback, result admin.Result) string {
	text := fmt.Sprintf("Charged back %d from %s.", result.Amount, chargeback.Account)
	if result.Duplicate {
		text = fmt.Sprintf("Reference %s was charged back before; nothing changed. It has taken %d.", chargeback.Reference, result.Amount)
	} else if chargeback.Amount != nil {
		text = fmt.Sprintf("Charged back %d in total from %s.", result.Amount, chargeback.Account)
	}
	if result.Pending > 0 {
		text += fmt.Sprintf("\nUp to %d more is in escrow, and is taken when its chains settle.", result.Pending)
	}
	switch {
	case result.Shortfall > 0:
		text += fmt.Sprintf("\nShortfall: %d is not taken, because the account's history does not show whether it was used. "+
			"If your records do, state the total with --amount.", result.Shortfall)
	case chargeback.Amount == nil:
		if result.Amount == 0 && result.Pending == 0 {
			text += "\nThe deposit credited nothing, or corrections have taken it, or a later top-up has paid for it."
		}
	case result.Amount > *chargeback.Amount:
		text += fmt.Sprintf("\nThat is %d more than --amount, which never lowers a chargeback. Use adjust to return credit.",
			result.Amount-*chargeback.Amount)
	case result.Amount < *chargeback.Amount:
		text += " Repeat the command then, to take whatever the total still lacks."
	}
	return text
}
