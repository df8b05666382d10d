//go:build !robot

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

func init() {
	registerGroup("cluster", "Run a local registry cluster, or inspect any cluster and change its nodes",
		newClusterUpCommand, newClusterStatusCommand, newAddNodeCommand, newDrainNodeCommand, newRemoveNodeCommand, newReplaceNodeCommand, newSetZonesCommand)
}

func newClusterUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "up --data-dir DIRECTORY",
		Short: "Run a registry cluster on loopback, one process per node, until interrupted",
		Args:  cobra.NoArgs,
	}
	nodeCount := command.Flags().Int("nodes", localcluster.DefaultNodeCount, "number of core nodes of a new cluster")
	edgeCount := command.Flags().Int("edges", 0, "number of edges of a new cluster, in addition to its core nodes")
	zoneCount := command.Flags().Int("zones", 0, "number of zones to which the nodes of a new cluster are assigned in turn, at least 3 (default none)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options := localcluster.Options{ZoneCount: *zoneCount, EdgeCount: *edgeCount}
		if command.Flags().Changed("nodes") {
			options.NodeCount = *nodeCount
		}
		if err := cmp.Or(server.ValidateNodeCount(*nodeCount), server.ValidateEdgeCount(*edgeCount)); err != nil {
			return err
		}
		return runLocalCluster(command, options)
	}
	return command
}

func runLocalCluster(command *cobra.Command, options localcluster.Options) error {
	directory, directoryErr := getDataDirectory(command)
	executable, executableErr := os.Executable()
	if err := errors.Join(directoryErr, executableErr); err != nil {
		return err
	}
	options.Executable, options.Directory = executable, directory
	cluster, err := localcluster.Start(command.Context(), options)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	slog.Info("cluster is ready; set these variables in another shell to use it", "node_count", len(cluster.Nodes))
	fmt.Fprintf(command.OutOrStdout(), "export WISP_REGISTRY=%s\nexport WISP_CA_FILE=%s\nexport WISP_TOKEN=\"$(cat %s)\"\n",
		quoteForShell(strings.Join(cluster.ClientConfig.Endpoints, ",")), quoteForShell(cluster.CAFile), quoteForShell(cluster.AdminTokenFile))
	<-command.Context().Done()
	return nil
}

func quoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

func newClusterStatusCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:   "status",
		Short: "Show nodes, quorum and replication; fail unless all core nodes vote, all edges serve and all packs are fully replicated",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := getClusterStatus(command)
			if err != nil {
				return err
			}
			return errors.Join(printResult(command, status, formatClusterStatus(status)...), checkClusterHealth(status))
		},
	})
}

func getClusterStatus(command *cobra.Command) (protocol.ClusterStatus, error) {
	config, err := loadClientConfig(command)
	if err != nil {
		return protocol.ClusterStatus{}, err
	}
	return client.GetClusterStatus(command.Context(), config)
}

func formatClusterStatus(status protocol.ClusterStatus) [][]any {
	rows := [][]any{{"NODE", "ENDPOINT", "STATE", "KEYS", "METADATA", "DETAIL"}}
	for _, node := range status.Nodes {
		rows = append(rows, []any{node.Name, node.Endpoint, node.State, node.TrustNumber, cmp.Or(node.Metadata.Checksum, "-"), describeNode(node)})
	}
	rows = append(rows, nil, []any{"Cluster:", status.ClusterID}, []any{"Quorum:", status.HasQuorum})
	rows = append(rows, formatZones(status)...)
	switch {
	case status.IsRestoring:
		rows = append(rows, []any{"Restore:", "unfinished, so writes are refused"})
	case status.IsRestoreHeld:
		rows = append(rows, []any{"Restore:", protocol.RestoreHoldReason})
	case status.IsRestoreAwaited:
		rows = append(rows, []any{"Restore:", protocol.RestoreAwaitedReason})
	}
	if status.OutdatedRobot != "" {
		rows = append(rows, []any{"Removed nodes:", describeRevocation(protocol.NodeRevocation{HasOwnKeyOnly: true, OutdatedRobot: status.OutdatedRobot})})
	}
	if packs := status.Replication; packs != nil {
		rows = append(rows, []any{"Packs:", fmt.Sprintf("%d (%s), %d under-replicated, %d unavailable",
			packs.PackCount, humanize.Bytes(uint64(packs.PackBytes)), packs.UnderReplicatedCount, packs.UnavailableCount)})
	}
	return rows
}

func describeNode(node protocol.NodeStatus) string {
	var details []string
	if node.Role == protocol.RoleEdge {
		details = append(details, "edge")
	}
	if node.IsLeader {
		details = append(details, "leader")
	}
	if node.IsDraining {
		details = append(details, fmt.Sprintf("draining, %s left", english.Plural(node.NeededPackCount, "pack", "")))
	}
	if node.IsDiskFull {
		details = append(details, "disk full")
	}
	if node.StorageError != "" {
		details = append(details, node.StorageError)
	}
	if node.KeyError != "" {
		details = append(details, node.KeyError)
	}
	if node.Metadata.LastDamage != "" {
		details = append(details, "found damaged metadata at "+node.Metadata.LastDamage)
	}
	if node.Error != "" {
		details = append(details, node.Error)
	}
	return strings.Join(details, "; ")
}

func checkClusterHealth(status protocol.ClusterStatus) error {
	var problems []string
	if !status.HasQuorum {
		problems = append(problems, "no quorum")
	}
	var copies []protocol.MetadataStatus
	for _, node := range status.Nodes {
		copies = append(copies, node.Metadata)
		if node.State != node.Role.GetHealthyState() {
			problems = append(problems, fmt.Sprintf("%s has state %s", node.Name, node.State))
		}
		if node.IsUnsupported() {
			problems = append(problems, fmt.Sprintf("node %s: %s", node.Name, protocol.ErrUnsupportedNode))
		}
		if node.Metadata.IsSeparate {
			problems = append(problems, node.Name+" serves a separate copy of the metadata")
		}
		if node.StorageError != "" {
			problems = append(problems, node.Name+": "+node.StorageError)
		}
		if node.KeyError != "" {
			problems = append(problems, node.Name+": "+node.KeyError)
		}
	}
	if protocol.HaveDifferentChecksums(copies) {
		problems = append(problems, "the nodes have different metadata")
	}
	if packs := status.Replication; packs != nil && packs.UnderReplicatedCount > 0 {
		problems = append(problems, fmt.Sprintf("%d of %d packs are under-replicated", packs.UnderReplicatedCount, packs.PackCount))
	}
	if len(problems) > 0 {
		return fmt.Errorf("cluster is degraded: %s", strings.Join(problems, "; "))
	}
	return nil
}
