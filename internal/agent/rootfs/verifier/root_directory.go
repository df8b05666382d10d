package verifier

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// bindMount makes source visible at target in the verifier's root directory.
type bindMount struct {
	source, target string
	// flags are added to those of open_tree.
	flags uint
}

// enterRootDirectory reduces this process's private mount namespace to the store, the instance directories and the markers in
// memory, so that a quarantine can mark the instances that use the object. Only the store keeps its submounts: a copy of the
// caller's mounts could keep the layer, and so this process, alive for good.
func enterRootDirectory(storeDirectory string) (store.Location, error) {
	onDisk, inMemory := store.FindInstanceDirectories(storeDirectory)
	location := store.Location{
		Directory: "/store", InstanceDirectory: "/data/" + filepath.Base(onDisk), MemoryInstanceDirectory: "/run/" + filepath.Base(inMemory),
	}
	return location, pivotToNewRoot(storeDirectory, []bindMount{
		{source: storeDirectory, target: location.Directory, flags: unix.AT_RECURSIVE},
		{source: filepath.Dir(onDisk), target: filepath.Dir(location.InstanceDirectory)},
		{source: filepath.Dir(inMemory), target: filepath.Dir(location.MemoryInstanceDirectory)},
		{source: store.MemoryMarkerRoot, target: store.MemoryMarkerRoot},
	})
}

// pivotToNewRoot assembles the new root on mountPoint. It omits those of mounts whose source does not exist.
func pivotToNewRoot(mountPoint string, mounts []bindMount) error {
	clones := map[string]int{} // The new root may hide a source.
	for _, mount := range mounts {
		clone, err := unix.OpenTree(unix.AT_FDCWD, mount.source, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|mount.flags)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return fmt.Errorf("clone the mount of %s: %w", mount.source, err)
		}
		defer unix.Close(clone)
		clones[mount.target] = clone
	}

	if err := unix.Mount(processName, mountPoint, "tmpfs", 0, "mode=0700"); err != nil {
		return os.NewSyscallError("mount", err)
	}
	for target, clone := range clones {
		path := filepath.Join(mountPoint, target)
		if err := errors.Join(os.MkdirAll(path, 0o700), unix.MoveMount(clone, "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH)); err != nil {
			return fmt.Errorf("mount %s: %w", target, err)
		}
	}
	if err := os.Chdir(mountPoint); err != nil {
		return err
	}
	if err := unix.PivotRoot(".", "."); err != nil { // It mounts the former root on top of the new one.
		return os.NewSyscallError("pivot_root", err)
	}
	return os.NewSyscallError("umount", unix.Unmount(".", unix.MNT_DETACH))
}
