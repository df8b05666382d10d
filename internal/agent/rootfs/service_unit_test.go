package rootfs_test

import (
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
)

// notifierProgram sends each argument to $NOTIFY_SOCKET. busybox has no client for datagram sockets.
const notifierProgram = `package main

import ("os"; "syscall")

func main() {
	descriptor, _ := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_DGRAM, 0)
	for _, message := range os.Args[1:] {
		if err := syscall.Sendto(descriptor, []byte(message), 0, &syscall.SockaddrUnix{Name: os.Getenv("NOTIFY_SOCKET")}); err != nil {
			panic(err)
		}
	}
}`

func buildNotifier(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "notifier.go"), []byte(notifierProgram), 0o600))
	build := exec.CommandContext(t.Context(), "go", "build", "notifier.go")
	build.Dir, build.Env = directory, append(os.Environ(), "CGO_ENABLED=0")
	testenv.RunCommand(t, build)
	return readText(t, directory, "notifier")
}

// listenForNotifications returns the value of NOTIFY_SOCKET, and a function that receives a message and its sender.
func listenForNotifications(t *testing.T) (address string, receiveMessage func() (message string, processID int)) {
	address = "@" + t.TempDir() // The container's network namespace cannot reach an abstract socket.
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: address})
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	connection, err := socket.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, connection.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PASSCRED, 1))
	}))

	return address, func() (string, int) {
		require.NoError(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
		data, control := make([]byte, 4096), make([]byte, unix.CmsgSpace(unix.SizeofUcred))
		size, _, _, _, err := socket.ReadMsgUnix(data, control)
		require.NoError(t, err)
		controlMessages, err := unix.ParseSocketControlMessage(control)
		require.NoError(t, err)
		credentials, err := unix.ParseUnixCredentials(&controlMessages[0])
		require.NoError(t, err)
		return string(data[:size]), int(credentials.Pid)
	}
}

func TestRunRelaysNotificationsAsTheMainProcess(t *testing.T) {
	t.Parallel()
	image := buildBusyboxImage(t, `{"User": "robot"}`)
	image.AddFile(manifest.Entry{Path: "bin/notify", Mode: 0o755}, buildNotifier(t))
	address, receiveMessage := listenForNotifications(t)
	script := `notify "$(echo -e 'MAINPID=1\nREADY=1')" MAINPID=2 "" WATCHDOG=1 "STATUS=$WATCHDOG_USEC,$WATCHDOG_PID" && exec notify STOPPING=1`
	command := newFixture(t, image).newRunCommand(t, "--read-only", "--", "sh", "-c", script)
	command.Env = append(os.Environ(), "NOTIFY_SOCKET="+address, "WATCHDOG_USEC=4000000")
	testenv.RunCommand(t, command)

	for _, expected := range []string{"READY=1", "WATCHDOG=1", "STATUS=4000000,", "STOPPING=1"} {
		message, processID := receiveMessage()
		require.Equal(t, expected, message)
		require.Equal(t, command.Process.Pid, processID)
	}
}

func TestRunForwardsSignalsBeforeAnyNotification(t *testing.T) {
	t.Parallel()
	address, _ := listenForNotifications(t)
	command := newFixture(t, buildBusyboxImage(t, `{}`)).newRunCommand(t, "--", "sh", "-c", `trap "exit 0" TERM; `+waitScript)
	command.Env = append(os.Environ(), "NOTIFY_SOCKET="+address)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = output.Read(make([]byte, 64))
	require.NoError(t, err)

	require.NoError(t, command.Process.Signal(unix.SIGTERM))
	require.NoError(t, command.Wait())
}

func TestRunPassesTheDescriptorsOfSocketActivation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, buildBusyboxImage(t, `{}`))
	for listenPID, expected := range map[string]string{"$$": "1 1 2 a:b\n", "1": ""} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		run := f.newRunCommand(t, "--", "sh", "-c", `test -z "$LISTEN_FDS" || echo $$ $LISTEN_PID $LISTEN_FDS $LISTEN_FDNAMES >&4`)
		command := exec.CommandContext(t.Context(), "sh", append([]string{"-c", "LISTEN_PID=" + listenPID + ` exec "$@"`, "sh"}, run.Args...)...)
		command.Env, command.ExtraFiles = append(os.Environ(), "LISTEN_FDS=2", "LISTEN_FDNAMES=a:b"), []*os.File{reader, writer}
		testenv.RunCommand(t, command)

		require.NoError(t, writer.Close())
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual), "LISTEN_PID=%s", listenPID)
	}
}

func TestRunKeepsAnActivatedDescriptorNonblocking(t *testing.T) {
	t.Parallel()
	f := newFixture(t, buildBusyboxImage(t, `{}`))
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	socket := os.NewFile(uintptr(descriptor), "socket")
	defer socket.Close()
	command := exec.CommandContext(t.Context(), "sh", append([]string{"-c", `LISTEN_PID=$$ exec "$@"`, "sh"}, f.newRunCommand(t, "--", "sh", "-c", "exit").Args...)...)
	command.Env, command.ExtraFiles = append(os.Environ(), "LISTEN_FDS=1"), []*os.File{socket}
	testenv.RunCommand(t, command)

	flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
	require.NoError(t, err)
	require.NotZero(t, flags&unix.O_NONBLOCK)
}
