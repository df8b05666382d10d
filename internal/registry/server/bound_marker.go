package server

// A marker on another filesystem than its permit can be missing together with the data, and the permit would then count as
// unused again. No start can tell that from the first. So a permit counts only if one marker is bound to it: whatever
// hides that marker hides the permit too.

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// getPackagedMarkerDirectory returns the directory beside nodeDirectory, which the packaged unit makes writable in its place.
func getPackagedMarkerDirectory(nodeDirectory string) string {
	return filepath.Join(nodeDirectory, "..", "markers")
}

// findBoundMarkerPath returns the first writable path for the marker markerName that is bound to the permit in nodeDirectory, or "".
// Another directory of the same filesystem does not qualify, because it may be the one below a missing mount.
func findBoundMarkerPath(nodeDirectory string, configuredDirectories []string, markerName string) string {
	if isPermitInLowerLayer(nodeDirectory) {
		return ""
	}
	directories := []string{nodeDirectory}
	packaged := getPackagedMarkerDirectory(nodeDirectory)
	isConfigured := slices.ContainsFunc(configuredDirectories, func(directory string) bool { return isSameFile(directory, packaged) })
	if isConfigured && isOnSameDevice(packaged, nodeDirectory) {
		directories = []string{packaged, nodeDirectory}
	}
	if paths := listWritablePaths(directories, markerName); len(paths) > 0 {
		return paths[0]
	}
	return ""
}

// isPermitInLowerLayer reports whether nodeDirectory is in an overlay whose writable layer may be newer than the permit, as
// in a container whose image has the permit. The next container would have it without the marker.
func isPermitInLowerLayer(nodeDirectory string) bool {
	var filesystem unix.Statfs_t
	if unix.Statfs(nodeDirectory, &filesystem) != nil || filesystem.Type != unix.OVERLAYFS_SUPER_MAGIC {
		return false
	}
	root, err := filepath.Abs(nodeDirectory)
	if err == nil {
		root, err = filepath.EvalSymlinks(root)
	}
	for err == nil && root != filepath.Dir(root) && isOnSameDevice(root, filepath.Dir(root)) {
		root = filepath.Dir(root)
	}

	// The root of an overlay has the attributes of the writable layer's directory. A copy to that layer keeps the modification time.
	var layer unix.Statx_t
	if err != nil || unix.Statx(unix.AT_FDCWD, root, 0, unix.STATX_BTIME, &layer) != nil || layer.Mask&unix.STATX_BTIME == 0 {
		return true
	}
	permitInfo, err := os.Stat(filepath.Join(nodeDirectory, permitFileName))
	return err != nil || permitInfo.ModTime().Before(time.Unix(layer.Btime.Sec, int64(layer.Btime.Nsec)))
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

func isOnSameDevice(firstPath, secondPath string) bool {
	var first, second unix.Stat_t
	return unix.Stat(firstPath, &first) == nil && unix.Stat(secondPath, &second) == nil && first.Dev == second.Dev
}
