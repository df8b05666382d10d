package rootfs

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

const (
	// writableDirectory is the entry of an instance directory that holds the upper and work directories.
	writableDirectory = "writable"
	// stackedDirectory is the temporary mount point of an overlay that becomes a lower layer.
	stackedDirectory = "image"
	// minWritableInodeCount is the space that the writable layer of a container needs to start.
	minWritableInodeCount = 256
)

// instance is a verified image and the private directory of one mount or container. That directory keeps the image
// and its layers from collection until neither a process nor a mount uses it.
type instance struct {
	manager   *Manager
	image     store.Image
	directory string
	lock      *os.File
	// isInMemory means that the data directory cannot hold a writable layer.
	isInMemory bool
}

// openInstance verifies an image and creates its instance. The caller must call closeInstance.
func (m *Manager) openInstance(ctx context.Context, reference string) (*instance, error) {
	if err := requireRoot(); err != nil {
		return nil, err
	}
	m.removeStaleInstances()
	pinned, err := m.store.PinImage(ctx, reference)
	if err != nil {
		return nil, err
	}
	defer pinned.Close()

	opened := &instance{manager: m, image: pinned.Image}
	onDisk, inMemory := m.store.InstanceDirectories()
	parent := onDisk
	if opened.isInMemory = !canHoldLayer(filepath.Dir(onDisk), minWritableInodeCount, 0); opened.isInMemory {
		parent = inMemory
	}
	if opened.lock, err = createLockedDirectory(parent, pinned.Image.Manifest.Hex()); err != nil {
		return nil, err
	}
	opened.directory = opened.lock.Name()
	return opened, nil
}

// closeInstance releases this process's lock. A mounted instance remains.
func (m *Manager) closeInstance(opened *instance) {
	opened.lock.Close()
	m.removeStaleInstances()
}

// removeStaleInstances removes the instances that neither a process nor a mount holds, whether they ended
// normally or by a crash.
func (m *Manager) removeStaleInstances() {
	directories, err := m.store.ListInstances()
	for _, directory := range directories {
		err = errors.Join(err, removeUnlessUsed(directory, func() (bool, error) { return releaseInstance(directory) }))
	}
	if err != nil && !errors.Is(err, unix.EROFS) {
		slog.Warn("cannot remove the files of ended mounts and containers", "error", err)
	}
}

// releaseInstance removes the container and the auxiliary mounts of an instance, unless it is still mounted.
func releaseInstance(directory string) (isUnused bool, err error) {
	if isUsed, err := releaseFormerPin(directory); isUsed || err != nil {
		return false, err
	}
	if err := deleteContainer(directory); err != nil {
		return false, err
	}
	if isUsed, err := isMountedAnywhere(directory); isUsed || err != nil {
		return false, err
	}
	for _, name := range []string{releaseDirectory, writableDirectory, stubsDirectory, stackedDirectory} {
		_ = unix.Unmount(filepath.Join(directory, name), unix.MNT_DETACH) // It fails if nothing is mounted there.
	}
	return true, nil
}

// releaseFormerPin protects a container or mount that release 1 started. That locks a file in the store, not its directory.
func releaseFormerPin(directory string) (isUsed bool, err error) {
	dataDirectory := filepath.Dir(filepath.Dir(directory))
	pinPath := filepath.Join(store.GetDirectory(dataDirectory), "pins", filepath.Base(directory))
	if err := removeUnlessUsed(pinPath, func() (bool, error) { return true, nil }); err != nil {
		return false, err
	}
	_, err = os.Lstat(pinPath)
	return err == nil, nil
}

// isMountedAnywhere reports whether the overlay of an instance is mounted in any mount namespace. An overlay locks its
// work directory until its last reference ends, and a second one with index=on is refused with EBUSY.
func isMountedAnywhere(directory string) (bool, error) {
	writable := filepath.Join(directory, writableDirectory)
	if _, err := os.Stat(filepath.Join(writable, workDirectory)); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}

	// The kernel logs each refusal, so the mounts of this namespace are looked up first.
	mounts, err := mountinfo.GetMounts(nil)
	if err != nil || slices.ContainsFunc(mounts, func(info *mountinfo.Info) bool { return info.Source == formatMountSource(directory) }) {
		return true, err
	}

	mountPoint := filepath.Join(writable, emptyDirectory)
	probe := overlay{source: "wisp-probe", features: "index=on", lowerDirectories: []string{mountPoint}, writableDirectory: writable, isReadOnly: true}
	err = runInMountNamespace(func() error {
		if err := probe.mountOn(mountPoint); err != nil {
			return err
		}
		return unix.Unmount(mountPoint, unix.MNT_DETACH)
	})
	switch {
	case errors.Is(err, unix.EBUSY):
		return true, nil
	case errors.Is(err, fs.ErrNotExist): // A crash interrupted the creation or removal of the instance.
		return false, nil
	}
	return false, err
}
