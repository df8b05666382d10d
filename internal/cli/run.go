package cli

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/docker/go-units"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
)

var forwardedSignals = []os.Signal{
	syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGWINCH,
}

func init() { registerCommand(newRunCommand) }

type runFlags struct {
	options                                          rootfs.RunOptions
	entrypoint, network, ipc, sharedMemorySize, gpus string
	securityOptions                                  []string
}

func newRunCommand() *cobra.Command {
	var values runFlags
	command := &cobra.Command{
		Use:   "run REF [-- COMMAND...]",
		Short: "Run a local image with runc",
		Long: `Verify a local image and run it with runc, applying its config. Needs root, but no agent or network.

COMMAND replaces the image's Cmd and follows its Entrypoint. Signals are passed to the container, and
its exit code is returned. It dies with this command, and what it wrote outside of volumes is discarded.
The flags have Docker's names and meanings.`,
		Args: cobra.MatchAll(cobra.MinimumNArgs(1), validateLeadingReference),
		RunE: values.runContainer,
	}
	values.addProcessFlags(command.Flags())
	values.addHostAccessFlags(command.Flags())
	return addMemberFlag(command)
}

func (f *runFlags) addProcessFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.entrypoint, "entrypoint", "", "program that replaces the image's Entrypoint and Cmd; empty runs COMMAND directly")
	flags.StringArrayVarP(&f.options.Environment, "env", "e", nil, "environment variable, as NAME=VALUE, or NAME for its value here (repeatable)")
	flags.StringVarP(&f.options.User, "user", "u", "", "USER[:GROUP], by name or ID (default: the image's User)")
	flags.StringArrayVar(&f.options.AddedGroups, "group-add", nil, "supplementary group, by ID or by its name in the image (repeatable)")
	flags.StringVarP(&f.options.WorkingDirectory, "workdir", "w", "", "working directory (default: the image's WorkingDir)")
	flags.BoolVarP(&f.options.HasTerminal, "tty", "t", false, "allocate a pseudoterminal")
	flags.BoolP("interactive", "i", true, "pass standard input to the container")
	flags.Bool("rm", true, "accepted for Docker's sake: a container is always removed")
	flags.BoolVar(&f.options.IsReadOnly, "read-only", false, "make the root filesystem read-only")
	flags.BoolVar(&f.options.VerifiesOnAccess, "verify-on-access", false, verifyOnAccessUsage)
	flags.DurationVar(&f.options.StopTimeout, "stop-timeout", 10*time.Second, "delay from SIGINT or SIGTERM to SIGKILL")
	flags.StringVar(&f.options.Runtime, "runtime", "runc", "OCI runtime: a program, or nvidia for nvidia-container-runtime")
}

func (f *runFlags) addHostAccessFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.network, "network", "host", "host or none")
	flags.StringVar(&f.ipc, "ipc", "private", "private, or host to share /dev/shm and the IPC namespace")
	flags.StringVar(&f.sharedMemorySize, "shm-size", "", "size of a private /dev/shm, such as 1g (default: half of the memory)")
	flags.StringArrayVarP(&f.options.Volumes, "volume", "v", nil, "bind mount, as HOST_PATH:CONTAINER_PATH[:ro] (repeatable)")
	flags.StringArrayVar(&f.options.Devices, "device", nil, "HOST_PATH[:CONTAINER_PATH][:PERMISSIONS] of a device or a directory of devices, or a CDI name (repeatable)")
	flags.StringArrayVar(&f.options.DeviceCgroupRules, "device-cgroup-rule", nil, "devices to allow, also those that appear later in a volume, such as 'c 189:* rwm' for USB (repeatable)")
	flags.StringVar(&f.gpus, "gpus", "", "NVIDIA GPUs, through CDI: all, a count, or device=ID[,ID...]")
	flags.StringArrayVar(&f.options.CDIDirectories, "cdi-spec-dir", nil, "directory of CDI specifications (repeatable; default: /etc/cdi and /var/run/cdi)")
	flags.StringSliceVar(&f.options.AddedCapabilities, "cap-add", nil, "capabilities to add, such as SYS_NICE, or ALL")
	flags.StringSliceVar(&f.options.DroppedCapabilities, "cap-drop", nil, "capabilities to drop, or ALL")
	flags.StringArrayVar(&f.options.ResourceLimits, "ulimit", nil, "resource limit, as NAME=SOFT[:HARD], such as rtprio=99 or memlock=-1 (repeatable)")
	flags.Int64Var(&f.options.RealTimeRuntime, "cpu-rt-runtime", 0, "microseconds of real-time scheduling in each period, on cgroup v1")
	flags.Uint64Var(&f.options.RealTimePeriod, "cpu-rt-period", 0, "microseconds of that period")
	flags.StringArrayVar(&f.securityOptions, "security-opt", nil, "seccomp=unconfined omits the system call filter; systempaths=unconfined unmasks /proc and /sys (repeatable)")
}

