package snapshotter

// containerd mounts a container's overlay some time after the snapshotter has returned its lower directories. So the path of an
// image must show that image or not exist, also while its mount is replaced:
//
//	fs/               the snapshot's directory, with a tmpfs
//	fs/current        a symlink to GENERATION/root
//	fs/GENERATION/    a tmpfs. Once it is detached, overlayfs refuses a lookup that has already entered it
//	fs/GENERATION/root

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/containerd/containerd/v2/core/mount"
	"golang.org/x/sys/unix"
)

const currentLinkName = "current"

// getImagePath returns the path of the image that is mounted for the snapshot with directory.
func getImagePath(directory string) string { return filepath.Join(directory, currentLinkName) }

// hasImageMount reports whether replaceImageMount has succeeded for directory. Releases up to 4 mount an image on directory itself.
func hasImageMount(directory string) bool {
	var filesystem unix.Statfs_t
	if unix.Statfs(directory, &filesystem) != nil || filesystem.Type != unix.TMPFS_MAGIC {
		return false
	}
	_, err := os.Readlink(getImagePath(directory))
	return err == nil
}

// replaceImageMount calls mountOn for a new mount point, and then atomically makes that the result of getImagePath.
// After a failure, the previous mount stays.
func replaceImageMount(directory string, mountOn func(mountPoint string) error) error {
	if !hasImageMount(directory) {
		if err := mount.UnmountAll(directory, unix.MNT_DETACH); err != nil {
			return err
		}
		if err := mountTmpfs(directory); err != nil {
			return err
		}
	}

	target := filepath.Join(rand.Text(), "root")
	link := filepath.Join(directory, rand.Text())
	err := mountTmpfs(filepath.Join(directory, filepath.Dir(target)))
	if err == nil {
		err = mountOn(filepath.Join(directory, target))
	}
	if err == nil {
		err = os.Symlink(target, link)
	}
	if err == nil {
		err = os.Rename(link, getImagePath(directory))
	}
	return errors.Join(err, removeOtherGenerations(directory))
}

func mountTmpfs(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "mode=755"); err != nil {
		return fmt.Errorf("mount tmpfs on %s: %w", directory, err)
	}
	return nil
}

// removeOtherGenerations leaves only the current link and its target. A running container keeps its image.
func removeOtherGenerations(directory string) error {
	target, _ := os.Readlink(getImagePath(directory)) // The first mount may have failed.
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if name := entry.Name(); name != currentLinkName && name != filepath.Dir(target) {
			path := filepath.Join(directory, name)
			_ = unix.Unmount(path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) // The removal fails if a mount remains.
			err = errors.Join(err, os.Remove(path))                      // It also detaches the copies in other mount namespaces.
		}
	}
	return err
}

// redirectMounts replaces directory, which is that of an image snapshot or empty, with the path of its image.
func redirectMounts(mounts []mount.Mount, directory string) []mount.Mount {
	if directory == "" {
		return mounts
	}
	for index := range mounts {
		if mounts[index].Source == directory {
			mounts[index].Source = getImagePath(directory)
		}
		for optionIndex, option := range mounts[index].Options {
			list, isLower := strings.CutPrefix(option, "lowerdir=")
			layers := filepath.SplitList(list)
			if layerIndex := slices.Index(layers, directory); isLower && layerIndex >= 0 {
				layers[layerIndex] = getImagePath(directory)
				mounts[index].Options[optionIndex] = "lowerdir=" + strings.Join(layers, ":")
			}
		}
	}
	return mounts
}
