package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/depositcsv"
	"github.com/novellastream/chunkpay/payword"
)

func init() {
	registerCommand(newAdjustCommand)
	registerCommand(newLowerAllowanceCommand)
	registerCommand(newGrantQualityCommand)
	registerCommand(newEraseCommand)
}

// requireFlags makes each of names required. It panics if command lacks one.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

func addReferenceFlags(command *cobra.Command, reference, reason *string) {
	command.Flags().StringVar(reference, "reference", "", "unique billing reference; a repeat with it changes nothing")
	command.Flags().StringVar(reason, "reason", "", "`text` for the account's statement")
	requireFlags(command, "reference")
}

// describeReclaim continues the description of a write with what it has not taken.
func describeReclaim(text string, result admin.Result) string {
	if result.Duplicate {
		text = "The reference was used before, and this call changed nothing. " + text
	}
	if result.Pending > 0 {
		text += fmt.Sprintf("\n%d more is in escrow, and is taken as far as it is refunded. Repeat the command to see the outcome.", result.Pending)
	}
	if result.Shortfall > 0 {
		text += fmt.Sprintf("\nShortfall: %d is not taken, because the deposits are spent and earnings are never reversed.", result.Shortfall)
	}
	return text
}

func newAdjustCommand() *cobra.Command {
	var adjustment admin.Adjustment
	command := &cobra.Command{
		Use:     "adjust ACCOUNT --class CLASS --amount AMOUNT --reference REFERENCE --reason TEXT",
		GroupID: groupMoney,
		Short:   "Correct an account's deposits, once for each reference",
		Long: "Correct an account's deposits, once for each reference. A negative amount takes only what remains\n" +
			"of deposits, including later refunds from escrow. It never takes earnings, and reports any shortfall.",
		Example: "  chunkpay adjust alice --class cash --amount -4995000000 --reference fix-88 --reason 'three zeros too many'",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().TextVar(&adjustment.Class, "class", payword.Cash, "credit `class`: cash, allowance or promo")
	command.Flags().Lookup("class").DefValue = ""
	// An integer flag would read 010 as octal.
	command.Flags().Func("amount", "change in `micro-credits`, positive or negative", func(text string) (err error) {
		if adjustment.Amount, err = strconv.ParseInt(text, 10, 64); err != nil {
			return errors.New("expected a whole number, written without separators")
		}
		return nil
	})
	addReferenceFlags(command, &adjustment.Reference, &adjustment.Reason)
	requireFlags(command, "class", "amount", "reason")
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		adjustment.Account = arguments[0]
		return writeItem(command, client, adjustment, func(result admin.Result) string {
			return describeReclaim(fmt.Sprintf("Adjusted the %v of %s by %+d.", adjustment.Class, adjustment.Account, result.Amount), result)
		})
	})
}

func newLowerAllowanceCommand() *cobra.Command {
	var lowering admin.AllowanceLowering
	command := &cobra.Command{
		Use:     "lower-allowance ACCOUNT LEVEL --reference REFERENCE",
		GroupID: groupMoney,
		Short:   "Lower an account's allowance to a level, as after a cancellation",
		Example: "  chunkpay lower-allowance alice 0 --reference cancellation-310",
		Args:    cobra.ExactArgs(2),
	}
	addReferenceFlags(command, &lowering.Reference, &lowering.Reason)
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) (err error) {
		lowering.Account = arguments[0]
		if lowering.Level, err = depositcsv.ParseAmount(arguments[1]); err != nil {
			return err
		}
		return writeItem(command, client, lowering, func(result admin.Result) string {
			return describeReclaim(fmt.Sprintf("Lowered the allowance of %s by %d.", lowering.Account, result.Amount), result)
		})
	})
}

func newGrantQualityCommand() *cobra.Command {
	var grant admin.QualityGrant
	command := &cobra.Command{
		Use:     "grant-quality ACCOUNT DURATION --reference REFERENCE",
		GroupID: groupMoney,
		Short:   "Extend an account's premium quality at no cost",
		Example: "  chunkpay grant-quality alice 720h --reference ticket-5120 --reason 'outage on 3 March'",
		Args:    cobra.ExactArgs(2),
	}
	addReferenceFlags(command, &grant.Reference, &grant.Reason)
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		duration, err := time.ParseDuration(arguments[1])
		if err != nil {
			return fmt.Errorf("duration %q is not a number with the unit s, m or h, such as 720h", arguments[1])
		}
		grant.Account, grant.Seconds = arguments[0], int64(math.Ceil(duration.Seconds()))
		return writeItem(command, client, grant, func(result admin.Result) string {
			return describeReclaim(fmt.Sprintf("Granted %v of premium quality to %s.", time.Duration(grant.Seconds)*time.Second, grant.Account), result)
		})
	})
}

func newEraseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "erase ACCOUNT...",
		GroupID: groupMoney,
		Short:   "Remove an account's name, references and reasons from all files",
		Long: "Remove an account's name, and the text of its references and reasons, from the brokers' files, and\n" +
			"wait until every broker has done so. The archive follows with the next backup. The account's opaque\n" +
			"ID, balance and debt stay. Export the open period's bill credits first, if they need the name.\n\n" +
			"Every call makes each broker write a snapshot of all its shards, so name many accounts in one call.",
		Example: "  chunkpay erase alice@example.com",
		Args:    cobra.MinimumNArgs(1),
	}
	timeout := command.Flags().Duration("timeout", 5*time.Minute, "longest wait for the brokers")
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		erasures := make([]admin.Erasure, len(arguments))
		for index, account := range arguments {
			erasures[index].Account = account
		}
		results, err := adminclient.SendWrites(command.Context(), client, erasures)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		if pendingIDs, err := client.WaitUntilErased(ctx); err != nil {
			return fmt.Errorf("the erasure is recorded, but the files of brokers %s may not reflect it yet; each finishes unaided once it runs: %w",
				strings.Trim(fmt.Sprint(pendingIDs), "[]"), err)
		}
		var refusals []error
		for index, result := range results {
			if err := result.Err(); err != nil {
				refusals = append(refusals, fmt.Errorf("account %q: %w", arguments[index], err))
			}
		}
		return errors.Join(append(refusals, printResult(command, results, func(output io.Writer) {
			fmt.Fprintf(output, "%d of %d accounts are erased on every broker. The archive follows with the next backup.\n", len(results)-len(refusals), len(results))
		}))...)
	})
}
