package rootfs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// lowerLayerFile, in the directory of an instance, stands for MountOptions.IsLowerLayer.
const lowerLayerFile = "lower-layer"

// createFlag creates an empty file in the directory of i.
func (i *instance) createFlag(name string) error {
	return os.WriteFile(filepath.Join(i.directory, name), nil, 0o600)
}

// ListDamagedInstances returns the mounts and containers that existed when a file or layer of their image was found to be damaged.
func (m *Manager) ListDamagedInstances(ctx context.Context) ([]store.DamagedInstance, error) {
	damaged, err := m.store.ListDamagedInstances(ctx)
	if requireRoot() != nil {
		damaged = slices.DeleteFunc(damaged, func(candidate store.DamagedInstance) bool { return hasInstanceEnded(candidate.Path) })
	} else if len(damaged) > 0 {
		m.removeStaleInstances()
		damaged, err = m.store.ListDamagedInstances(ctx)
	}
	return slices.DeleteFunc(damaged, func(candidate store.DamagedInstance) bool { return isIdleLowerLayer(candidate.Path) }), err
}

// hasInstanceEnded is for a process without root, which can neither open nor remove directory. It reports whether no process locks
// or has mounted that instance, and is false if /proc hides other users' processes.
func hasInstanceEnded(directory string) bool {
	var stat unix.Stat_t
	locks, err := os.ReadFile("/proc/locks")
	if errors.Join(err, unix.Stat(directory, &stat), unix.Access("/proc/1/mountinfo", unix.R_OK)) != nil {
		return false
	}
	isLocked := strings.Contains(string(locks), fmt.Sprintf(":%d ", stat.Ino)) // On btrfs, the device differs from that of stat.
	return !isLocked && !isInMountTables("/proc/[0-9]*/mountinfo", directory)
}

// DescribeInstance returns the name of damaged in the mount table and in runc.
func DescribeInstance(damaged store.DamagedInstance) string { return formatMountSource(damaged.Path) }

// isIdleLowerLayer reports whether the instance in directory only awaits a container, for which its owner will mount it again.
func isIdleLowerLayer(directory string) bool {
	if _, err := os.Stat(filepath.Join(directory, lowerLayerFile)); err != nil {
		return false
	}
	mounts, _ := mountinfo.GetMounts(nil) // Without a table, the instance counts as used.
	var mountPoints []string
	for _, mount := range mounts {
		if source, _, _ := strings.Cut(mount.Source, "."); source == formatMountSource(directory) {
			mountPoints = append(mountPoints, mount.Mountpoint)
		}
	}
	// A detached mount remains only below a container, and a second mount point is a container's bind mount.
	return len(mountPoints) == 1 && !slices.ContainsFunc(mounts, func(mount *mountinfo.Info) bool { return hasLowerDirectory(mount, mountPoints[0]) })
}

func hasLowerDirectory(mount *mountinfo.Info, directory string) bool {
	for option := range strings.SplitSeq(mount.VFSOptions, ",") {
		if key, list, _ := strings.Cut(option, "="); key == "lowerdir" || key == "lowerdir+" {
			for _, layer := range filepath.SplitList(list) {
				if resolved, _ := filepath.EvalSymlinks(layer); resolved == directory {
					return true
				}
			}
		}
	}
	return false
}

// markInstances records that the mounts and containers above t may read damaged metadata.
func (t *tree) markInstances() error {
	entries, err := os.ReadDir(filepath.Dir(t.lock.Name()))
	if err != nil {
		return err
	}
	return t.store.MarkDamagedInstances(func(root object.Digest) bool {
		return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
			manifestHex, _ := parseTreeName(entry.Name())
			return manifestHex == root.Hex() && slices.Contains(listStackNames(entry.Name()), t.getName())
		})
	})
}
