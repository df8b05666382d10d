package agent

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/wisp-registry/wisp/internal/agent/activation"
	"github.com/wisp-registry/wisp/internal/agent/dockerimport"
	"github.com/wisp-registry/wisp/internal/agent/snapshotter"
)

// The hook terminator is this program, started by a hook's watchdog after the agent has been killed.
const terminatorArgument = "--wisp-hook-terminator"

// formatTerminatorArguments returns activation.Options.TerminatorArguments.
func formatTerminatorArguments(options RuntimeOptions) []string {
	return []string{terminatorArgument, options.DockerAddress, options.PodmanAddress, options.Containerd.Address, options.Containerd.Namespace}
}

// init turns this process into a hook terminator if it was started as one.
func init() {
	if len(os.Args) != 7 || os.Args[1] != terminatorArgument {
		return
	}
	signal.Ignore(syscall.SIGTERM) // systemd sends it to the remaining processes of the agent's unit.
	engineAddresses, containerd := os.Args[2:4], snapshotter.Options{Address: os.Args[4], Namespace: os.Args[5]}

	supervisor := activation.Supervisor{Logger: slog.Default()}
	for _, address := range engineAddresses {
		if address != "" {
			supervisor.Runtimes = append(supervisor.Runtimes, dockerimport.NewRuntime(address))
		}
	}
	if runtime, err := snapshotter.NewRuntime(containerd); err == nil && containerd.Address != "" {
		supervisor.Runtimes = append(supervisor.Runtimes, runtime)
	}
	if groupID, err := strconv.Atoi(os.Args[6]); err == nil && groupID > 1 {
		supervisor.TerminateProcessGroup(context.Background(), groupID)
	}
	os.Exit(0)
}
