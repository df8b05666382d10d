//go:build !robot

package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

func init() {
	registerGroup("keys", "Replace the signing key and the certificate authorities",
		func() *cobra.Command {
			return newKeysCommand("rotate", "Create new keys; the previous ones stay trusted", server.ClusterDirectory.RotateKeys)
		},
		func() *cobra.Command {
			return newKeysCommand("retire", "End the trust in all keys but the newest", server.ClusterDirectory.RetireKeys)
		})
}

func newKeysCommand(name, summary string, change func(server.ClusterDirectory, protocol.ClusterStatus, server.KeyNumberRecorder) error) *cobra.Command {
	command := &cobra.Command{Use: name + " --cluster-dir DIRECTORY", Short: summary, Args: cobra.NoArgs}
	return addClusterDirectoryFlag(command, func(directory server.ClusterDirectory, status protocol.ClusterStatus) error {
		recordNumbers := func(numbers protocol.KeyNumbers) error {
			_, err := callRegistry(command, protocol.RecordKeyNumbers, numbers)
			return err
		}
		if err := change(directory, status, recordNumbers); err != nil {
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
