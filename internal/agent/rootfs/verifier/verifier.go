// Package verifier provides the overlay layer that verifies each file of an image when it is first looked up.
//
// The layer is a FUSE filesystem without files, directly above the store. overlayfs looks up a stub's redirect, "/objects/ab/HEX",
// in each lower layer in order. This layer verifies that object and then answers that it is absent, so the lookup continues in
// the store, and no read passes through FUSE. Every other answer fails the lookup, and so does the end of the layer's process.
// It must never be a data-only layer, whose errors the kernel ignores. See journal/verification-on-access.md.
package verifier

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	processName = "wisp-verifier"
	// The process receives /dev/fuse, and a pipe to which it writes readyStatus or an error message.
	deviceDescriptor, statusDescriptor = 3, 4
	readyStatus                        = "ready"
	startTimeout                       = 10 * time.Second
	exitTimeout                        = time.Second
)

// Config is the argument of the layer's process.
type Config struct {
	Store store.Location
	// Manifest is verified in the background.
	Manifest object.Digest
	// StartupKey identifies the starts that are likely to access the same files.
	StartupKey object.Digest
	// EndsWithCaller means that the caller will call Stop. The process then logs to the caller's standard error, and ignores
	// SIGTERM, which systemd may send to it together with the application. Otherwise it shares nothing with the caller.
	EndsWithCaller bool
}

// Layer is the filesystem and its process, which exits when the filesystem has no more user.
type Layer struct {
	// mount is detached until MountOn, and nil after it.
	mount   *os.File
	process *os.Process
	exited  chan struct{}
}

// Start returns a layer that answers requests. It fails without FUSE. Call MountOn or Stop next.
func Start(config Config) (*Layer, error) {
	descriptor, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/fuse (needs CONFIG_FUSE_FS): %w", err)
	}
	device := os.NewFile(uintptr(descriptor), "/dev/fuse")
	defer device.Close() // With only the process's descriptor left, its end fails all requests.

	layer := &Layer{exited: make(chan struct{})}
	if layer.mount, err = createMount(descriptor); err != nil {
		return nil, fmt.Errorf("mount a FUSE filesystem: %w", err)
	}
	if err := layer.startProcess(config, device); err != nil {
		layer.Stop()
		return nil, fmt.Errorf("start %s: %w", processName, err)
	}
	return layer, nil
}

func createMount(device int) (*os.File, error) {
	filesystem, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(filesystem)
	for name, value := range map[string]string{"source": processName, "fd": strconv.Itoa(device), "rootmode": "40000", "user_id": "0", "group_id": "0"} {
		err = errors.Join(err, unix.FsconfigSetString(filesystem, name, value))
	}
	if err = errors.Join(err, unix.FsconfigSetFlag(filesystem, "allow_other"), unix.FsconfigCreate(filesystem)); err != nil {
		return nil, os.NewSyscallError("fsconfig", err)
	}
	mount, err := unix.Fsmount(filesystem, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NODEV)
	if err != nil {
		return nil, os.NewSyscallError("fsmount", err)
	}
	return os.NewFile(uintptr(mount), processName), nil
}

func (l *Layer) startProcess(config Config, device *os.File) error {
	encodedConfig, err := json.Marshal(config)
	if err != nil {
		return err
	}
	statusReader, statusWriter, err := os.Pipe()
	if err != nil {
		return err
	}
	defer statusReader.Close()
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{processName, string(encodedConfig), config.Store.Directory}, Env: []string{}, Dir: "/",
		ExtraFiles: []*os.File{device, statusWriter}, SysProcAttr: &syscall.SysProcAttr{Setsid: true, Unshareflags: unix.CLONE_NEWNS},
	}
	if config.EndsWithCaller {
		command.Stderr = os.Stderr
	}
	if err := errors.Join(command.Start(), statusWriter.Close()); err != nil {
		return err
	}
	l.process = command.Process
	go func() {
		defer close(l.exited)
		_ = command.Wait() // The exit code has no meaning.
	}()

	_ = statusReader.SetReadDeadline(time.Now().Add(startTimeout)) // A pipe supports deadlines.
	status, err := io.ReadAll(statusReader)
	if err == nil && string(status) != readyStatus {
		return fmt.Errorf("it has exited with the status %q", status)
	}
	return err
}

// MountOn attaches the layer to directory. It works once.
func (l *Layer) MountOn(directory string) error {
	defer l.closeMount()
	return os.NewSyscallError("move_mount", unix.MoveMount(int(l.mount.Fd()), "", unix.AT_FDCWD, directory, unix.MOVE_MOUNT_F_EMPTY_PATH))
}

func (l *Layer) closeMount() {
	_ = l.mount.Close() // It fails only for nil.
	l.mount = nil
}

// Kill fails all present and later lookups. A process that waits for one of them may not be killable until then.
func (l *Layer) Kill() {
	_ = l.process.Kill() // It fails if the process has exited.
}

// Stop ends the process of a layer that is no longer mounted.
func (l *Layer) Stop() {
	if l.closeMount(); l.process == nil {
		return
	}
	select {
	case <-l.exited:
	case <-time.After(exitTimeout):
		l.Kill()
	}
}
