package rootfs

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/osthread"
)

const (
	defaultRuntime = "runc"
	// runtimeAnnotation names, in a specification, the program that must delete its container.
	runtimeAnnotation = "wisp.runtime"
	// bundleDirectory is the entry of an instance directory that holds specFile and rootDirectory. Releases 1 and 2 have
	// both in the instance directory itself, where release 1 would delete the container.
	bundleDirectory = "bundle"
	specFile        = "config.json"
	rootDirectory   = "rootfs"
)

// RunOptions configures a container. The zero value applies the image's config without network access.
type RunOptions struct {
	// Entrypoint, if not nil, replaces the image's Entrypoint and clears its Cmd.
	Entrypoint []string
	// Command, if not empty, replaces the image's Cmd.
	Command []string
	// Environment holds NAME=VALUE pairs that override the image's Env. A NAME alone removes the variable.
	Environment []string
	// User, if not empty, replaces the image's User: a name or ID, optionally with ":" and a group.
	User string
	// Volumes holds bind mounts in the form HOST_PATH:CONTAINER_PATH[:ro].
	Volumes []string
	// Devices holds HOST_PATH[:CONTAINER_PATH][:PERMISSIONS] of device nodes, and CDI names such as "nvidia.com/gpu=all".
	Devices []string
	// DeviceCgroupRules holds rules such as "c 189:* rwm", which also allow devices that appear after the start.
	DeviceCgroupRules []string
	// CDIDirectories, if not empty, replaces the standard directories of CDI specifications.
	CDIDirectories []string
	// Runtime, if not empty, is the OCI runtime: a program, or the NAME of a program "NAME-container-runtime".
	Runtime string
	// WorkingDirectory, if not empty, replaces the image's WorkingDir.
	WorkingDirectory string
	// AddedGroups holds supplementary groups, by ID or by their name in the image.
	AddedGroups []string
	// AddedCapabilities and DroppedCapabilities change Docker's default set. Either may hold "ALL".
	AddedCapabilities, DroppedCapabilities []string
	// ResourceLimits holds NAME=SOFT[:HARD] values, such as "rtprio=99".
	ResourceLimits []string
	// RealTimeRuntime and RealTimePeriod, in microseconds, are the real-time budget of a cgroup v1. Zero sets none.
	RealTimeRuntime int64
	RealTimePeriod  uint64
	// SharedMemorySize, unless zero, limits /dev/shm in bytes.
	SharedMemorySize int64
	// UsesHostIPC shares the host's IPC namespace, /dev/shm and /dev/mqueue.
	UsesHostIPC bool
	// IsUnconfined omits the seccomp filter.
	IsUnconfined bool
	// UnmasksSystemPaths leaves no path of /proc and /sys masked, and none of /proc read-only.
	UnmasksSystemPaths bool
	// UsesHostNetwork shares the host's network namespace, and follows its /etc/hosts and /etc/resolv.conf.
	UsesHostNetwork bool
	// IsReadOnly makes the root filesystem read-only.
	IsReadOnly bool
	// VerifiesOnAccess is as in MountOptions.
	VerifiesOnAccess bool
	// HasTerminal gives the process a pseudoterminal.
	HasTerminal bool
	// Service is what the systemd unit of this process provides to the container.
	Service ServiceUnit

	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// Signals delivers the signals to pass to the process. SIGTERM becomes the image's StopSignal.
	Signals <-chan os.Signal
	// StopTimeout is the delay from the cancellation of Run's context to SIGKILL.
	StopTimeout time.Duration
}

// Run runs the image that reference names with runc, removes the container and returns its exit code.
// It needs root. The container stays in the cgroup of this process, and is killed if this process is. The next Mount,
// Unmount or Run then removes its files.
func (m *Manager) Run(ctx context.Context, reference string, options RunOptions) (exitCode int, err error) {
	if options.Runtime, err = findRuntime(cmp.Or(options.Runtime, defaultRuntime)); err != nil {
		return 0, err
	}
	request := startRequest{reference: reference, verifiesOnAccess: options.VerifiesOnAccess, container: &options}
	err = m.useInstance(ctx, request, func(created *instance) error {
		return runInMountNamespace(func() (err error) {
			exitCode, err = created.runContainer(ctx, options)
			return err
		})
	})
	return exitCode, err
}

