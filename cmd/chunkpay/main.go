// Command chunkpay runs and operates every part of a chunkpay cluster.
package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/novellastream/chunkpay/internal/base/logwriter"
)

// logOutput is the output of the default logger.
var logOutput = logwriter.New(os.Stderr)

func main() {
	log.SetOutput(logOutput)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal starts a clean stop, a second one ends the process.
	context.AfterFunc(ctx, stop)
	root, output := newRootCommand(), &checkedWriter{output: os.Stdout}
	root.SetOut(output)
	if err := cmp.Or(root.ExecuteContext(ctx), output.getError()); err != nil {
		fmt.Fprintln(os.Stderr, "chunkpay:", err)
		os.Exit(1)
	}
}
