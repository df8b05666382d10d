package rootfs

import (
	"bytes"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// If the disk refuses the marker of a mount, a process with another /run would collect its image once the disk is
// writable. So this program is started again, and holds the image's pin until it has written the marker.
const (
	pinHolderName       = "wisp-pin-holder"
	markerRetryInterval = 500 * time.Millisecond
	// maxUnusedCount is the number of consecutive scans of /proc without a user. One scan can miss a process that forks and exits.
	maxUnusedCount = 3
)

// init turns this process into a pin holder if it was started as one.
func init() {
	if len(os.Args) == 3 && os.Args[0] == pinHolderName {
		retryMarker(os.Args[1], os.Args[2])
		os.Exit(0)
	}
}

// retryMarker returns when the instance in directory is marked, or is mounted for no process but pin holders.
func retryMarker(dataDirectory, directory string) {
	imageStore, err := store.OpenExisting(dataDirectory)
	unusedCount := 0
	for isMounted := true; isMounted && err == nil && imageStore.MarkMemoryInstance(directory) != nil; {
		time.Sleep(markerRetryInterval)
		isMounted, err = isMountedAnywhere(directory)
		if unusedCount++; hasMountUser(directory) {
			unusedCount = 0
		} else if unusedCount == maxUnusedCount {
			return
		}
	}
}

// hasMountUser reports whether a process other than a pin holder is in this mount namespace, has a bind mount of the
// namespace, or sees the overlay of the instance in directory. Otherwise only pin holders keep the namespace alive.
func hasMountUser(directory string) bool {
	namespace, err := os.Readlink("/proc/thread-self/ns/mnt")
	processes, _ := filepath.Glob("/proc/[0-9]*") // It fails only for a malformed pattern.
	return err != nil || slices.ContainsFunc(processes, func(process string) bool {
		arguments, _ := os.ReadFile(process + "/cmdline") // These reads fail if the process has exited.
		if bytes.HasPrefix(arguments, []byte(pinHolderName+"\x00")) {
			return false
		}
		processNamespace, _ := os.Readlink(process + "/ns/mnt")
		table, _ := os.ReadFile(process + "/mountinfo")
		return processNamespace == namespace || bytes.Contains(table, []byte(namespace)) || isInMountTables(process+"/mountinfo", directory)
	})
}

// markDescriptorsCloseOnExec keeps a child from inheriting the locks and pipes that this process has inherited.
func markDescriptorsCloseOnExec() {
	entries, _ := os.ReadDir("/proc/self/fd") // Without /proc, no pin holder starts.
	for _, entry := range entries {
		if descriptor, _ := strconv.Atoi(entry.Name()); descriptor > syscall.Stderr {
			syscall.CloseOnExec(descriptor)
		}
	}
}

func (i *instance) startPinHolder() {
	markDescriptorsCloseOnExec()
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{pinHolderName, filepath.Dir(i.manager.treesDirectory), i.directory}, Dir: "/",
		ExtraFiles: []*os.File{i.source.pinned.GetPinFile()}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err := command.Start(); err != nil {
		slog.Warn("only processes with this /run will keep the mounted image", "error", err)
		return
	}
	go func() { _ = command.Wait() }() // The exit code has no meaning.
}