func findRuntime(name string) (string, error) {
	program, err := exec.LookPath(name + "-container-runtime")
	if err != nil {
		program, err = exec.LookPath(name)
	}
	if err != nil {
		return "", fmt.Errorf("install the runtime %s to run containers: %w", name, err)
	}
	return filepath.Abs(program)
}

// runInMountNamespace calls function on a thread with a mount namespace of its own. The kernel removes the
// mounts of that namespace when the thread and its child processes have ended, so a crash leaks none.
func runInMountNamespace(function func() error) error {
	return osthread.RunDedicated(func() error {
		err := unix.Unshare(unix.CLONE_NEWNS)
		if err == nil {
			err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "")
		}
		if err != nil {
			return fmt.Errorf("create mount namespace: %w", err)
		}
		return function()
	})
}

func (i *instance) runContainer(ctx context.Context, options RunOptions) (exitCode int, err error) {
	config, err := i.manager.loadImageConfig(ctx, i.image)
	if err != nil {
		return 0, err
	}
	supervisor := supervisorConfig{Runtime: options.Runtime, Directory: i.directory, StopSignal: config.stopSignal, HasTerminal: options.HasTerminal}
	supervisor.ListenFileCount = len(options.Service.listenFiles)
	if supervisor.Cgroup, err = selectInstanceCgroup(i.directory); err != nil {
		return 0, err
	}
	if supervisor.Cgroup != "" && (options.RealTimeRuntime != 0 || options.RealTimePeriod != 0) {
		return 0, errors.New("cgroup v2 has no real-time budget: omit --cpu-rt-runtime and --cpu-rt-period")
	}

	mountPoint := filepath.Join(i.directory, bundleDirectory, rootDirectory)
	if err := os.MkdirAll(mountPoint, 0o700); err != nil {
		return 0, err
	}
	// runc creates mount points in the root filesystem before it makes it read-only.
	if err := i.mountImage(ctx, mountPoint, MountOptions{}); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, unix.Unmount(mountPoint, unix.MNT_DETACH), os.Remove(mountPoint)) }()
	if options.Service.notifyAddress != "" {
		relay, err := startNotificationRelay(i.lock, options.Service.notifyAddress)
		if err != nil {
			return 0, err
		}
		defer relay.Close()
	}
	if options.UsesHostNetwork {
		stopUpdates, err := i.shareHostNetworkFiles(mountPoint)
		if err != nil {
			return 0, err
		}
		defer stopUpdates()
	}
	if err := writeSpec(supervisor, config, options); err != nil {
		return 0, err
	}
	if err := ctx.Err(); err != nil {
		return 0, err
	}

	go debug.FreeOSMemory() // This process lives as long as the container.
	exitCode, err = i.runSupervised(ctx, supervisor, options)
	return exitCode, errors.Join(err, deleteContainer(i.directory))
}

// init turns this process into a supervisor if it was started as one, before the rest of the program is initialized.
func init() {
	if len(os.Args) != 2 || os.Args[0] != supervisorName {
		return
	}

	var config supervisorConfig
	exitCode, err := 0, json.Unmarshal([]byte(os.Args[1]), &config)
	if err == nil {
		exitCode, err = runSupervisor(config)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "wisp: start the container:", err)
		exitCode = 1
	}
	os.Exit(exitCode)
}

// runSupervised starts the supervisor from the calling thread, which must outlive it, and returns its exit code.
func (i *instance) runSupervised(ctx context.Context, config supervisorConfig, options RunOptions) (exitCode int, err error) {
	encodedConfig, err := json.Marshal(config)
	if err != nil {
		return 0, err
	}
	controlReader, control, err := os.Pipe()
	if err != nil {
		return 0, err
	}
	defer controlReader.Close()
	defer control.Close()
	creation, err := startCreationMonitor()
	if err != nil {
		return 0, err
	}
	defer creation.statusWriter.Close()

	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{supervisorName, string(encodedConfig)},
		ExtraFiles: append([]*os.File{controlReader, i.lock, creation.statusWriter}, options.Service.listenFiles...),
		// In a session of its own, it receives a terminal's signals only once, through this process.
		SysProcAttr: &syscall.SysProcAttr{Setsid: true, Pdeathsig: unix.SIGKILL, Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNS},
	}
	if options.HasTerminal {
		stopRelay, relayErr := i.startTerminalRelay(creation, options)
		if relayErr != nil {
			return 0, relayErr
		}
		defer func() { err = errors.Join(err, stopRelay()) }()
		options.Stdin = nil
	}
	if err := connectStreams(command, creation, options); err != nil {
		return 0, err
	}

	if err := command.Start(); err != nil {
		return 0, fmt.Errorf("start the supervisor in a new PID namespace: %w", err)
	}
	_ = creation.statusWriter.Close() // The pipe now ends with the supervisor.
	exitCode, err = i.waitForSupervisor(ctx, command, control, creation, options)

	if i.hasStarted = creation.waitForCreation(); err == nil && !i.hasStarted && !i.isInMemory {
		if err = creation.findWriteFailure(i.directory); err != nil {
			slog.Warn("repeating the start with a writable layer in memory", "cause", err)
		}
	}
	return exitCode, err
}

