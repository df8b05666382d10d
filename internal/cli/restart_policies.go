package cli

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/agent"
)

const (
	packagedDataDirectory  = "/var/lib/wisp"
	defaultDockerDirectory = "/var/lib/docker"
)

func init() { registerCommand(newRestartPoliciesCommand) }

// newRestartPoliciesCommand is for the package's prerm, and for its drop-ins of docker.service and podman-restart.service.
func newRestartPoliciesCommand() *cobra.Command {
	parent := &cobra.Command{
		Use:    "restart-policies",
		Hidden: true,
		PersistentPreRun: func(command *cobra.Command, arguments []string) {
			if err := prepareFlags(command, arguments); err != nil { // A mistake in wisp.toml must not keep the engine from starting.
				slog.Warn("read the settings", "error", err)
			}
		},
	}
	addSubcommand := func(usage string, run func(command *cobra.Command, robot agent.Command, path string) error) {
		parent.AddCommand(&cobra.Command{Use: usage, Hidden: true, Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
			dataDirectory, _ := getDataDirectory(command) // It is empty without a setting.
			return run(command, agent.Command{DataDirectory: cmp.Or(dataDirectory, packagedDataDirectory)}, arguments[0])
		}})
	}
	addSubcommand("suspend DAEMON_JSON", func(command *cobra.Command, robot agent.Command, path string) error {
		return robot.SuspendRestartPolicies(command.Context(), readDockerDirectory(path))
	})
	addSubcommand("restore DAEMON_JSON", func(command *cobra.Command, robot agent.Command, path string) error {
		return robot.RestoreRestartPolicies(command.Context(), readDockerDirectory(path))
	})
	addSubcommand("resume DAEMON_JSON", func(command *cobra.Command, robot agent.Command, path string) error {
		return robot.ResumeRestartPolicies(command.Context(), readDockerDirectory(path))
	})
	addSubcommand("check PODMAN_DIRECTORY", func(command *cobra.Command, robot agent.Command, path string) error {
		return robot.CheckRestartedContainers(command.Context(), path)
	})
	return parent
}

// readDockerDirectory returns the data-root of Docker's configuration file at path.
func readDockerDirectory(path string) string {
	var config struct {
		Directory string `json:"data-root"`
	}
	content, _ := os.ReadFile(path)      // The file is optional.
	_ = json.Unmarshal(content, &config) // Docker refuses a malformed one.
	return cmp.Or(config.Directory, defaultDockerDirectory)
}
