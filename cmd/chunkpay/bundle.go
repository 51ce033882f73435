package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/bundle"
)

func init() {
	registerCommand(newBundleCommand)
	registerCommand(newJoinCommand)
}

func newBundleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "bundle NAME",
		GroupID: groupCluster,
		Short:   "Pack the files that one role needs, for `chunkpay join` on its host",
		Long: "Pack the configuration and the keys of one role, and no others, for `chunkpay join` on its host.\n" +
			"NAME is broker-ID, gateway (any host of the pool), gateway-ID, origin, stun or backup. The output is secret.",
		Example: "  chunkpay bundle broker-1 | ssh root@db1 chunkpay join --service\n  chunkpay bundle gateway --output gateway.bundle",
		Args:    cobra.ExactArgs(1),
	}
	outputPath := command.Flags().String("output", "", "write to this `file`, with mode 0600 (default: standard output)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		node, nameErr := bundle.ParseName(arguments[0])
		cluster, err := loadCluster(command)
		if err := errors.Join(nameErr, err); err != nil {
			return err
		}
		if *outputPath != "" {
			var data bytes.Buffer
			if err := bundle.Write(&data, cluster, node); err != nil {
				return err
			}
			return durable.WriteSecret(*outputPath, data.Bytes())
		}
		if term.IsTerminal(int(os.Stdout.Fd())) {
			return errors.New("a bundle is binary and secret; pipe it to `chunkpay join`, or pass --output")
		}
		return bundle.Write(command.OutOrStdout(), cluster, node)
	}
	return command
}

func newJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "join [FILE]",
		GroupID: groupCluster,
		Short:   "Install a bundle on this host",
		Long: "Install the output of `chunkpay bundle`, from FILE or standard input, in the cluster directory.\n" +
			"Repeat it to update the configuration and keys. It never replaces a broker's data.",
		Example: "  chunkpay join --service gateway.bundle\n  chunkpay join --dir /cluster gateway.bundle && chunkpay gateway --dir /cluster",
		Args:    cobra.MaximumNArgs(1),
	}
	asService := command.Flags().Bool("service", false, "create the role's user, its directory in /var/lib and its systemd service, and start that; --dir is ignored")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		input := command.InOrStdin()
		if len(arguments) == 1 {
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			input = file
		}
		reader, err := bundle.NewReader(input)
		if err != nil {
			return err
		}
		if !*asService {
			if err = reader.Install(getDirectory(command)); err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Installed the files of the %s in %s.\n", reader.Node.Role, getDirectory(command))
			}
		} else if err = reader.InstallService(); err == nil {
			service := bundle.DescribeService(reader.Node)
			fmt.Fprintf(command.OutOrStdout(), "The service %s is started, with its files in %s.\n", service.Name, service.Directory)
		}
		return err
	}
	return command
}

// addSharedDirectoryFlag adds the flag that loadPublicCluster reads.
func addSharedDirectoryFlag(command *cobra.Command) {
	command.Flags().Bool("shared-directory", false, "start although the ledger's or the operator's keys are readable; for benchmarks, never for production")
}

// loadPublicCluster is loadCluster for a role that the internet reaches.
func loadPublicCluster(command *cobra.Command, role config.Role) (*config.Cluster, error) {
	cluster, err := loadCluster(command)
	if err == nil && command.Flag("shared-directory").Value.String() != "true" {
		err = bundle.CheckPublicRole(cluster, role)
	}
	return cluster, err
}
