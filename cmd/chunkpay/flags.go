package main

import (
	"errors"
	"math/big"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/novellastream/chunkpay/internal/base/localpath"
)

// decimalValue is the value of an integer flag, which by itself would read 050 as octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	number, isDecimal := new(big.Int).SetString(text, 10)
	if !isDecimal {
		return errors.New("expected a whole number, written without separators")
	}
	return v.Value.Set(number.String())
}

// pathValue is the value of a flag that names a local file or directory.
type pathValue struct{ pflag.Value }

func (v pathValue) Set(text string) error {
	if err := localpath.Check(text); err != nil {
		return err
	}
	return v.Value.Set(text)
}

var integerTypePattern = regexp.MustCompile(`^u?int\d*$`)

// addFlagChecks changes the flags of command and of its subcommands. An integer flag gets a
// decimalValue. A flag whose usage has the placeholder `file` or `directory` gets a pathValue.
func addFlagChecks(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		placeholder, _ := pflag.UnquoteUsage(flag)
		switch {
		case integerTypePattern.MatchString(flag.Value.Type()):
			flag.Value = decimalValue{flag.Value}
		case strings.EqualFold(placeholder, "file") || strings.EqualFold(placeholder, "directory"):
			flag.Value = pathValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		addFlagChecks(subcommand)
	}
}
