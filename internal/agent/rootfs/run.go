package rootfs

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/osthread"
)

const (
	runtimeProgram = "runc"
	// specFile and rootDirectory are the entries of an instance directory that make it a runc bundle.
	specFile      = "config.json"
	rootDirectory = "rootfs"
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
// It needs root. The container stays in the cgroup of this process, and is killed if this process is. The next Mount,
// Unmount or Run then removes its files.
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
	config, err := i.manager.loadImageConfig(ctx, i.image)
	if err != nil {
		return 0, err
	}
	supervisor := supervisorConfig{Runtime: runtimeProgram, Directory: i.directory, StopSignal: config.stopSignal, HasTerminal: options.HasTerminal}
	if supervisor.Cgroup, err = selectInstanceCgroup(i.directory); err != nil {
		return 0, err
	}

	mountPoint := filepath.Join(i.directory, rootDirectory)
	if err := os.Mkdir(mountPoint, 0o700); err != nil {
		return 0, err
	}
	// runc creates mount points in the root filesystem before it makes it read-only.
	if err := i.mountImage(ctx, mountPoint, MountOptions{}); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, unix.Unmount(mountPoint, unix.MNT_DETACH), os.Remove(mountPoint)) }()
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
func (i *instance) runSupervised(ctx context.Context, config supervisorConfig, options RunOptions) (int, error) {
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

	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{supervisorName, string(encodedConfig)}, ExtraFiles: []*os.File{controlReader, i.lock},
		// In a session of its own, it receives a terminal's signals only once, through this process.
		SysProcAttr: &syscall.SysProcAttr{Setsid: true, Pdeathsig: unix.SIGKILL, Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNS},
	}
	if err := connectStreams(command, options); err != nil {
		return 0, err
	}
	if err := command.Start(); err != nil {
		return 0, fmt.Errorf("start the supervisor in a new PID namespace: %w", err)
	}
	return waitForSupervisor(ctx, command, control, options)
}

// connectStreams gives a container without a terminal pipes, because runc changes the owner of the descriptors that it
// passes on, and because /dev/stdout cannot be opened if it is a socket of the journal.
func connectStreams(command *exec.Cmd, options RunOptions) error {
	command.Stdout, command.Stderr = options.Stdout, options.Stderr
	if options.HasTerminal {
		command.Stdin = options.Stdin
		return nil
	}

	for _, output := range []*io.Writer{&command.Stdout, &command.Stderr} {
		if *output != nil {
			*output = struct{ io.Writer }{*output}
		}
	}
	if options.Stdin == nil {
		return nil
	}
	input, err := command.StdinPipe() // Unlike with command.Stdin, Wait does not wait for the end of the input.
	if err == nil {
		go func() {
			defer input.Close()
			_, _ = io.Copy(input, options.Stdin) // It fails if the container exits first.
		}()
	}
	return err
}

func waitForSupervisor(ctx context.Context, command *exec.Cmd, control io.Writer, options RunOptions) (int, error) {
	waitResult := make(chan error, 1)
	go func() { waitResult <- command.Wait() }()
	cancellation := ctx.Done()
	var killTimer <-chan time.Time
	for {
		select {
		case received := <-options.Signals:
			request, _ := received.(syscall.Signal)
			if request == unix.SIGTERM {
				request = stopRequest
			}
			_, _ = control.Write([]byte{byte(request)}) // This and Kill fail only if the supervisor has exited.
		case <-cancellation:
			cancellation, killTimer = nil, time.After(options.StopTimeout)
		case <-killTimer:
			_ = command.Process.Kill()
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
	specPath := filepath.Join(directory, specFile)
	content, err := os.ReadFile(specPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}

	command := exec.Command(runtimeProgram, "delete", "--force", formatMountSource(directory))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, bytes.TrimSpace(output))
	}
	var spec specs.Spec // A power loss may have torn the file, but has then also removed the cgroups.
	if json.Unmarshal(content, &spec) == nil && spec.Linux != nil && spec.Linux.CgroupsPath != "" {
		if err := removeInstanceCgroup(path.Dir(spec.Linux.CgroupsPath)); err != nil {
			return err
		}
	}
	return os.Remove(specPath)
}
