package rootfs

import (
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
}

// runSupervisor starts the container and returns its exit code.
func runSupervisor(config supervisorConfig) (exitCode int, err error) {
	unitSignals := make(chan os.Signal, 1)
	signal.Notify(unitSignals, unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT)
	unix.CloseOnExec(controlDescriptor)
	unix.CloseOnExec(lockDescriptor)
	if err := unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NOEXEC|unix.MS_NODEV, ""); err != nil {
		return 0, fmt.Errorf("mount /proc: %w", err)
	}
	if err := enterSupervisorCgroup(config.Cgroup); err != nil {
		return 0, err
	}

	// A detached runc cannot repeat the signals of systemd. One in the foreground relays a terminal.
	command := exec.Command(config.Runtime, "run", "--bundle", config.Directory, "--pid-file", filepath.Join(config.Directory, pidFile),
		"--detach="+strconv.FormatBool(!config.HasTerminal), formatMountSource(config.Directory))
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := command.Start(); err != nil {
		return 0, err
	}
	go relaySignals(config, command.Process, unitSignals)

	// The container may exit before runc does.
	exitCodes, awaitedID := map[int]int{}, command.Process.Pid
	for {
		if exitCode, hasExited := exitCodes[awaitedID]; !hasExited {
			err = reapChild(exitCodes)
		} else if exitCode != 0 || config.HasTerminal || awaitedID != command.Process.Pid {
			return exitCode, nil
		} else {
			awaitedID, err = readContainerProcessID(config.Directory)
		}
		if err != nil {
			return 0, err
		}
	}
}

func reapChild(exitCodes map[int]int) error {
	var status syscall.WaitStatus
	processID, err := syscall.Wait4(-1, &status, 0, nil)
	if err == nil {
		exitCodes[processID] = convertWaitStatus(status)
	} else if err != unix.EINTR { //nolint:errorlint // Wait4 returns a bare errno.
		return os.NewSyscallError("wait4", err)
	}
	return nil
}

func convertWaitStatus(status syscall.WaitStatus) int {
	if status.Signaled() {
		return signalExitCodeBase + int(status.Signal())
	}
	return status.ExitStatus()
}

func readContainerProcessID(directory string) (int, error) {
	content, err := os.ReadFile(filepath.Join(directory, pidFile))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(content)))
}

// relaySignals passes the signals of "wisp run" to the container, and exits the process when "wisp run" has ended.
func relaySignals(config supervisorConfig, runtime *os.Process, unitSignals <-chan os.Signal) {
	control, request := os.NewFile(controlDescriptor, "control"), make([]byte, 1)
	for {
		if _, err := io.ReadFull(control, request); err != nil {
			os.Exit(signalExitCodeBase + int(unix.SIGKILL))
		}

		processID := waitForContainerProcess(config.Directory)
		switch requested := syscall.Signal(request[0]); {
		case requested == unix.SIGWINCH && config.HasTerminal:
			_ = runtime.Signal(requested) // runc resizes the terminal. Each call fails only if its process has exited.
		case requested != stopRequest:
			_ = unix.Kill(processID, requested)
		case !hasReceivedUnitSignal(processID, unitSignals):
			_ = unix.Kill(processID, config.StopSignal)
		case config.StopSignal != unix.SIGTERM:
			slog.Warn("systemd sent SIGTERM to the container in place of its stop signal: set KillMode=mixed in the unit", "stop_signal", unix.SignalName(config.StopSignal))
		}
	}
}

// waitForContainerProcess returns once runc has created the process. If runc fails, the supervisor exits instead.
func waitForContainerProcess(directory string) int {
	for {
		if processID, err := readContainerProcessID(directory); err == nil {
			return processID
		}
		time.Sleep(10 * time.Millisecond)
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
