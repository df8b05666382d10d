//go:build !robot

package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/base/telemetry"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

func init() {
	registerGroup("registry", "Set up and run registry nodes on separate machines", newRegistryInitCommand, newRegistryServeCommand, newForceQuorumCommand, newStartEmptyCommand,
		newRegistryCheckCommand, newWriteManifestsCommand, newRestartPodsCommand)
}

func newRegistryInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --output-dir DIRECTORY --node NAME=HOST:PORT...",
		Short: "Create a cluster's credentials and one configuration directory per node",
		Example: "  wisp registry init --output-dir cluster --node a=10.0.0.1:7443 --node b=10.0.0.2:7443 --node c=10.0.0.3:7443\n" +
			"  wisp registry init --output-dir cluster --kubernetes wisp --host registry.example.com",
		Args: cobra.NoArgs,
	}
	outputDirectory := command.Flags().String("output-dir", "", "empty or new directory for the generated files")
	nodeTexts := command.Flags().StringArray("node", nil, "NAME=HOST:PORT[,RAFT_HOST:RAFT_PORT] of one node; the default Raft port is PORT+1 (repeatable)")
	zoneTexts := command.Flags().StringArray("zone", nil, "NAME=ZONE of one node; give every node one of at least 3 zones, or none (repeatable)")
	roleTexts := command.Flags().StringArray("role", nil, "NAME=ROLE of one node: core (the default), or edge for a node that only holds sites' connections (repeatable)")
	extraHosts := command.Flags().StringSlice("host", nil, "further DNS name or IP address that clients dial, such as a load balancer (repeatable)")
	keySource := command.Flags().String("keys-from", "", "directory of a cluster whose ID and keys to keep, in order to restore its backup")
	// Announcing keys allows a restore without spare ones. It is off because an outdated directory forks the trust chain; use it with the
	// latest copy only. See journal/node-keys.md.
	announcesKeys := command.Flags().Bool("announce-keys", false, "with --keys-from: announce further signing keys if too few are left; that directory must have the latest key change")
	installationName := command.Flags().String("kubernetes", "", "also write Secrets and Helm values for resources that start with `NAME`; each --node is then only a name (default a, b and c)")
	cobra.CheckErr(command.MarkFlagRequired("output-dir"))
	command.MarkFlagsOneRequired("node", "kubernetes")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *installationName != "" {
			if len(*extraHosts) == 0 && *keySource == "" {
				return errors.New("--kubernetes needs a --host, because the names of pods do not resolve outside their namespace")
			}
			if len(*nodeTexts) == 0 {
				*nodeTexts = []string{"a", "b", "c"}
			}
			*extraHosts = append(*extraHosts, *installationName) // Prometheus verifies all nodes by this name.
		}
		directory := server.ClusterDirectory(*outputDirectory)
		rows := [][]any{{"CA file:", directory.CAPath()}, {"Admin token file:", directory.AdminTokenPath()}}
		var nodes []server.NodeAddress
		for _, text := range *nodeTexts {
			node, err := parseNodeAddress(text, *installationName)
			if err != nil {
				return err
			}
			nodes, rows = append(nodes, node), append(rows, []any{"Node " + node.Name + ":", directory.ConfigPath(node.Name)})
		}
		zonesByNode, err := parseNodeZones(*zoneTexts)
		if err == nil {
			err = server.AssignZones(nodes, zonesByNode)
		}
		if err := errors.Join(err, assignRoles(nodes, *roleTexts)); err != nil {
			return err
		}
		switch source := server.ClusterDirectory(*keySource); {
		case source == "":
			err = directory.Initialize(nodes, *extraHosts)
		case *announcesKeys:
			err = directory.InitializeFromLatest(source, nodes, *extraHosts)
		default:
			err = directory.InitializeFrom(source, nodes, *extraHosts)
		}
		if err != nil {
			return err
		}
		return errors.Join(printResult(command, nil, rows...), writeManifests(command, directory, *installationName))
	}
	return command
}

