package rootfs

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/coreos/go-systemd/v22/activation"
	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"
)

const (
	// notifySocket is the entry of an instance directory that the container sees at containerNotifyPath.
	notifySocket        = "notify"
	containerNotifyPath = "/run/notify/notify.sock"
	// maxNotificationSize is the limit of systemd.
	maxNotificationSize = 4096
)

// relayedAssignments are those of sd_notify(3) that refer to no process or descriptor. systemd would look up a MAINPID of
// the container in its own PID namespace.
var relayedAssignments = []string{
	"READY", "RELOADING", "STOPPING", "MONOTONIC_USEC", "STATUS", "ERRNO", "BUSERROR", "VARLINKERROR", "EXIT_STATUS",
	"WATCHDOG", "WATCHDOG_USEC", "EXTEND_TIMEOUT_USEC",
}

// ServiceUnit is what systemd has passed to this process for the application. The zero value provides nothing.
type ServiceUnit struct {
	// notifyAddress, unless empty, is the value of NOTIFY_SOCKET.
	notifyAddress string
	// listenFiles are the descriptors of socket activation.
	listenFiles []*os.File
	// environment has the container's variables for both.
	environment []string
}

// TakeServiceUnit removes systemd's variables from the environment of this process, because an OCI runtime would act on
// them with the process IDs of the supervisor's namespace.
func TakeServiceUnit() ServiceUnit {
	unit := ServiceUnit{notifyAddress: os.Getenv("NOTIFY_SOCKET"), listenFiles: activation.Files(false)}
	if unit.notifyAddress != "" {
		unit.environment = append(unit.environment, "NOTIFY_SOCKET="+containerNotifyPath)
		if timeout, _ := daemon.SdWatchdogEnabled(false); timeout > 0 { // A malformed value disables the watchdog.
			unit.environment = append(unit.environment, fmt.Sprint("WATCHDOG_USEC=", timeout.Microseconds()))
		}
	}
	if len(unit.listenFiles) > 0 {
		unit.environment = append(unit.environment, "LISTEN_PID=1", fmt.Sprint("LISTEN_FDS=", len(unit.listenFiles)))
		if names := os.Getenv("LISTEN_FDNAMES"); names != "" {
			unit.environment = append(unit.environment, "LISTEN_FDNAMES="+names)
		}
	}

	for _, name := range []string{"NOTIFY_SOCKET", "WATCHDOG_USEC", "WATCHDOG_PID", "LISTEN_PID", "LISTEN_PIDFDID", "LISTEN_FDS", "LISTEN_FDNAMES"} {
		_ = os.Unsetenv(name) // It cannot fail on Linux.
	}
	return unit
}

// configureSpec adds the variables of u, and the socket of the notificationRelay of the instance in directory.
func (u ServiceUnit) configureSpec(spec *specs.Spec, directory string) {
	spec.Process.Env = MergeEnvironment(slices.Concat(spec.Process.Env, u.environment))
	if u.notifyAddress != "" {
		addBindMount(spec, filepath.Join(directory, notifySocket), containerNotifyPath, "rw")
	}
}

// notificationRelay sends a container's notifications to systemd from this process, which remains the unit's main process.
type notificationRelay struct {
	// descriptor is a blocking socket, so that a read after Close returns the queued messages and then zero bytes.
	descriptor int
	isClosed   atomic.Bool
	finished   chan struct{}
}

// startNotificationRelay creates notifySocket in instanceDirectory, and relays its messages to notifyAddress.
func startNotificationRelay(instanceDirectory *os.File, notifyAddress string) (*notificationRelay, error) {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	socketPath := filepath.Join(getDescriptorPath(instanceDirectory), notifySocket) // The real path may exceed a socket address.
	if err = unix.Bind(descriptor, &unix.SockaddrUnix{Name: socketPath}); err == nil {
		err = unix.Chmod(socketPath, 0o666) // The container may have any user. The directory excludes those of the host.
	}
	if err != nil {
		unix.Close(descriptor)
		return nil, fmt.Errorf("create the notification socket in %s: %w", instanceDirectory.Name(), err)
	}

	relay := &notificationRelay{descriptor: descriptor, finished: make(chan struct{})}
	go relay.relayMessages(notifyAddress)
	return relay, nil
}

func (r *notificationRelay) relayMessages(notifyAddress string) {
	defer close(r.finished)
	buffer := make([]byte, maxNotificationSize)
	for {
		// The kernel closes attached descriptors, which completes a BARRIER=1 after the earlier messages were relayed.
		size, _ := unix.Read(r.descriptor, buffer) // Only a signal makes it fail.
		if size == 0 && r.isClosed.Load() {
			return
		}
		if err := sendNotification(notifyAddress, string(buffer[:max(size, 0)])); err != nil {
			slog.Warn("cannot relay a notification to systemd", "address", notifyAddress, "error", err)
		}
	}
}

// sendNotification sends the relayedAssignments of message, if it has any.
func sendNotification(notifyAddress, message string) error {
	isLineBreak := func(character rune) bool { return character == '\n' || character == '\r' } // systemd splits at both.
	assignments := slices.DeleteFunc(strings.FieldsFunc(message, isLineBreak), func(assignment string) bool {
		name, _, _ := strings.Cut(assignment, "=")
		return !slices.Contains(relayedAssignments, name)
	})
	if len(assignments) == 0 {
		return nil
	}

	connection, err := net.Dial("unixgram", notifyAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	_, err = connection.Write([]byte(strings.Join(assignments, "\n")))
	return err
}

// Close returns once the messages that the container has sent are relayed.
func (r *notificationRelay) Close() {
	r.isClosed.Store(true)
	_ = unix.Shutdown(r.descriptor, unix.SHUT_RD) // It cannot fail for a Unix socket.
	<-r.finished
	unix.Close(r.descriptor)
}
