package main

import (
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/savings"
)

func init() { registerCommand(newSavingsCommand) }

func newSavingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "savings",
		GroupID: groupMoney,
		Short:   "Report peer and origin bytes, credit paid out and money saved, by day or title",
		Long: "Report the bytes that peers and the origin delivered, the credit paid to uploaders, and the CDN cost saved.\n" +
			"Titles and sizes come from viewers' reports, but a day never has more peer bytes than the ledger's paid chunks can hold.\n" +
			"Bytes that TURN has relayed save nothing. A second table compares the playback of viewers with and without peers.",
		Example: "  chunkpay savings --cdn-price 0.02\n  chunkpay savings --from 2027-03-01 --to 2027-03-31 --by day,title --csv > march.csv\n" +
			"  chunkpay savings --compare platform",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	values := map[string]*string{
		"from":         flags.String("from", "", fmt.Sprintf("first UTC `date` (default: %d days before --to)", savings.DefaultDayCount-1)),
		"to":           flags.String("to", "", "last UTC `date` (default: today)"),
		"by":           flags.String("by", string(savings.ByDay), "`rows`: day, title or day,title"),
		"compare":      flags.String("compare", string(savings.CompareGroups), "`rows` of the comparison of the rollout groups: group, day, platform or network"),
		"cdn_price":    flags.String("cdn-price", savings.DefaultCDNPrice, "the CDN's `price` of one GB"),
		"credit_value": flags.String("credit-value", "0", "what one credit costs you, in the same currency, as a `price`; it is subtracted in the net saving"),
	}
	writesCSV := flags.Bool("csv", false, "print CSV; with --compare, that of the comparison")
	configureAdminCommand(command, func(client *adminclient.Client, _ []string) error {
		parameters := url.Values{}
		for name, value := range values {
			parameters.Set(name, *value)
		}
		if _, err := savings.ParseQuery(parameters, time.Now()); err != nil {
			return errors.New("--" + strings.NewReplacer("cdn_price", "cdn-price", "credit_value", "credit-value", "\n", "\n--").Replace(err.Error()))
		}
		report, err := client.GetSavings(command.Context(), parameters)
		if err != nil {
			return err
		}
		for _, gap := range report.Gaps {
			command.PrintErrf("Titles and origin bytes are incomplete: %v.\n", gap)
		}
		if *writesCSV && flags.Changed("compare") {
			return report.WriteGroupsCSV(command.OutOrStdout())
		}
		if *writesCSV {
			return report.WriteCSV(command.OutOrStdout())
		}
		return printResult(command, report, func(output io.Writer) { printSavings(output, report) })
	})
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return command
}

func printSavings(output io.Writer, report *savings.Report) {
	fmt.Fprintf(output, "Savings from %s to %s, at %g for each GB and %g for each credit.\n\n", report.From, report.To, report.CDNPrice, report.CreditValue)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "%s\tPEER GB\tOF THAT TURN\tORIGIN GB\tPEER SHARE\tCREDITS PAID\tSAVED\tNET SAVED\t\n", strings.ToUpper(strings.ReplaceAll(string(report.By), ",", " AND ")))
	printRow := func(label string, row savings.Row) {
		share := "-"
		// Without reports, the origin's bytes are unknown.
		if row.ReportedPeerBytes > 0 || row.OriginBytes > 0 {
			share = fmt.Sprintf("%.1f%%", 100*float64(row.PeerBytes)/max(float64(row.PeerBytes)+float64(row.OriginBytes), 1))
		}
		fmt.Fprintf(table, "%s\t%.3f\t%.3f\t%.3f\t%s\t%.6f\t%.2f\t%.2f\t\n",
			label, float64(row.PeerBytes)/1e9, float64(row.TURNBytes)/1e9, float64(row.OriginBytes)/1e9,
			share, float64(row.CreditPaid)/1e6, row.Saved, row.NetSaved)
	}
	for _, row := range report.Rows {
		label := row.Date
		if report.By != savings.ByDay && row.Title == "" {
			label += " (unattributed)"
		} else if report.By != savings.ByDay {
			// Viewers choose this text.
			label += fmt.Sprintf(" %q", row.Title)
		}
		printRow(label, row)
	}
	printRow("total", report.Total)
	table.Flush()
	printGroups(output, report)
}