// assignRoles applies texts of the form NAME=ROLE.
func assignRoles(nodes []server.NodeAddress, texts []string) error {
	isAssigned := map[string]bool{}
	for _, text := range texts {
		name, roleText, _ := strings.Cut(text, "=")
		index := slices.IndexFunc(nodes, func(node server.NodeAddress) bool { return node.Name == name })
		if index < 0 || isAssigned[name] {
			return fmt.Errorf("invalid role assignment %q: expected NAME=ROLE, at most once for each NAME of --node", text)
		}
		var role protocol.NodeRole
		if err := role.UnmarshalText([]byte(roleText)); err != nil {
			return err
		}
		isAssigned[name] = true
		nodes[index].SetRole(role)
	}
	return nil
}

func newRegistryServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve --config FILE --data-dir DIRECTORY",
		Short: "Run one registry node until interrupted",
		Args:  cobra.NoArgs,
	}
	configPath, installLogger := addNodeConfigFlag(command), addLogFlags(command, slog.LevelInfo)
	markerDirectories := command.Flags().StringArray("marker-dir", nil, "directory outside the data disk that records the first start "+
		"(repeatable; default $WISP_MARKER_DIRS, or else both that of --config and ~/.local/state/wisp)")
	debugSocketPath := command.Flags().String("debug-socket", "", "`PATH` of a Unix socket at which to serve Go's profiles and the process's counters")
	command.RunE = func(command *cobra.Command, _ []string) error {
		logger, loggerErr := installLogger()
		dataDirectory, directoryErr := getDataDirectory(command)
		config, configErr := server.LoadConfig(*configPath)
		if err := errors.Join(loggerErr, directoryErr, configErr); err != nil {
			return err
		}
		config.MarkerDirectories = append(*markerDirectories, filepath.SplitList(os.Getenv("WISP_MARKER_DIRS"))...)
		if *debugSocketPath != "" {
			debugServer, err := telemetry.ServeDebugSocket(*debugSocketPath)
			if err != nil {
				return err
			}
			defer debugServer.Close()
		}
		return runNode(command.Context(), config, dataDirectory, logger)
	}
	return command
}

func addNodeConfigFlag(command *cobra.Command) *string {
	configPath := command.Flags().String("config", "", "config.toml in the node's directory from 'wisp registry init'")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return configPath
}

// setNodeAction adds --config to command, and makes it call run with the content of that file.
func setNodeAction(command *cobra.Command, run func(server.Config) error) {
	configPath := addNodeConfigFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		config, err := server.LoadConfig(*configPath)
		if err != nil {
			return err
		}
		return run(config)
	}
}

func newForceQuorumCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "force-quorum --config FILE --accept-data-loss",
		Short: "Make a waiting node, and those that it reaches, continue without the others",
		Args:  cobra.NoArgs,
	}
	configPath := addNodeConfigFlag(command)
	isLossAccepted := command.Flags().Bool("accept-data-loss", false, "confirm that the other nodes are stopped, and that writes which only they hold may be lost")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*isLossAccepted {
			return errors.New("writes that only the absent nodes hold will be lost: make sure that those nodes are stopped, then add --accept-data-loss")
		}
		config, err := server.LoadConfig(*configPath)
		if err != nil {
			return err
		}
		nodeNames, err := server.ForceQuorum(command.Context(), config)
		if err != nil {
			return err
		}
		return printResult(command, nil, []any{"Continuing with nodes:", strings.Join(nodeNames, ", ")})
	}
	return command
}

func newStartEmptyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start-empty --config FILE",
		Short: "Let waiting nodes, whose data directories are all empty, form a new cluster",
		Args:  cobra.NoArgs,
	}
	setNodeAction(command, func(config server.Config) error {
		nodeNames, err := server.StartEmpty(command.Context(), config)
		if err != nil {
			return err
		}
		return printResult(command, nil, []any{"These nodes serve an empty registry: " + strings.Join(nodeNames, ", ")})
	})
	return command
}
