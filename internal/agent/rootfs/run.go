package rootfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/osthread"
)

const (
	runtimeProgram = "runc"
	// specFile and rootDirectory are the entries of an instance directory that make it a runc bundle.
	specFile      = "config.json"
	rootDirectory = "rootfs"
	// signalExitCodeBase plus a signal's number is the exit code of a process that the signal killed.
	signalExitCodeBase = 128
)

// RunOptions configures a container. The zero value applies the image's config without network access.
type RunOptions struct {
	// Entrypoint, if not nil, replaces the image's Entrypoint and clears its Cmd.
	Entrypoint []string
	// Command, if not empty, replaces the image's Cmd.
	Command []string
	// Environment holds NAME=VALUE pairs that override the image's Env.
	Environment []string
	// User, if not empty, replaces the image's User: a name or ID, optionally with ":" and a group.
	User string
	// Volumes holds bind mounts in the form HOST_PATH:CONTAINER_PATH[:ro].
	Volumes []string
	// Devices holds the paths of host device nodes that the container may read and write.
	Devices []string
	// UsesHostNetwork shares the host's network namespace, /etc/hosts and /etc/resolv.conf.
	UsesHostNetwork bool
	// IsReadOnly makes the root filesystem read-only.
	IsReadOnly bool
	// HasTerminal gives the process a pseudoterminal.
	HasTerminal bool

	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// Signals delivers the signals to pass to the process. SIGTERM becomes the image's StopSignal.
	Signals <-chan os.Signal
	// StopTimeout is the delay from the cancellation of Run's context to SIGKILL.
	StopTimeout time.Duration
}

// Run runs the image that reference names with runc, removes the container and returns its exit code.
// It needs root. If this process is killed, the container receives SIGTERM and its image stays pinned
// until it exits; the next Mount, Unmount or Run after that removes its files.
func (m *Manager) Run(ctx context.Context, reference string, options RunOptions) (exitCode int, err error) {
	opened, err := m.openInstance(ctx, reference)
	if err != nil {
		return 0, err
	}
	defer m.closeInstance(opened)
	if _, err := exec.LookPath(runtimeProgram); err != nil {
		return 0, fmt.Errorf("install %s to run containers: %w", runtimeProgram, err)
	}
	err = runInMountNamespace(func() (err error) {
		exitCode, err = opened.runContainer(ctx, options)
		return err
	})
	return exitCode, err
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
	mountPoint := filepath.Join(i.directory, rootDirectory)
	if err := os.Mkdir(mountPoint, 0o700); err != nil {
		return 0, err
	}
	mountMetadata := func(directory string) error { return i.mountContainerMetadata(ctx, directory) }
	// runc creates mount points in the root filesystem before it makes it read-only.
	if err := i.mountImage(mountPoint, MountOptions{}, mountMetadata); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, unix.Unmount(mountPoint, unix.MNT_DETACH), os.Remove(mountPoint)) }()
	config, err := parseImageConfig(i.Manifest.Config)
	if err != nil {
		return 0, err
	}
	if err := writeSpec(i.directory, config, options); err != nil {
		return 0, err
	}
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	// This process lives as long as the container, and the manifest is most of its memory.
	i.Manifest = nil
	go debug.FreeOSMemory()
	exitCode, err = i.runBundle(ctx, config.stopSignal, options)
	return exitCode, errors.Join(err, deleteContainer(i.directory)) // The container outlives a killed runc.
}

func (i *instance) runBundle(ctx context.Context, stopSignal syscall.Signal, options RunOptions) (int, error) {
	containerID := getContainerID(i.directory)
	command := exec.Command(runtimeProgram, "run", "--bundle", i.directory, containerID)
	command.ExtraFiles = []*os.File{i.PinFile} // runc holds the pin, and does not pass it to the container.
	command.Stdin, command.Stdout, command.Stderr = options.Stdin, options.Stdout, options.Stderr
	// In a session of its own, runc receives a terminal's signals only once, through this process.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: unix.SIGTERM}
	if err := command.Start(); err != nil {
		return 0, err
	}
	waitResult := make(chan error, 1)
	go func() { waitResult <- command.Wait() }()
	cancellation := ctx.Done()
	var killTimer <-chan time.Time
	for {
		select {
		case received := <-options.Signals:
			// "runc run" does not forward every possible stopSignal. "runc kill" fails while the container is created.
			if received != unix.SIGTERM || callRuntime("kill", containerID, strconv.Itoa(int(stopSignal))) != nil {
				_ = command.Process.Signal(received) // It fails only if runc has exited.
			}
		case <-cancellation:
			cancellation, killTimer = nil, time.After(options.StopTimeout)
		case <-killTimer:
			if err := callRuntime("kill", containerID, "KILL"); err != nil {
				slog.Debug("retrying to kill a container that may still be starting", "error", err)
				killTimer = time.After(time.Second)
			}
		case err := <-waitResult:
			return getExitCode(err)
		}
	}
}

func getExitCode(waitErr error) (int, error) {
	exitErr, found := errors.AsType[*exec.ExitError](waitErr)
	if !found {
		return 0, waitErr
	}
	if status, found := exitErr.Sys().(syscall.WaitStatus); found && status.Signaled() {
		return signalExitCodeBase + int(status.Signal()), nil
	}
	return exitErr.ExitCode(), nil
}

// getContainerID derives runc's name for a container from the random suffix of its instance directory.
func getContainerID(directory string) string {
	return "wisp-" + directory[strings.LastIndexByte(directory, '-')+1:]
}

// deleteContainer removes the processes, cgroups and runc state of an instance, if it has any.
func deleteContainer(directory string) error {
	specPath := filepath.Join(directory, specFile)
	if _, err := os.Stat(specPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := callRuntime("delete", "--force", getContainerID(directory)); err != nil {
		return err
	}
	return os.RemoveAll(specPath)
}

func callRuntime(arguments ...string) error {
	if output, err := exec.Command(runtimeProgram, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", runtimeProgram, strings.Join(arguments, " "), err, bytes.TrimSpace(output))
	}
	return nil
}
