package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/base/telemetry"
	"github.com/wisp-registry/wisp/internal/base/treediff"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/monitor"
	"github.com/wisp-registry/wisp/internal/lab/scenario"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const defaultGatewayPort, defaultMonitorPort = 7460, 7462

func init() { registerCommand(newFleetCommand) }

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{Use: "fleet", Short: "Run shaped sites on many machines against a running registry"}
	command.AddCommand(newGatewayCommand(), newMonitorCommand(), newControllerCommand(), newShardCommand(), newFleetReportCommand(), newTreeDigestCommand())
	return command
}

func markFlagsRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// addRemoteRegistryFlags sets registry before command runs.
func addRemoteRegistryFlags(command *cobra.Command, registry *testbed.RemoteRegistry) {
	command.Flags().StringSliceVar(&registry.Endpoints, "registry", nil, "comma-separated https://IPV4:PORT registry endpoints")
	command.Flags().StringVar(&registry.CAFile, "ca-file", "", "PEM file of the registry's certificate authority")
	tokenFile := command.Flags().String("token-file", "", "file that holds an admin token")
	markFlagsRequired(command, "registry", "ca-file", "token-file")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if err := command.ValidateRequiredFlags(); err != nil {
			return err
		}
		token, err := os.ReadFile(*tokenFile)
		registry.AdminToken = strings.TrimSpace(string(token))
		return err
	}
}

// configureFleetCommand adds the flags that the controller and the shards share. The command parses the
// fleet file that its first argument names and calls run with a new directory.
func configureFleetCommand(command *cobra.Command, run func(*scenario.Fleet, scenario.FleetOptions) error) *cobra.Command {
	var options scenario.FleetOptions
	var state runOptions
	addRemoteRegistryFlags(command, &options.Registry)
	state.addStateFlags(command)
	command.Flags().StringSliceVar(&options.Registry.EdgeEndpoints, "edges", nil, "comma-separated https://IPV4:PORT endpoints of edges; sites then dial only these")
	command.Flags().StringVar(&options.ControllerAddress, "controller", "", "HOST:PORT at which the controller listens")
	command.Flags().IntVar(&options.ShardCount, "shards", 1, "number of shards")
	markFlagsRequired(command, "controller")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		content, err := os.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		fleet, err := scenario.ParseFleet(content)
		if err != nil {
			return fmt.Errorf("fleet file %s: %w", arguments[0], err)
		}
		if err := state.createRunState(command); err != nil {
			return err
		}
		options.Options = state.Options
		err = run(fleet, options)
		return errors.Join(err, removeRunState(state, err == nil))
	}
	return command
}

func newGatewayCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "gateway IP:PORT",
		Short: "Connect the uplinks of shards to the registry node on this machine",
		Long:  "Accepts packet tunnels without authentication, so use it only on a private test network. Requires root.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			listener, err := net.Listen("tcp4", arguments[0])
			if err != nil {
				return err
			}
			return link.ServeGateway(command.Context(), listener)
		},
	}
}

func newMonitorCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "monitor IP:PORT DEBUG_SOCKET",
		Short: "Give the controller the counters and profiles of the registry node on this machine",
		Long:  "Reads the socket of \"wisp registry serve --debug-socket\". Accepts requests without authentication, so use it only on a private test network.",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			listener, err := net.Listen("tcp4", arguments[0])
			if err != nil {
				return err
			}
			return monitor.Serve(command.Context(), listener, arguments[1])
		},
	}
}

func newControllerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "controller FLEET_FILE OCI_LAYOUT",
		Short: "Push and release the images, and merge the results of the shards (requires root and containerd)",
		Args:  cobra.ExactArgs(2),
	}
	var controllerOptions scenario.ControllerOptions
	command.Flags().StringVar(&controllerOptions.ReportPath, "report", "", "JSON file that is replaced with the results after every step")
	command.Flags().StringVar(&controllerOptions.ProfileDirectory, "profile-dir", "", "directory for the CPU profiles, heap profiles and counters of each step and node; needs a monitor beside each node")
	markFlagsRequired(command, "report")
	command.Flags().Uint16Var(&controllerOptions.MonitorPort, "monitor-port", defaultMonitorPort, "port of the monitor on each registry machine")
	command.Flags().StringVar(&controllerOptions.BeforeStepCommand, "before-step", "", "shell command that runs just before step $WISP_LAB_STEP pushes or moves the tags")
	command.Flags().StringVar(&controllerOptions.KillCommand, "kill-node", "", "shell command that kills one registry node, or the node, edge or zone in $WISP_LAB_TARGET")
	command.Flags().StringVar(&controllerOptions.RestartCommand, "restart-node", "", "shell command that restarts those nodes in the background")
	return configureFleetCommand(command, func(fleet *scenario.Fleet, options scenario.FleetOptions) error {
		options.Layout = command.Flags().Arg(1)
		listener, err := net.Listen("tcp", options.ControllerAddress)
		if err != nil {
			return err
		}
		report, err := scenario.RunController(command.Context(), fleet, options, listener, controllerOptions)
		return errors.Join(err, report.WriteTable(command.OutOrStdout()))
	})
}

func newShardCommand() *cobra.Command {
	command := &cobra.Command{Use: "shard FLEET_FILE", Short: "Run this machine's share of the sites (requires root)", Args: cobra.ExactArgs(1)}
	index := command.Flags().Int("index", 0, "index of this shard, from 0")
	gatewayPort := command.Flags().Uint16("gateway-port", defaultGatewayPort, "port of the gateway on each registry machine")
	seedDirectory := command.Flags().String("seed-dir", "", "existing directory for the initial images of real agents, which are left there (default: the run's directory)")
	debugSocketPath := command.Flags().String("debug-socket", "", "`PATH` of a Unix socket at which to serve this shard's profiles")
	var excludedRange netip.Prefix
	command.Flags().TextVar(&excludedRange, "exclude-range", netip.Prefix{}, "`CIDR` range of the test network, if it is within 10.0.0.0/8; no site gets its addresses")
	return configureFleetCommand(command, func(fleet *scenario.Fleet, options scenario.FleetOptions) error {
		options.Registry.GatewayPort, options.ExcludedRange, options.SeedDirectory = *gatewayPort, excludedRange, *seedDirectory
		if *debugSocketPath != "" {
			debugServer, err := telemetry.ServeDebugSocket(*debugSocketPath)
			if err != nil {
				return err
			}
			defer debugServer.Close()
		}
		return scenario.RunShard(command.Context(), fleet, options, *index)
	})
}

func newFleetReportCommand() *cobra.Command {
	command := &cobra.Command{Use: "report REPORT_FILE...", Short: "Print the steps of controller reports as one table or plot", Args: cobra.MinimumNArgs(1)}
	isPlot := command.Flags().Bool("svg", false, "print an SVG plot of robots ready over time")
	command.RunE = func(command *cobra.Command, paths []string) error {
		var merged scenario.FleetReport
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			var report scenario.FleetReport
			if err := json.Unmarshal(content, &report); err != nil {
				return fmt.Errorf("decode report %s: %w", path, err)
			}
			merged.Steps = append(merged.Steps, report.Steps...)
		}
		if !*isPlot {
			return merged.WriteTable(command.OutOrStdout())
		}
		_, err := fmt.Fprint(command.OutOrStdout(), merged.FormatPlot())
		return err
	}
	return command
}

func newTreeDigestCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "tree-digest DIRECTORY",
		Short: "Print a digest of a tree's content and metadata, to compare root filesystems across machines",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			tree, err := treediff.ReadTree(arguments[0])
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), scenario.ComputeTreeDigest(tree))
			}
			return err
		},
	}
}
