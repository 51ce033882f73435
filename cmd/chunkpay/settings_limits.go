package main

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin/depositcsv"
)

// noLimit stands for the limit 0 of the admin API, which an operator could take for a limit that permits nothing.
const noLimit = "none"

func addLimitFlag(command *cobra.Command, name, subject string) *int64 {
	limit := new(int64)
	command.Flags().Func(name, "most `micro-credits` that "+subject+", or \""+noLimit+"\"", func(text string) (err error) {
		if text == noLimit {
			*limit = 0
			return nil
		}
		if *limit, err = depositcsv.ParseAmount(text); err == nil && *limit <= 0 {
			return errors.New("expected at least 1, or \"" + noLimit + "\"")
		}
		return err
	})
	return limit
}

func formatLimit(limit int64) string {
	if limit == 0 {
		return noLimit
	}
	return strconv.FormatInt(limit, 10)
}
