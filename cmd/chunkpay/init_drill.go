package main

import (
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
)

// initializeDrill creates a cluster without disks, into which an archive of the cluster in
// productionDirectory can be restored. It has its own certificate authority, admin key and
// login key, so neither cluster accepts the other's nodes or tokens.
func initializeDrill(command *cobra.Command, productionDirectory, originAddress string) error {
	production, err := config.Load(productionDirectory)
	if err != nil {
		return fmt.Errorf("--drill-of: %w", err)
	}
	if _, err := production.LoadLedgerKeys(); err != nil {
		return fmt.Errorf("--drill-of: %w", err)
	}
	drill, loopback := config.NewCluster(), []string{"127.0.0.1"}
	drill.ShardCount, drill.ReplicaCount, drill.Payments = production.ShardCount, 1, production.Payments
	drill.IsDrill = true
	drill.Origin.Address = originAddress
	// A runtime record is named by the cluster's ID and the broker's, which production shares.
	drill.Broker.RuntimeDirectory = "none"
	drill.Gateways = assignPorts(loopback, firstGatewayPort, "")
	// The restored settings list production's brokers. An entry with the same ID overrides each address.
	drill.Brokers = assignPorts(slices.Repeat(loopback, len(production.Brokers)), firstBrokerPort, "")
	for index, node := range production.Brokers {
		drill.Brokers[index].ID = node.ID
	}
	if err := authority.CreateCluster(drill, getDirectory(command)); err != nil {
		return err
	}
	if err := copyLedgerSecrets(production, drill); err != nil {
		return err
	}
	drill.ID = production.ID
	if err := drill.Save(); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Created a drill cluster on loopback. Copy the archive to %s, and run `chunkpay restore --dir %s`.\n",
		drill.ResolvePath("archive"), drill.Directory)
	return nil
}

// copyLedgerSecrets copies the keys that the ledger's data depends on.
func copyLedgerSecrets(source, destination *config.Cluster) error {
	files := os.DirFS(string(source.KeyFiles()))
	names, _ := fs.Glob(files, "ledger-*") // The pattern is valid.
	for _, name := range append(names, "account.key") {
		content, err := fs.ReadFile(files, name)
		if err == nil {
			err = durable.WriteSecret(destination.KeyFiles().ResolvePath(name), content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
