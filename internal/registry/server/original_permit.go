package server

// A node with a new copy of its directory and no data reads the same files as at its first start, and no marker need be left.
// So only one file records whether a permit is unused: the original that "wisp registry init" wrote. A node that cannot
// reach and overwrite that file, as on another machine, needs "wisp registry start-empty".

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
)

// originalPattern matches the file ID and the quoted path of a permit's original.
var originalPattern = regexp.MustCompile(`Original (\S+) at ("(?:[^"\\]|\\.)*")`)

// readFileID returns a text that no copy of the file at path has, not even one in an image of the whole machine.
func readFileID(path string) (string, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", fmt.Errorf("statx %s: %w", path, err)
	}
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // The other parts still tell a copy from the original.
	return fmt.Sprintf("%s/%d:%d/%d/%d.%d", strings.TrimSpace(string(bootID)), status.Dev_major, status.Dev_minor, status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}

// writeOriginalPermit creates the file at path with its own description, followed by text.
func writeOriginalPermit(path, text string) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(path, nil, 0o644); err != nil {
		return err
	}
	fileID, err := readFileID(path)
	if err != nil {
		return err
	}
	return overwriteFile(path, fmt.Sprintf("Original %s at %q.\n%s", fileID, path, text))
}

// overwriteFile keeps the inode, so the change also reaches hard links and bind mounts.
func overwriteFile(path, content string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(content)
	return errors.Join(err, file.Sync(), file.Close())
}

// findUnusedOriginal returns the path of the writable original of the permit at path, which has content and permitID, or "".
func findUnusedOriginal(path string, content, permitID []byte) string {
	match := originalPattern.FindSubmatch(content)
	if match == nil {
		return ""
	}
	statedPath, _ := strconv.Unquote(string(match[2])) // An empty path matches no file.
	for _, candidate := range []string{path, statedPath} {
		if fileID, err := readFileID(candidate); err != nil || fileID != string(match[1]) {
			continue
		}
		original, err := os.ReadFile(candidate)
		if err == nil && bytes.Contains(original, permitID) && unix.Access(candidate, unix.W_OK) == nil && !isPermitInLowerLayer(filepath.Dir(candidate)) {
			return candidate
		}
	}
	return ""
}

// isPermitInLowerLayer reports whether nodeDirectory is in an overlay whose writable layer may be newer than the permit, as
// in a container whose image has the permit. The next container would have it unused, and can have the same device number.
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

func isOnSameDevice(firstPath, secondPath string) bool {
	var first, second unix.Stat_t
	return unix.Stat(firstPath, &first) == nil && unix.Stat(secondPath, &second) == nil && first.Dev == second.Dev
}