// lossyWriter discards what its destination refuses, as on a full disk, unless the reader has gone. An error would
// close the container's pipe for good.
type lossyWriter struct {
	destination io.Writer
	creation    *creationMonitor
}

func (w lossyWriter) Write(data []byte) (int, error) {
	w.creation.scanOutput(data)
	if count, err := w.destination.Write(data); errors.Is(err, unix.EPIPE) {
		return count, err
	}
	return len(data), nil
}

// connectStreams gives the container pipes, because runc changes the owner of the descriptors that it
// passes on, and because /dev/stdout cannot be opened if it is a socket of the journal.
func connectStreams(command *exec.Cmd, creation *creationMonitor, options RunOptions) error {
	command.Stdout, command.Stderr = options.Stdout, options.Stderr
	for _, output := range []*io.Writer{&command.Stdout, &command.Stderr} {
		if *output != nil {
			*output = lossyWriter{*output, creation}
		}
	}
	if options.Stdin == nil {
		return nil
	}
	input, err := command.StdinPipe() // Unlike with command.Stdin, Wait does not wait for the end of the input.
	if err == nil {
		go func() {
			defer input.Close()
			creation.copyInput(input, options.Stdin)
		}()
	}
	return err
}

func (i *instance) waitForSupervisor(ctx context.Context, command *exec.Cmd, control io.Writer, creation *creationMonitor, options RunOptions) (int, error) {
	waitResult := make(chan error, 1)
	go func() { waitResult <- command.Wait() }()
	cancellation, creationFinished := ctx.Done(), creation.finished
	var signals <-chan os.Signal
	var killTimer <-chan time.Time
	for {
		select {
		case <-creationFinished:
			if creationFinished = nil; creation.isCreated {
				signals = options.Signals
			}
		case received := <-signals:
			request, _ := received.(syscall.Signal)
			if request == unix.SIGTERM {
				request = stopRequest
			}
			_, _ = control.Write([]byte{byte(request)}) // This and Kill fail only if the supervisor has exited.
		case <-cancellation:
			cancellation, killTimer = nil, time.After(options.StopTimeout)
		case <-killTimer:
			if _ = command.Process.Kill(); i.source.verifier != nil {
				i.source.verifier.Kill()
			}
		case err := <-waitResult:
			if command.ProcessState == nil {
				return 0, err
			}
			status, _ := command.ProcessState.Sys().(syscall.WaitStatus)
			return convertWaitStatus(status), nil
		}
	}
}

// deleteContainer removes the cgroups and runc state of an instance, if it has any.
func deleteContainer(directory string) error {
	containerID := formatMountSource(directory)
	return errors.Join(
		deleteSpecifiedContainer(containerID, filepath.Join(directory, bundleDirectory, specFile)),
		deleteSpecifiedContainer(containerID, filepath.Join(directory, specFile)))
}

func deleteSpecifiedContainer(containerID, specPath string) error {
	content, err := os.ReadFile(specPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}

	var spec specs.Spec
	_ = json.Unmarshal(content, &spec) // A power loss may have torn the file, but has then also removed the container.
	command := exec.Command(cmp.Or(spec.Annotations[runtimeAnnotation], defaultRuntime), "delete", "--force", containerID)
	if output, err := command.CombinedOutput(); err != nil && command.ProcessState != nil { // An uninstalled runtime has no state.
		return fmt.Errorf("%s: %w: %s", command, err, bytes.TrimSpace(output))
	}

	if spec.Linux != nil && spec.Linux.CgroupsPath != "" {
		if err := removeInstanceCgroup(path.Dir(spec.Linux.CgroupsPath)); err != nil {
			return err
		}
	}
	return os.Remove(specPath)
}
