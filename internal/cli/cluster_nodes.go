//go:build !robot

package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kubernetes"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

const drainPollInterval = 2 * time.Second

// addClusterDirectoryFlag makes command call run with the directory and the status of the running cluster.
// It then rewrites the directory's files for Kubernetes, if it has any.
func addClusterDirectoryFlag(command *cobra.Command, run func(server.ClusterDirectory, protocol.ClusterStatus) error) *cobra.Command {
	directory := command.Flags().String("cluster-dir", "", "directory that 'wisp registry init' created")
	cobra.CheckErr(command.MarkFlagRequired("cluster-dir"))
	acceptsOutdatedKeys := command.Flags().Bool("accept-outdated-keys", false, "announce keys although robots may have newer keys; those robots get no further release")
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := getClusterStatus(command)
		if err != nil {
			return err
		}
		if !status.HasQuorum {
			return errors.New("the cluster has no quorum: see 'wisp cluster status'")
		}
		if *acceptsOutdatedKeys {
			for index := range status.Nodes {
				status.Nodes[index].RobotTrustSignatures = nil
			}
			status.AwaitedRobot = ""
		}
		installationName, err := kubernetes.ReadInstallationName(server.ClusterDirectory(*directory))
		if err == nil {
			err = run(server.ClusterDirectory(*directory), status)
		}
		if err != nil {
			return err
		}
		return writeManifests(command, server.ClusterDirectory(*directory), installationName)
	}
	return command
}

func newAddNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME=HOST:PORT[,RAFT_HOST:RAFT_PORT] --cluster-dir DIRECTORY",
		Short: "Add a node to a running cluster, and write the directory with which to start it; on Kubernetes, give only NAME",
		Args:  cobra.ExactArgs(1),
	}
	zone := command.Flags().String("zone", "", "zone of the node; required exactly if the other nodes have zones")
	roleText := command.Flags().String("role", protocol.RoleCore.String(), "core, or edge for a node that only holds sites' connections and caches their downloads")
	return addClusterDirectoryFlag(command, func(directory server.ClusterDirectory, status protocol.ClusterStatus) error {
		var role protocol.NodeRole
		if err := role.UnmarshalText([]byte(*roleText)); err != nil {
			return err
		}
		if len(status.ListCoreNodes()) == 1 && role == protocol.RoleCore {
			return errors.New("a cluster of 1 node cannot grow: back it up and restore it into a larger cluster")
		}
		installationName, err := kubernetes.ReadInstallationName(directory)
		if err != nil {
			return err
		}
		node, err := parseNodeAddress(command.Flags().Arg(0), installationName)
		if err != nil {
			return err
		}
		node.Zone = *zone
		node.SetRole(role)
		request, err := directory.WriteAddedNode(status, node)
		if err != nil {
			return err
		}
		if _, err := callRegistry(command, protocol.AddNode, request); err != nil {
			return err
		}
		return printResult(command, nil, []any{"Node " + node.Name + ":", directory.ConfigPath(node.Name)})
	})
}

func newDrainNodeCommand() *cobra.Command {
	command := &cobra.Command{Use: "drain NAME", Short: "Copy a node's packs to the other nodes, and wait until it can be removed", Args: cobra.ExactArgs(1)}
	isCancelled := command.Flags().Bool("cancel", false, "store packs on the node again")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		defer startTokenRenewal(command)()
		_, err := callRegistry(command, protocol.DrainNode, protocol.DrainNodeRequest{Name: arguments[0], IsDraining: !*isCancelled})
		for ; err == nil && !*isCancelled; err = notify.Sleep(command.Context(), drainPollInterval) {
			node, err := getNodeStatus(command, arguments[0])
			if err == nil && !node.IsDraining {
				return fmt.Errorf("node %s is no longer draining: another command has cancelled that", node.Name)
			}
			if err != nil || node.NeededPackCount == 0 {
				return err
			}
			slog.Info("draining; this continues if the command is interrupted", "node", node.Name, "remaining_pack_count", node.NeededPackCount)
		}
		return err
	}
	return command
}

