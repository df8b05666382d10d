package cli

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
)

var forwardedSignals = []os.Signal{
	syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGWINCH,
}

func init() { registerCommand(newRunCommand) }

type runFlags struct {
	options    rootfs.RunOptions
	entrypoint string
	network    string
}

func newRunCommand() *cobra.Command {
	var values runFlags
	command := &cobra.Command{
		Use:   "run REF [-- COMMAND...]",
		Short: "Run a local image with runc",
		Long: `Verify a local image and run it with runc, applying its config. Needs root, but no agent or network.

COMMAND replaces the image's Cmd and follows its Entrypoint. Signals are passed to the container, and
its exit code is returned. It dies with this command.
What it writes outside of volumes is discarded when it exits.`,
		Args: cobra.MatchAll(cobra.MinimumNArgs(1), validateLeadingReference),
		RunE: values.runContainer,
	}
	flags := command.Flags()
	flags.StringVar(&values.entrypoint, "entrypoint", "", "program that replaces the image's Entrypoint and Cmd; empty runs COMMAND directly")
	flags.StringVar(&values.network, "network", "host", "host or none")
	flags.StringArrayVarP(&values.options.Environment, "env", "e", nil, "environment variable, as NAME=VALUE, or NAME for its value here (repeatable)")
	flags.StringArrayVarP(&values.options.Volumes, "volume", "v", nil, "bind mount, as HOST_PATH:CONTAINER_PATH[:ro] (repeatable)")
	flags.StringArrayVar(&values.options.Devices, "device", nil, "host device node that the container may use (repeatable)")
	flags.StringVarP(&values.options.User, "user", "u", "", "USER[:GROUP], by name or ID (default: the image's User)")
	flags.BoolVarP(&values.options.HasTerminal, "tty", "t", false, "allocate a pseudoterminal")
	flags.BoolVar(&values.options.IsReadOnly, "read-only", false, "make the root filesystem read-only")
	flags.DurationVar(&values.options.StopTimeout, "stop-timeout", 10*time.Second, "delay from SIGINT or SIGTERM to SIGKILL")
	return command
}

func (f *runFlags) runContainer(command *cobra.Command, arguments []string) error {
	if f.network != "host" && f.network != "none" {
		return fmt.Errorf("invalid --network %q: expected host or none", f.network)
	}
	manager, err := newRootfsManager(command)
	if err != nil {
		return err
	}
	signals := make(chan os.Signal, len(forwardedSignals))
	signal.Notify(signals, forwardedSignals...)
	defer signal.Stop(signals)

	options := f.options
	options.Command, options.UsesHostNetwork, options.Signals = arguments[1:], f.network == "host", signals
	options.Stdin, options.Stdout, options.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
	for index, variable := range options.Environment {
		if value, found := os.LookupEnv(variable); found {
			options.Environment[index] += "=" + value
		} else if variable == "" || variable[0] == '=' {
			return fmt.Errorf("invalid --env %q: expected NAME=VALUE or NAME", variable)
		}
	}
	if f.entrypoint != "" {
		options.Entrypoint = []string{f.entrypoint}
	} else if command.Flags().Changed("entrypoint") {
		options.Entrypoint = []string{}
	}
	exitCode, err := manager.Run(command.Context(), arguments[0], options)
	if err == nil && exitCode != 0 {
		return exitCodeError(exitCode)
	}
	return err
}
