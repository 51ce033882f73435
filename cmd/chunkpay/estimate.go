package main

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/load/estimate"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

func init() { registerCommand(newEstimateCommand) }

func newEstimateCommand() *cobra.Command {
	var options estimate.Options
	var prices estimate.Prices
	var scale, creditValue float64
	command := &cobra.Command{
		Use:   "estimate WORKLOAD.json --cdn-price PRICE",
		Short: "Model an audience's offload, credit paid out and saving",
		Long: "Model an audience's offload, credit paid out and saving for one hour, and how they change with the\n" +
			"share of viewers who upload. It needs no cluster. To measure the offload, use the sim command.",
		Example: "  chunkpay estimate internet.json --scale 0.001 --cdn-price 0.01 --credit-value 0.01",
		GroupID: groupLoad,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := workload.Load(arguments[0])
			if err != nil {
				return err
			}
			if source, err = source.Scale(scale); err != nil {
				return err
			}
			if source.Network != nil && command.Flags().Changed("unreachable-pairs") {
				return errors.New("the workload's network decides which pairs connect: omit --unreachable-pairs")
			}
			if command.Flags().Changed("credit-value") {
				prices.CreditValue = &creditValue
			}
			result, err := estimate.Compute(source, options, prices)
			if err != nil {
				return err
			}
			return printResult(command, result, func(output io.Writer) { result.WriteTable(output) })
		},
	}
	flags := command.Flags()
	flags.Float64Var(&prices.CDNPerGB, "cdn-price", 0, "the CDN's price for 1 GB (required)")
	flags.Float64Var(&creditValue, "credit-value", 0, "what one earned credit costs you, in the CDN's currency; gives the net saving")
	flags.Int64Var(&prices.TokenEarning, "token-earning", 90, "micro-credits that an uploader earns for 256 KiB: the price less the fee")
	flags.Float64Var(&scale, "scale", 1, "factor on the viewer count and on the title count")
	flags.Float64Var(&options.UnreachableFraction, "unreachable-pairs", 0.2, "fraction of pairs that cannot connect, in a workload without a network")
	flags.BoolVar(&options.NoSeeding, "no-seeding", false, "uploaders serve only what they have played")
	cobra.CheckErr(command.MarkFlagRequired("cdn-price"))
	addJSONFlag(command)
	return command
}
