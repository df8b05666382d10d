package rootfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// On cgroup v2, runc would put a container beside the caller's cgroup, outside of its systemd unit and that unit's
// limits. So an instance has a cgroup below the caller's, with these two children. On cgroup v1, runc does that itself.
const (
	supervisorCgroup = "supervisor"
	containerCgroup  = "container"
	cgroupMountPoint = "/sys/fs/cgroup"
	hybridMountPoint = cgroupMountPoint + "/unified"
)

// selectInstanceCgroup returns the cgroup v2 path for the instance in directory, or "" on cgroup v1.
func selectInstanceCgroup(directory string) (string, error) {
	current, err := findOwnCgroup(cgroupMountPoint)
	if current == "" {
		return "", err
	}
	return path.Join(current, formatMountSource(directory)), nil
}

// findOwnCgroup returns the cgroup v2 path of this process, or "" unless mountPoint has that hierarchy.
func findOwnCgroup(mountPoint string) (string, error) {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(mountPoint, &filesystem); err != nil || filesystem.Type != unix.CGROUP2_SUPER_MAGIC {
		return "", nil //nolint:nilerr // runc reports a missing hierarchy.
	}

	content, err := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(content)) {
		if current, found := strings.CutPrefix(line, "0::"); found {
			return strings.TrimSuffix(current, "\n"), nil
		}
	}
	return "", errors.Join(errors.New("/proc/self/cgroup names no cgroup v2"), err)
}

// moveToOwnHybridCgroup returns a container to its unit. With hybrid cgroups, systemd tracks a unit's processes in the
// v2 hierarchy, at whose top runc places a container.
func moveToOwnHybridCgroup(processID int) error {
	current, err := findOwnCgroup(hybridMountPoint)
	if current == "" {
		return err
	}
	return os.WriteFile(filepath.Join(hybridMountPoint, current, "cgroup.procs"), []byte(strconv.Itoa(processID)), 0)
}

// enterSupervisorCgroup must precede runc, which enables every controller that it can in the caller's cgroup. Without
// a populated child, the kernel would allow that by making the subtree threaded, and systemd could not signal it.
func enterSupervisorCgroup(instanceCgroup string) error {
	if instanceCgroup == "" {
		return nil
	}

	directory := filepath.Join(cgroupMountPoint, instanceCgroup, supervisorCgroup)
	err := os.MkdirAll(directory, 0o755)
	if err == nil {
		err = os.WriteFile(filepath.Join(directory, "cgroup.procs"), []byte("0"), 0)
	}
	if err != nil {
		return fmt.Errorf("enter cgroup %s: %w", directory, err)
	}
	return nil
}

// removeInstanceCgroup removes the cgroups of an instance whose processes have exited.
func removeInstanceCgroup(instanceCgroup string) error {
	for _, name := range []string{containerCgroup, supervisorCgroup, ""} {
		if err := os.Remove(filepath.Join(cgroupMountPoint, instanceCgroup, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