// getNodeStatus waits through a short loss of quorum, which the client does not retry because it is a valid status.
func getNodeStatus(command *cobra.Command, name string) (protocol.NodeStatus, error) {
	const quorumTimeout = 20 * time.Second
	status, err := backoff.Retry(command.Context(), func() (protocol.ClusterStatus, error) {
		status, err := getClusterStatus(command)
		if err == nil && !status.HasQuorum {
			return status, checkClusterHealth(status)
		}
		return status, backoff.Permanent(err)
	}, backoff.WithMaxElapsedTime(quorumTimeout))
	if err != nil {
		return protocol.NodeStatus{}, err
	}
	for _, node := range status.Nodes {
		if node.Name == name {
			return node, nil
		}
	}
	return protocol.NodeStatus{}, fmt.Errorf("node %q not found", name)
}

func newRemoveNodeCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove NAME", Short: "Remove a drained node or an edge from the cluster", Args: cobra.ExactArgs(1)}
	isLossAccepted := command.Flags().Bool("accept-data-loss", false, "remove the node although some of its packs could not be copied")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		node, err := getNodeStatus(command, arguments[0])
		if err != nil {
			return err
		}
		revocation, err := revokeNode(command, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: node.Name, IsDataLossAccepted: *isLossAccepted})
		if err == nil && node.Role == protocol.RoleEdge {
			fmt.Fprintf(command.ErrOrStderr(), "removed edge %s. Core nodes refuse it; remove its address from the endpoints of your sites\n", node.Name)
		} else if err == nil {
			fmt.Fprintf(command.ErrOrStderr(), "removed node %s. %s\n", node.Name, describeRevocation(revocation))
		}
		return err
	}
	return command
}

func newReplaceNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace NAME --cluster-dir DIRECTORY",
		Short: "Revoke a node's keys, and write the directory for the machine that takes its name and address",
		Args:  cobra.ExactArgs(1),
	}
	return addClusterDirectoryFlag(command, func(directory server.ClusterDirectory, status protocol.ClusterStatus) error {
		request, err := directory.WriteReplacedNode(status, command.Flags().Arg(0))
		if err != nil {
			return err
		}
		revocation, err := revokeNode(command, protocol.ReplaceNode, request)
		if err != nil {
			return fmt.Errorf("the keys of node %s may not be revoked, so repeat the command before you use its new directory: %w", request.Name, err)
		}
		fmt.Fprintf(command.ErrOrStderr(), "replaced node %s. %s\n", request.Name, describeRevocation(revocation))
		return printResult(command, nil, []any{"Node " + request.Name + ":", directory.ConfigPath(request.Name)})
	})
}

// revokeNode calls a route that revokes a node's keys, and records those, so that not even the user's next command trusts that machine.
func revokeNode[Request any](command *cobra.Command, route protocol.Route[Request, protocol.NodeRevocation], request Request) (protocol.NodeRevocation, error) {
	revocation, err := callRegistry(command, route, request)
	if config, _ := loadCommandConfig(command); config.RecordRevokedNodes != nil { // The call has reported any error.
		config.RecordRevokedNodes(revocation.KeyNumbers)
	}
	return revocation, err
}

// describeRevocation names the rotation unless every robot applies the revocation.
func describeRevocation(revocation protocol.NodeRevocation) string {
	const remedy = `erase that machine's directory, or run "wisp keys rotate" and then "wisp keys retire"`
	switch {
	case !revocation.HasOwnKeyOnly:
		return "Peers and archives can still bring robots records with the signing key that all nodes of release 3 share: " + remedy
	case revocation.OutdatedRobot != "":
		return fmt.Sprintf("Agents of release 3 still accept a removed machine's signatures, and robot %s may run one: %s", revocation.OutdatedRobot, remedy)
	default:
		return "Its keys are revoked: each robot refuses them once it has heard of that"
	}
}
