package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/novellastream/chunkpay/internal/storage/archive"
)

const (
	// maxPrintedWrites keeps the question in view after a discarded import of a million rows.
	maxPrintedWrites = 100
	confirmationWord = "discard"
)

// parseUntil requires a time zone, because a wrong guess would discard hours of payments.
func parseUntil(text string) (time.Time, error) {
	normalized := strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00"} {
		if until, err := time.Parse(layout, normalized); err == nil && until.Unix() > 0 {
			return until, nil
		}
	}
	return time.Time{}, fmt.Errorf("--until is %q, expected a time with its zone, such as 2027-03-01T14:05:00Z or 2027-03-01T09:05:00-05:00", text)
}

// confirmDiscard prints discarded, and returns an error unless isConfirmed is true or the user agrees at a terminal.
func confirmDiscard(command *cobra.Command, discarded *archive.Discarded, isConfirmed bool) error {
	printDiscarded(command.ErrOrStderr(), discarded)
	if isConfirmed {
		return nil
	}
	if term.IsTerminal(int(os.Stdin.Fd())) {
		command.PrintErrf("Type %q to continue: ", confirmationWord)
		// A signal ends the context, and not the read.
		answers := make(chan string, 1)
		go func() {
			answer, _ := bufio.NewReader(os.Stdin).ReadString('\n') // Without a line, the answer is no.
			answers <- strings.TrimSpace(answer)
		}()
		select {
		case <-command.Context().Done():
		case answer := <-answers:
			if answer == confirmationWord {
				return nil
			}
		}
	} else if command.Flag("json").Value.String() == "true" {
		if err := printResult(command, map[string]any{"discarded": discarded}, nil); err != nil {
			return err
		}
	}
	return errors.New("nothing is restored. To discard these writes, repeat the command with --discard-later-writes")
}

func printDiscarded(output io.Writer, discarded *archive.Discarded) {
	fmt.Fprintf(output, "This restore discards %d acknowledged entries, from %s until %s.\n",
		discarded.EntryCount, discarded.After.Format(time.RFC3339Nano), discarded.End.Format(time.RFC3339Nano))
	omissions := discarded.Omissions
	omissions.AdminWrites = omissions.AdminWrites[:min(len(omissions.AdminWrites), maxPrintedWrites)]
	printOmissions(output, "Their operations are", omissions)
	if count := len(discarded.AdminWrites) - maxPrintedWrites; count > 0 {
		fmt.Fprintf(output, "  %d more admin writes follow, which --json lists.\n", count)
	}
	if discarded.GapCount > 0 {
		fmt.Fprintf(output, "It also discards %d gaps in the archive's entries, whose payments are not counted.\n", discarded.GapCount)
	}
	if discarded.KeptErasureCount > 0 {
		fmt.Fprintf(output, "The erasures of %d accounts are kept.\n", discarded.KeptErasureCount)
	}
}
