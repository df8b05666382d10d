package cli

import (
	"encoding/json"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/lab/load"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// loadRetryTimeout lets clients outlast an overload, as agents do.
const loadRetryTimeout = 5 * time.Minute

func init() { registerCommand(newLoadCommand) }

func newLoadCommand() *cobra.Command {
	var registry testbed.RemoteRegistry
	var config load.Config
	command := &cobra.Command{
		Use:   "load REF",
		Short: "Download an image's manifest or content with many clients at once, and print rates and latencies as JSON",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if config.Reference, err = protocol.ParseReference(arguments[0]); err != nil {
				return err
			}
			config.Client = client.Config{Endpoints: registry.Endpoints, Token: registry.AdminToken, RetryTimeout: loadRetryTimeout}
			authorities, err := os.ReadFile(registry.CAFile)
			if err != nil {
				return err
			}
			if config.Client.Roots, err = transport.ParseAuthorities(authorities); err != nil {
				return err
			}
			result, err := load.Run(command.Context(), config)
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
	command.MarkFlagsMutuallyExclusive("client-mbps", "site-leaders")
	return command
}
