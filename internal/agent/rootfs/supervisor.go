package rootfs

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The supervisor is this program, started again as PID 1 of a PID namespace that contains runc and the container. It
// dies with "wisp run", and the kernel then kills that namespace. So no signal or crash leaves a container behind.

const (
	supervisorName = "wisp-supervisor"
	// controlDescriptor delivers one byte for each signal to pass on. lockDescriptor holds the instance's lock.
	controlDescriptor = 3
	lockDescriptor    = 4
	// statusDescriptor receives one byte after the runtime's "create" has succeeded, and before its "start".
	statusDescriptor = 5
	// firstListenDescriptor starts the supervisorConfig.ListenFileCount descriptors of socket activation.
	firstListenDescriptor = 6
	// stopRequest, in place of a signal number, selects the image's stop signal.
	stopRequest = 0
	// unitSignalDelay is how long a stop request waits for the SIGTERM that systemd may be sending to the whole unit.
	unitSignalDelay = 100 * time.Millisecond
	pidFile         = "pid"
	// signalExitCodeBase plus a signal's number is the exit code of a process that the signal killed.
	signalExitCodeBase = 128
)

// supervisorConfig is the supervisor's only argument.
type supervisorConfig struct {
	Runtime, Directory, Cgroup string
	StopSignal                 syscall.Signal
	HasTerminal                bool
	ListenFileCount            int
}

// runSupervisor starts the container and returns its exit code.
func runSupervisor(config supervisorConfig) (exitCode int, err error) {
	unitSignals := make(chan os.Signal, 1)
	signal.Notify(unitSignals, unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT)
	for descriptor := controlDescriptor; descriptor < firstListenDescriptor+config.ListenFileCount; descriptor++ {
		unix.CloseOnExec(descriptor)
	}
	if err := unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NOEXEC|unix.MS_NODEV, ""); err != nil {
		return 0, fmt.Errorf("mount /proc: %w", err)
	}
	if err := enterSupervisorCgroup(config.Cgroup); err != nil {
		return 0, err
	}

	processID, exitCode, err := startContainer(config)
	if exitCode != 0 || err != nil {
		return exitCode, err
	}
	go relaySignals(processID, config.StopSignal, unitSignals)

	for { // The container has become a child of this process.
		var status syscall.WaitStatus
		if exitedID, err := syscall.Wait4(-1, &status, 0, nil); exitedID == processID {
			return convertWaitStatus(status), nil
		} else if err != nil && !errors.Is(err, unix.EINTR) {
			return 0, os.NewSyscallError("wait4", err)
		}
	}
}

// startContainer returns the container's process, or the exit code of the runtime, which has then reported its failure.
// It avoids "run", in which runc would repeat the signals of systemd, and which NVIDIA's runtime passes on unmodified.
func startContainer(config supervisorConfig) (processID, exitCode int, err error) {
	containerID, pidPath := formatMountSource(config.Directory), filepath.Join(config.Directory, pidFile)
	creation := []string{"create", "--bundle", filepath.Join(config.Directory, bundleDirectory), "--pid-file", pidPath}
	if config.HasTerminal {
		creation = append(creation, "--console-socket", fmt.Sprintf("/proc/1/fd/%d/%s", lockDescriptor, consoleSocket))
	}
	var listenFiles []*os.File
	for index := range config.ListenFileCount {
		file := os.NewFile(uintptr(firstListenDescriptor+index), "listener")
		defer file.Close()
		listenFiles = append(listenFiles, file)
	}
	if len(listenFiles) > 0 {
		creation = append(creation, "--preserve-fds", strconv.Itoa(len(listenFiles)))
	}
	restoreFlags, err := saveStatusFlags(firstListenDescriptor, config.ListenFileCount) // runc clears O_NONBLOCK.
	if err != nil {
		return 0, 0, err
	}
	if exitCode, err = callRuntime(config.Runtime, listenFiles, append(creation, containerID)...); exitCode != 0 || err != nil {
		return 0, exitCode, err
	}
	if err := restoreFlags(); err != nil {
		return 0, 0, err
	}

	content, err := os.ReadFile(pidPath)
	if err == nil {
		processID, err = strconv.Atoi(strings.TrimSpace(string(content)))
	}
	if err != nil {
		return 0, 0, err
	}
	if err := moveToOwnHybridCgroup(processID); err != nil {
		slog.Warn("systemd will not list the container's processes", "error", err)
	}
	if _, err := unix.Write(statusDescriptor, []byte{0}); err != nil {
		return 0, 0, fmt.Errorf("report the creation of container %s: %w", containerID, err)
	}
	exitCode, err = callRuntime(config.Runtime, nil, "start", containerID)
	return processID, exitCode, err
}

// saveStatusFlags returns a function that restores the file status flags of count consecutive descriptors, which all of their copies share.
func saveStatusFlags(firstDescriptor, count int) (restore func() error, err error) {
	flags := make([]int, count)
	for index := range flags {
		if flags[index], err = unix.FcntlInt(uintptr(firstDescriptor+index), unix.F_GETFL, 0); err != nil {
			return nil, os.NewSyscallError("fcntl F_GETFL", err)
		}
	}
	return func() error {
		for index, saved := range flags {
			if _, err := unix.FcntlInt(uintptr(firstDescriptor+index), unix.F_SETFL, saved); err != nil {
				return os.NewSyscallError("fcntl F_SETFL", err)
			}
		}
		return nil
	}, nil
}

func callRuntime(runtime string, extraFiles []*os.File, arguments ...string) (exitCode int, err error) {
	command := exec.Command(runtime, arguments...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.ExtraFiles = extraFiles
	if err := command.Run(); err == nil || command.ProcessState == nil {
		return 0, err
	}
	return max(command.ProcessState.ExitCode(), 1), nil
}

func convertWaitStatus(status syscall.WaitStatus) int {
	if status.Signaled() {
		return signalExitCodeBase + int(status.Signal())
	}
	return status.ExitStatus()
}

// relaySignals passes the signals of "wisp run" to the container, and exits the process when "wisp run" has ended.
func relaySignals(processID int, stopSignal syscall.Signal, unitSignals <-chan os.Signal) {
	control, request := os.NewFile(controlDescriptor, "control"), make([]byte, 1)
	for {
		if _, err := io.ReadFull(control, request); err != nil {
			os.Exit(signalExitCodeBase + int(unix.SIGKILL))
		}

		switch requested := syscall.Signal(request[0]); {
		case requested != stopRequest:
			_ = unix.Kill(processID, requested) // Both calls fail only if the container has exited.
		case !hasReceivedUnitSignal(processID, unitSignals):
			_ = unix.Kill(processID, stopSignal)
		case stopSignal != unix.SIGTERM:
			slog.Warn("systemd sent SIGTERM to the container in place of its stop signal: set KillMode=mixed in the unit", "stop_signal", unix.SignalName(stopSignal))
		}
	}
}

// hasReceivedUnitSignal reports whether the container is already stopping, because its whole cgroup received SIGTERM, as
// under systemd's default KillMode, and it has a handler for that. The kernel discards what a PID 1 does not handle.
func hasReceivedUnitSignal(processID int, unitSignals <-chan os.Signal) bool {
	select {
	case received := <-unitSignals:
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID)) // It fails if the process has exited.
		var handled uint64
		_, mask, _ := strings.Cut(string(status), "\nSigCgt:")
		_, err := fmt.Sscanf(mask, "%x", &handled)
		return received == unix.SIGTERM && err == nil && handled&(1<<(unix.SIGTERM-1)) != 0
	case <-time.After(unitSignalDelay):
		return false
	}
}
