package main

import (
	"fmt"
	"io"
	"net/netip"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/gateway"
	"github.com/novellastream/chunkpay/internal/gateway/locality"
)

func init() { registerCommand(newLocateCommand) }

// locatedAddress is one row of the result of `chunkpay locate`.
type locatedAddress struct {
	Address netip.Addr `json:"address"`
	Network string     `json:"network"`
	Region  string     `json:"region"`
	Policy  string     `json:"policy"`
}

func newLocateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "locate ADDRESS...",
		GroupID: groupCluster,
		Short:   "Show the network, region and policy that gateways give an IP address",
		Long: "Read the files of gateway.network_list and gateway.network_databases on this host, as a gateway does, and look\n" +
			"each address up. With --list or --database, read only those files, which checks them before they are installed.",
		Example: "  chunkpay locate 203.0.113.7\n  chunkpay locate --list networks.csv --database GeoLite2-ASN.mmdb 2001:db8::1",
		Args:    cobra.MinimumNArgs(1),
	}
	listPath := command.Flags().String("list", "", "CSV `file` of prefixes and policies")
	databasePaths := command.Flags().StringArray("database", nil, "`file` in the MaxMind DB format; may be repeated")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		files, err := openLocalityFiles(command, *listPath, *databasePaths)
		if err != nil {
			return err
		}
		rows, err := locateAddresses(files.BuildTable(), arguments)
		if err != nil {
			return err
		}
		return printResult(command, rows, func(output io.Writer) { printLocations(output, rows) })
	}
	return command
}

func openLocalityFiles(command *cobra.Command, listPath string, databasePaths []string) (*locality.Files, error) {
	if listPath != "" || len(databasePaths) > 0 {
		return locality.OpenFiles(listPath, databasePaths)
	}
	cluster, err := loadCluster(command)
	if err != nil {
		return nil, err
	}
	return gateway.OpenLocalityFiles(cluster)
}

func locateAddresses(table *locality.Table, arguments []string) (rows []locatedAddress, err error) {
	for _, argument := range arguments {
		address, err := netip.ParseAddr(argument)
		if err != nil {
			return nil, fmt.Errorf("the address is %q, expected one such as 203.0.113.7 or 2001:db8::1", argument)
		}
		location := table.FindLocation(address)
		rows = append(rows, locatedAddress{address, location.Network, location.Region, location.Policy.String()})
	}
	return rows, nil
}

func printLocations(output io.Writer, rows []locatedAddress) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ADDRESS\tNETWORK\tREGION\tPOLICY")
	for _, row := range rows {
		fmt.Fprintf(table, "%v\t%s\t%s\t%s\n", row.Address, row.Network, row.Region, row.Policy)
	}
	table.Flush()
}
