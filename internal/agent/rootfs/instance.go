package rootfs

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

const (
	// writableDirectory is the entry of an instance directory that holds the upper and work directories.
	writableDirectory = "writable"
	// stackedDirectory is the temporary mount point of an overlay that becomes a lower layer.
	stackedDirectory = "image"
	// memoryDirectory is the temporary mount point of a tmpfs for the writable layer.
	memoryDirectory = "memory"
	// minWritableInodeCount is the space that the writable layer of a container needs to start.
	minWritableInodeCount = 256
)

// instance is a verified image and the private directory of one mount or container. That directory keeps the image
// and its layers from collection until neither a process nor a mount uses it.
type instance struct {
	manager   *Manager
	image     store.Image
	source    *imageSource
	directory string
	lock      *os.File
	// isInMemory means that the data directory cannot hold a writable layer.
	isInMemory bool
	// lacksMarker means that store.MarkMemoryInstance has failed.
	lacksMarker bool
	// pinLayer, unless empty, is the directory that mountUnmarkedImage adds below the store.
	pinLayer string
	// hasStarted means that the container may have run, so its start must not be repeated.
	hasStarted bool
}

// useInstance verifies an image and calls use with a new instance, which remains afterwards if it is mounted.
func (m *Manager) useInstance(ctx context.Context, request startRequest, use func(*instance) error) error {
	err := m.tryInstance(ctx, request, use)
	if errors.Is(err, errVerifierPreventsIndex) {
		slog.Warn("verifying the whole image before its start", "cause", errVerifierPreventsIndex)
		request.verifiesOnAccess = false
		return m.tryInstance(ctx, request, use)
	}
	return err
}

// tryInstance is useInstance with the verification that request selects. If the disk refuses a write, it repeats use in memory:
// statfs shows neither a filesystem error nor a lack of metadata space. It also uses memory for a read-only container of an image
// with large xattrs.
func (m *Manager) tryInstance(ctx context.Context, request startRequest, use func(*instance) error) (err error) {
	if err := requireRoot(); err != nil {
		return err
	}
	m.removeStaleInstances()
	defer m.removeStaleInstances()
	source, err := m.openSource(ctx, request)
	if err != nil {
		return err
	}
	defer source.Close()
	defer func() {
		if err != nil || request.container != nil {
			source.stopVerifier()
		}
	}()
	template := instance{manager: m, image: source.pinned.Image, source: source}

	onDisk, inMemory := m.store.InstanceDirectories()
	prefersMemory := request.container != nil && request.container.IsReadOnly && len(source.largeXattrEntries) > 0
	if !prefersMemory && canHoldLayer(filepath.Dir(onDisk), minWritableInodeCount, 0) {
		created := template
		if err := created.useDirectory(onDisk, use); created.hasStarted || !isWriteFailure(err) {
			return err
		}
		if source.verifier != nil { // It serves only one mount.
			source.stopVerifier()
			if err := m.prepareVerification(ctx, request, source); err != nil {
				return err
			}
		}
	}
	created := template
	created.isInMemory = true
	return created.useDirectory(inMemory, use)
}

var writeFailures = []error{unix.EROFS, unix.ENOSPC, unix.EDQUOT, unix.EIO}

func isWriteFailure(err error) bool {
	return slices.ContainsFunc(writeFailures, func(cause error) bool { return errors.Is(err, cause) })
}

// useDirectory creates the directory of i in parent, and holds its lock while use runs.
func (i *instance) useDirectory(parent string, use func(*instance) error) (err error) {
	if i.lock, err = createLockedDirectory(parent, i.image.Manifest.Hex()); err != nil {
		return err
	}
	defer i.lock.Close()
	i.directory = i.lock.Name()

	if i.isInMemory {
		i.lacksMarker = i.manager.store.MarkMemoryInstance(i.directory) != nil // A disk that refuses this must still start its images.
	}
	if i.source.verifier != nil {
		if err := i.createFlag(store.OnAccessFile); err != nil {
			return err
		}
	}
	return use(i)
}

// getFormerLinkPath returns the symlink that release 3 creates for the instance in directory.
func (m *Manager) getFormerLinkPath(directory string) string {
	return filepath.Join(m.store.FormerInstanceDirectory(), filepath.Base(directory))
}

// removeStaleInstances removes the instances that neither a process nor a mount holds, whether they ended
// normally or by a crash.
func (m *Manager) removeStaleInstances() {
	directories, err := m.store.ListInstances()
	for _, directory := range directories {
		err = errors.Join(err, removeUnlessUsed(directory, func() (bool, error) { return m.releaseInstance(directory) }))
	}
	_, markerErr := m.store.PruneMemoryMarkers()
	if err = errors.Join(err, markerErr); err != nil && !errors.Is(err, unix.EROFS) {
		slog.Warn("cannot remove the files of ended mounts and containers", "error", err)
	}
}

// releaseInstance removes the container and the auxiliary mounts of an instance, unless it is still mounted.
func (m *Manager) releaseInstance(directory string) (isUnused bool, err error) {
	if isUsed, err := releaseFormerPin(directory); isUsed || err != nil {
		return false, err
	}
	if err := deleteContainer(directory); err != nil {
		return false, err
	}
	if isUsed, err := isMountedAnywhere(directory); isUsed || err != nil {
		return false, err
	}
	for _, name := range []string{releaseDirectory, writableDirectory, stubsDirectory, stackedDirectory, memoryDirectory, xattrsDirectory, pinDirectory} {
		_ = unix.Unmount(filepath.Join(directory, name), unix.MNT_DETACH) // It fails if nothing is mounted there.
	}
	if target, _ := os.Readlink(m.getFormerLinkPath(directory)); target != "" {
		return true, os.RemoveAll(m.getFormerLinkPath(directory))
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
		_, err := os.Stat(writable) // Another namespace may have a tmpfs on it.
		return err == nil && isInMountTables("/proc/[0-9]*/mountinfo", directory), nil
	}
	if isInMountTables("/proc/thread-self/mountinfo", directory) { // This spares a probe, whose refusal the kernel logs.
		return true, nil
	}

	mountPoint := filepath.Join(writable, emptyDirectory)
	probe := overlay{source: "wisp-probe", features: "index=on", lowerDirectories: []string{mountPoint}, writableDirectory: writable, isReadOnly: true}
	err := runInMountNamespace(func() error {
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
	case errors.Is(err, unix.ENOSPC), errors.Is(err, unix.EDQUOT): // The kernel takes the lock before it writes.
		return false, nil
	case errors.Is(err, unix.ESTALE), errors.Is(err, unix.ENODATA): // It also does before it finds that an index has been copied.
		return false, nil
	}
	return false, err
}

// isInMountTables reports whether a mountinfo file that matches pattern has the overlay of the instance in directory.
func isInMountTables(pattern, directory string) bool {
	paths, _ := filepath.Glob(pattern) // It fails only for a malformed pattern.
	return slices.ContainsFunc(paths, func(path string) bool {
		table, _ := os.ReadFile(path) // It fails if the process has exited.
		source := " - overlay " + formatMountSource(directory)
		return bytes.Contains(table, []byte(source+" ")) || bytes.Contains(table, []byte(source+"."))
	})
}
