//go:build !robot

package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kubernetes"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

// parseNodeAddress takes only a node's name if installationName is not empty, because the chart determines the address.
func parseNodeAddress(text, installationName string) (node server.NodeAddress, err error) {
	if installationName != "" {
		if text, err = kubernetes.FormatNodeAddress(installationName, text); err != nil {
			return node, err
		}
	}
	return server.ParseNodeAddress(text)
}

// writeManifests does nothing if installationName is empty.
func writeManifests(command *cobra.Command, directory server.ClusterDirectory, installationName string) error {
	if installationName == "" {
		return nil
	}
	if err := kubernetes.WriteManifests(directory, installationName); err != nil {
		return fmt.Errorf(`the files for Kubernetes are not current, so correct this and run "wisp registry write-manifests": %w`, err)
	}
	return printResult(command, nil, []any{"Secrets for kubectl apply:", kubernetes.GetSecretsPath(directory)}, []any{"Values for helm:", kubernetes.GetValuesPath(directory)})
}

func newWriteManifestsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "write-manifests --cluster-dir DIRECTORY",
		Short: "Rewrite the Kubernetes Secrets and Helm values after a node's directory was edited or deleted",
		Args:  cobra.NoArgs,
	}
	path := command.Flags().String("cluster-dir", "", "directory that 'wisp registry init --kubernetes' created")
	cobra.CheckErr(command.MarkFlagRequired("cluster-dir"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory := server.ClusterDirectory(*path)
		installationName, err := kubernetes.ReadInstallationName(directory)
		if err == nil && installationName == "" {
			err = fmt.Errorf(`%s does not exist: expected a directory from "wisp registry init --kubernetes"`, kubernetes.GetValuesPath(directory))
		}
		if err != nil {
			return err
		}
		return writeManifests(command, directory, installationName)
	}
	return command
}

func newRegistryCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check --config FILE",
		Short: "Ask a core node, without a token, and fail unless all core nodes vote and all packs are fully replicated",
		Args:  cobra.NoArgs,
	}
	setNodeAction(command, func(config server.Config) error {
		status, err := server.GetOwnClusterStatus(command.Context(), config)
		if err != nil {
			return err
		}
		status.Nodes = slices.DeleteFunc(status.Nodes, func(node protocol.NodeStatus) bool { return node.Role == protocol.RoleEdge })
		return errors.Join(printResult(command, nil, formatClusterStatus(status)...), checkClusterHealth(status))
	})
	return command
}

func newRestartPodsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:    "restart-pods STATEFULSET...",
		Short:  "Evict the outdated pods of the Helm chart one at a time; the chart runs this after an upgrade",
		Args:   cobra.MinimumNArgs(1),
		Hidden: true,
	}
	installLogger := addLogFlags(command, slog.LevelInfo)
	command.RunE = func(command *cobra.Command, statefulSetNames []string) error {
		logger, loggerErr := installLogger()
		client, clientErr := kubernetes.NewPodClient()
		if err := errors.Join(loggerErr, clientErr); err != nil {
			return err
		}
		return kubernetes.RestartOutdatedPods(command.Context(), client, statefulSetNames, logger)
	}
	return command
}
