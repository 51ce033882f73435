package main

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/httpserver"
	"github.com/novellastream/chunkpay/internal/statuspage"
)

// serveStatusPage serves the status page at address until Ctrl-C.
func serveStatusPage(command *cobra.Command, client *adminclient.Client, address string) error {
	settings, err := loadCluster(command)
	if err != nil {
		return err
	}
	page, err := statuspage.New(settings, client)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "The status page is at http://%s/\n", listener.Addr())
	return httpserver.Serve(command.Context(), listener, page)
}
