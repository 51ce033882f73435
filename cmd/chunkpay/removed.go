package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

// newRemovedCommand returns a hidden command that fails with replacement, whatever its arguments are.
func newRemovedCommand(name, replacement string) *cobra.Command {
	return &cobra.Command{
		Use: name, Hidden: true, DisableFlagParsing: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return fmt.Errorf("`%s` has been removed. %s", command.CommandPath(), replacement)
		},
	}
}

// addRemovedFlag adds a hidden flag without a value, whose use fails with replacement.
func addRemovedFlag(command *cobra.Command, name, replacement string) {
	command.Flags().BoolFunc(name, "", func(string) error { return fmt.Errorf("it has been removed. %s", replacement) })
	command.Flag(name).Hidden = true
}
