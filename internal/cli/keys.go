//go:build !robot

package cli

import (
	"errors"
	"log/slog"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

func init() {
	registerGroup("keys", "Replace the signing key and the certificate authorities",
		newRotateKeysCommand,
		func() *cobra.Command {
			return newKeysCommand("retire", "End the trust in all keys but the newest", server.ClusterDirectory.RetireKeys)
		})
}

func newRotateKeysCommand() *cobra.Command {
	var acceptsOutdatedKeys bool
	command := newKeysCommand("rotate", "Create new keys; the previous ones stay trusted", func(directory server.ClusterDirectory, status protocol.ClusterStatus) error {
		hasProof := slices.ContainsFunc(status.Nodes, func(node protocol.NodeStatus) bool { return len(node.RobotTrustSignatures) > 0 })
		if status.HasOnlyOutdatedReports && !hasProof && !acceptsOutdatedKeys {
			return errors.New("no robot has connected since the restore or forced quorum, and robots with newer keys would not follow this rotation: " +
				"wait for one, or pass --accept-outdated-keys")
		}
		return directory.RotateKeys(status)
	})
	command.Flags().BoolVar(&acceptsOutdatedKeys, "accept-outdated-keys", false, "after a restore, rotate before any robot has connected; robots with newer keys get no further release")
	return command
}

func newKeysCommand(name, summary string, change func(server.ClusterDirectory, protocol.ClusterStatus) error) *cobra.Command {
	command := &cobra.Command{Use: name + " --cluster-dir DIRECTORY", Short: summary, Args: cobra.NoArgs}
	return addClusterDirectoryFlag(command, func(directory server.ClusterDirectory, status protocol.ClusterStatus) error {
		if err := change(directory, status); err != nil {
			return err
		}
		slog.Info("to apply the change, copy each node's directory to its machine and restart the nodes one at a time")
		rows := [][]any{{"CA file:", directory.CAPath()}}
		for _, node := range status.Nodes {
			rows = append(rows, []any{"Node " + node.Name + ":", directory.ConfigPath(node.Name)})
		}
		return printResult(command, nil, rows...)
	})
}
