package rootfs

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// If the disk refuses the marker of a mount, a process with another /run would collect its image once the disk is
// writable. So this program is started again, and holds the image's pin until it has written the marker.
const (
	pinHolderName       = "wisp-pin-holder"
	markerRetryInterval = 500 * time.Millisecond
)

// init turns this process into a pin holder if it was started as one.
func init() {
	if len(os.Args) == 3 && os.Args[0] == pinHolderName {
		retryMarker(os.Args[1], os.Args[2])
		os.Exit(0)
	}
}

// retryMarker returns when the instance in directory is marked, or is no longer mounted.
func retryMarker(dataDirectory, directory string) {
	imageStore, err := store.OpenExisting(dataDirectory)
	for isMounted := true; isMounted && err == nil && imageStore.MarkMemoryInstance(directory) != nil; {
		time.Sleep(markerRetryInterval)
		isMounted, err = isMountedAnywhere(directory)
	}
}

func (i *instance) startPinHolder() {
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{pinHolderName, filepath.Dir(i.manager.treesDirectory), i.directory}, Dir: "/",
		ExtraFiles: []*os.File{i.pin}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err := command.Start(); err != nil {
		slog.Warn("only processes with this /run will keep the mounted image", "error", err)
		return
	}
	go func() { _ = command.Wait() }() // The exit code has no meaning.
}
