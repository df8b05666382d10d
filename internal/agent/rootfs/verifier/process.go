package verifier

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// init turns this process into a layer's if it was started as one. The directory is a separate argument, because JSON would
// change a name that is not UTF-8.
func init() {
	if len(os.Args) != 3 || os.Args[0] != processName {
		return
	}
	status := os.NewFile(statusDescriptor, "status")
	if err := serveLayer(os.Args[1], os.Args[2], status); err != nil {
		_, _ = status.WriteString(err.Error()) // Start also fails without a message.
		os.Exit(1)
	}
	os.Exit(0)
}

// serveLayer returns when the kernel ends the FUSE connection.
func serveLayer(encodedConfig, storeDirectory string, status *os.File) error {
	var config Config
	if err := json.Unmarshal([]byte(encodedConfig), &config); err != nil {
		return err
	}
	if signal.Ignore(unix.SIGPIPE); config.EndsWithCaller {
		signal.Ignore(unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT)
	}
	location, err := enterRootDirectory(storeDirectory)
	if err != nil {
		return fmt.Errorf("change the root directory: %w", err)
	}
	location.MountID = config.Store.MountID

	objects := store.NewAccessVerifier(location)
	startup := newStartupSet(objects, config.StartupKey)
	defer startup.writeChanges()
	// With passthrough, the filesystem would count as one of the two that Linux can stack, and containerd needs both for overlays.
	options := &fuse.MountOptions{DisabledCapabilities: fuse.CAP_PASSTHROUGH, DisableSplice: true, DisableReadDirPlus: true, DisableXAttrs: true}
	server, err := fuse.NewServer(newFilesystem(objects, startup), fmt.Sprintf("/dev/fd/%d", deviceDescriptor), options)
	if err != nil {
		return err
	}
	if _, err := status.WriteString(readyStatus); err != nil {
		return err
	}
	_ = status.Close() // The caller waits for the end of the pipe.

	go startup.verifyPreviousSet()
	go startup.recordAccesses()
	time.AfterFunc(store.BackgroundVerificationDelay, func() {
		objects.VerifyRemainingFiles(context.Background(), config.Manifest)
		debug.FreeOSMemory()
	})
	server.Serve()
	return nil
}