func (f *runFlags) runContainer(command *cobra.Command, arguments []string) error {
	postponeFirstCollection(startHeapSize)
	f.options.Service = rootfs.TakeServiceUnit()
	err := errors.Join(f.applyIsolationFlags(), f.applyGPUFlag(), f.expandEnvironment())
	if err != nil {
		return err
	}
	manager, err := newRootfsManager(command)
	if err != nil {
		return err
	}
	signals := make(chan os.Signal, len(forwardedSignals))
	signal.Notify(signals, forwardedSignals...)
	defer signal.Stop(signals)

	options := f.options
	options.Command, options.Signals, options.Stdout, options.Stderr = arguments[1:], signals, command.OutOrStdout(), command.ErrOrStderr()
	if command.Flag("interactive").Value.String() == "true" {
		options.Stdin = command.InOrStdin()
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

func (f *runFlags) applyIsolationFlags() (err error) {
	if f.options.UsesHostNetwork = f.network == "host"; !f.options.UsesHostNetwork && f.network != "none" {
		return fmt.Errorf("invalid --network %q: expected host or none", f.network)
	}
	if f.options.UsesHostIPC = f.ipc == "host"; !f.options.UsesHostIPC && f.ipc != "private" {
		return fmt.Errorf("invalid --ipc %q: expected private or host", f.ipc)
	}
	for _, option := range f.securityOptions {
		switch option {
		case "seccomp=unconfined", "seccomp:unconfined":
			f.options.IsUnconfined = true
		case "systempaths=unconfined":
			f.options.UnmasksSystemPaths = true
		default:
			return fmt.Errorf("invalid --security-opt %q: expected seccomp=unconfined or systempaths=unconfined", option)
		}
	}

	if f.sharedMemorySize == "" {
		return nil
	}
	if f.options.SharedMemorySize, err = units.RAMInBytes(f.sharedMemorySize); err != nil {
		return fmt.Errorf("invalid --shm-size: %w", err)
	}
	return nil
}

// applyGPUFlag converts --gpus to the CDI names that "nvidia-ctk cdi generate" defines.
func (f *runFlags) applyGPUFlag() error {
	var names []string
	identifiers, hasIdentifiers := strings.CutPrefix(strings.Trim(f.gpus, `"`), "device=")
	switch count, err := strconv.ParseUint(f.gpus, 10, 8); {
	case hasIdentifiers || f.gpus == "all":
		names = strings.Split(identifiers, ",")
	case err == nil:
		for index := range count {
			names = append(names, strconv.FormatUint(index, 10))
		}
	case f.gpus != "":
		return fmt.Errorf("invalid --gpus %q: expected all, a count or device=ID[,ID...]", f.gpus)
	}

	for _, name := range names {
		f.options.Devices = append(f.options.Devices, "nvidia.com/gpu="+name)
	}
	return nil
}

func (f *runFlags) expandEnvironment() error {
	for index, variable := range f.options.Environment {
		if value, found := os.LookupEnv(variable); found {
			f.options.Environment[index] += "=" + value
		} else if variable == "" || variable[0] == '=' {
			return fmt.Errorf("invalid --env %q: expected NAME=VALUE or NAME", variable)
		}
	}
	return nil
}
