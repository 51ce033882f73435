package main

import (
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/novellastream/chunkpay/internal/load/liar"
	"github.com/novellastream/chunkpay/internal/load/network"
	"github.com/novellastream/chunkpay/internal/load/sim"
)

func init() { registerCommand(newSimCommand) }

func newSimCommand() *cobra.Command {
	var options sim.Options
	command := newLoadCommand(sim.NewDefinition(&options),
		"Run a workload with real peers that exchange and verify chunks",
		"  chunkpay sim internet.json --scale 0.001 --report sim.json\n"+
			"  chunkpay sim finale.json --scale 0.0005 --unreachable-pairs 0.2 --connect-delay 700ms")
	flags := command.Flags()
	flags.IPVar(&options.PeerIP, "peer-ip", nil, "IP on which this host accepts peers; swarms then span all workers")
	addPairFlags(flags, &options.Pairs)
	flags.Float64Var(&options.FixedRateFraction, "fixed-rate", 0,
		"with a network, switch the rate controller off and upload at this fraction of each uplink")
	flags.StringVar(&options.LiarStrategy, "liar-strategy", liar.DefaultStrategy, "behavior of false_supply cheaters: "+strings.Join(liar.ListStrategies(), ", "))
	flags.BoolVar(&options.NoSeeding, "no-seeding", false, "uploaders serve only what they have played")
	flags.DurationVar(&options.PlacedTime, "place-premieres", 0, "play time that seeders fetch in advance of each joined title beyond the catalog")
	flags.DurationVar(&options.ReadAhead, "read-ahead", 0, "play time bought ahead from peers (0: the peer's default, as for the flags below)")
	flags.DurationVar(&options.Policy.UrgentWindow, "urgent-window", 0, "play time ahead that comes from the origin")
	flags.IntVar(&options.Policy.MinSources, "min-sources", 0, "uploaders that a viewer keeps")
	flags.IntVar(&options.Policy.MaxSources, "max-sources", 0, "uploaders that a viewer may have while its buffer is low")
	flags.IntVar(&options.Policy.PipelineDepth, "pipeline-depth", 0, "requests outstanding at one uploader")
	flags.DurationVar(&options.Policy.IdleTimeout, "idle-timeout", 0, "time after which an uploader that delivers nothing is dropped")
	flags.DurationVar(&options.Policy.MaxQueueDelay, "max-queue-delay", 0, "longest wait of a request before the answer is busy")
	return command
}

func addPairFlags(flags *pflag.FlagSet, pairs *network.Pairs) {
	flags.Float64Var(&pairs.UnreachableFraction, "unreachable-pairs", 0, "fraction of pairs that cannot connect, as behind NAT")
	flags.DurationVar(&pairs.ConnectDelay, "connect-delay", 0, "time to set up a peer connection after signalling")
}
