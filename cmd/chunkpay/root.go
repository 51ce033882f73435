package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/novellastream/chunkpay/internal/config"
)

// The groups of `chunkpay --help`.
const (
	groupCluster = "cluster"
	groupMoney   = "money"
	groupVideo   = "video"
	groupLoad    = "load"
)

// commandConstructors holds one entry for each top-level command. The file of
// a command adds its entry by calling registerCommand from init.
var commandConstructors []func() *cobra.Command

func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "chunkpay",
		Short: "Peer-assisted video, paid for with hash chains",
		Long: "Peer-assisted video, paid for with hash chains.\n\n" +
			"Every flag can also be set in the environment: --dir as CHUNKPAY_DIR, and so on.",
		Example:       "  chunkpay demo\n  chunkpay up",
		Version:       readVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			return applyEnvironment(command)
		},
	}
	root.PersistentFlags().String("dir", ".chunkpay", "cluster `directory`")
	root.AddGroup(
		&cobra.Group{ID: groupCluster, Title: "Cluster:"}, &cobra.Group{ID: groupMoney, Title: "Accounts:"},
		&cobra.Group{ID: groupVideo, Title: "Video:"}, &cobra.Group{ID: groupLoad, Title: "Load:"},
	)
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	addFlagChecks(root)
	return root
}

// releaseVersion is also that of the npm package and of the Helm chart.
const releaseVersion = "0.6.0"

// readVersion returns releaseVersion with the commit, if the build recorded one.
func readVersion() string {
	if info, exists := debug.ReadBuildInfo(); exists {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s (commit %.7s)", releaseVersion, setting.Value)
			}
		}
	}
	return releaseVersion
}

// createsCreditAnnotation marks a command that funds invented accounts. An operator's
// shell has CHUNKPAY_DIR set to production, which such a command must not use.
const createsCreditAnnotation = "creates-credit"

// applyEnvironment sets each flag that the command line omits from its variable.
func applyEnvironment(command *cobra.Command) (err error) {
	flags := command.Flags()
	flags.VisitAll(func(flag *pflag.Flag) {
		name := "CHUNKPAY_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value, exists := os.LookupEnv(name); exists && !flag.Changed && err == nil {
			if _, createsCredit := command.Annotations[createsCreditAnnotation]; createsCredit && flag.Name == "dir" {
				command.PrintErrf("%s is ignored, because this command creates credit. Only --dir makes it use a running cluster.\n", name)
				err = os.Unsetenv(name) // for the processes that the command starts
			} else if err = flags.Set(flag.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", name, err)
			}
		}
	})
	return err
}

// getDirectory returns the value of --dir.
func getDirectory(command *cobra.Command) string { return command.Flag("dir").Value.String() }

// loadCluster reads the configuration that --dir names.
func loadCluster(command *cobra.Command) (*config.Cluster, error) {
	return config.Load(getDirectory(command))
}

// addJSONFlag adds the flag --json, which printResult reads.
func addJSONFlag(command *cobra.Command) {
	command.Flags().Bool("json", false, "print JSON")
}

// printResult prints result as JSON under --json, and otherwise calls printText.
func printResult(command *cobra.Command, result any, printText func(output io.Writer)) error {
	if command.Flag("json").Value.String() != "true" {
		printText(command.OutOrStdout())
		return nil
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(result)
}
