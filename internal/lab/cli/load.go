package cli

import (
	"context"
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/load"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// loadRetryTimeout lets clients outlast an overload, as agents do.
const loadRetryTimeout = 5 * time.Minute

func init() { registerCommand(newLoadCommand) }

func newLoadCommand() *cobra.Command {
	var registry testbed.RemoteRegistry
	var config load.Config
	var skippedSubnetCount uint16
	command := &cobra.Command{
		Use:   "load REF",
		Short: "Download an image's manifest or content with many clients at once, and print rates and latencies as JSON",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if config.Reference, err = protocol.ParseReference(arguments[0]); err != nil {
				return err
			}
			if config.Client, err = registry.LoadClientConfig(); err != nil {
				return err
			}
			config.Client.RetryTimeout = loadRetryTimeout

			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			if registry.GatewayPort != 0 {
				config.HasSiteLeaders, config.Network = true, link.NewNetwork(uint64(skippedSubnetCount))
				defer config.Network.Close()
				config.Network.SkipSubnets(int(skippedSubnetCount))
				if err := registry.ConnectGateways(ctx, config.Network); err != nil {
					return err
				}
			}
			result, err := load.Run(ctx, config)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		},
	}
	addRemoteRegistryFlags(command, &registry)
	command.Flags().IntVar(&config.ClientCount, "clients", 100, "number of clients, each with its own connection")
	command.Flags().Int64Var(&config.ContentBytes, "content-bytes", 0, "bytes of bundles that each client downloads (default: the whole manifest instead)")
	command.Flags().Float64Var(&config.ClientMbps, "client-mbps", 0, "rate of each client (default: unlimited)")
	command.Flags().BoolVar(&config.HasSiteLeaders, "site-leaders", false, "enroll each client in a new, permanent site and download as its leader (needs an admin token)")
	command.Flags().Uint16Var(&registry.GatewayPort, "gateway-port", 0, "run site leaders behind emulated 5 Mbit/s uplinks, which lead to \"fleet gateway\" on this port of each node (requires root)")
	command.Flags().Uint16Var(&skippedSubnetCount, "skip-subnets", 0, "number of site subnets to leave to other processes that use the same gateways")
	command.Flags().IntVar(&config.SmallUpdatePercent, "small-update-percent", 0, "share of the site leaders that download 200 KB at a time, with pauses of 4 to 6 s")
	command.Flags().DurationVar(&config.Warmup, "warmup", 0, "time before the measurement")
	command.Flags().DurationVar(&config.Duration, "duration", 0, "length of the measurement (default: until all clients have finished)")
	command.MarkFlagsRequiredTogether("warmup", "duration")
	command.MarkFlagsMutuallyExclusive("client-mbps", "site-leaders")
	command.MarkFlagsMutuallyExclusive("client-mbps", "gateway-port")
	return command
}
