package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/payword"
)

// addByIDFlag adds the flag --by-id, which selectAccount reads.
func addByIDFlag(command *cobra.Command) {
	command.Flags().Bool("by-id", false, "ACCOUNT is an account ID, as the events, suspects and rings commands print it")
}

// selectAccount returns the account that the argument ACCOUNT names.
func selectAccount(command *cobra.Command, argument string) adminclient.AccountSelector {
	isID, _ := command.Flags().GetBool("by-id") // A command without the flag takes only names.
	return adminclient.AccountSelector{Text: argument, IsID: isID}
}

// findAccount reads the account that the argument ACCOUNT names. If the ledger lacks it, the result is
// an empty account together with an error, since a mistyped name must not look like an account without credit.
func findAccount(command *cobra.Command, client *adminclient.Client, argument string) (*admin.Account, error) {
	if err := admin.ValidateAccount(argument); err != nil {
		return nil, err
	}
	selector := selectAccount(command, argument)
	account, err := adminclient.ReadAccount[admin.Account](command.Context(), client, selector, "")
	switch {
	case err != nil:
		return nil, err
	case account.Exists:
		return account, nil
	case selector.IsID:
		return account, fmt.Errorf("the ledger has no account with the ID %s", argument)
	case command.Flag("by-id") != nil && new(payword.AccountID).UnmarshalText([]byte(argument)) == nil:
		return account, fmt.Errorf("the ledger has no account named %q; if that is an account ID, pass --by-id", argument)
	}
	return account, fmt.Errorf("the ledger has no account named %q", argument)
}
