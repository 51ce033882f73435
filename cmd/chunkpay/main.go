// Command chunkpay runs and operates every part of a chunkpay cluster.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

func main() {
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
