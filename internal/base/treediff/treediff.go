// Package treediff compares directory trees in content and metadata. Tests and the lab use it to check a
// root filesystem against a reference unpacker, so it shares no code with the product.
package treediff

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// maxXattrSize is Linux's limit for an xattr value and for a list of names.
const maxXattrSize = 64 << 10

// File is the state of one path. It omits what an image does not define: atime, ctime, inode numbers, and
// the size and link count of directories.
type File struct {
	// Mode is st_mode in octal.
	Mode        string
	UID, GID    uint32
	ModTime     unix.Timespec
	Size        int64
	Device      uint64
	LinkCount   uint64
	ContentHash string
	LinkTarget  string
	// FirstPath is the first path, in walk order, of the same inode.
	FirstPath string
	// Xattrs holds the quoted names and values, sorted by name.
	Xattrs string
}

// Tree maps relative paths, "." included, to their state.
type Tree map[string]File

// CompareDirectories returns one line for each path that differs between two directories.
func CompareDirectories(expectedDirectory, actualDirectory string) ([]string, error) {
	expected, err := ReadTree(expectedDirectory)
	if err != nil {
		return nil, err
	}
	actual, err := ReadTree(actualDirectory)
	if err != nil {
		return nil, err
	}
	return CompareTrees(expected, actual), nil
}

// CompareTrees returns one line for each path that differs, sorted by path.
func CompareTrees(expected, actual Tree) []string {
	union := Tree{}
	maps.Copy(union, expected)
	maps.Copy(union, actual)
	var differences []string
	for _, path := range slices.Sorted(maps.Keys(union)) {
		switch expectedFile, actualFile := expected[path], actual[path]; {
		case actualFile == File{}:
			differences = append(differences, fmt.Sprintf("%q: missing", path))
		case expectedFile == File{}:
			differences = append(differences, fmt.Sprintf("%q: unexpected", path))
		case expectedFile != actualFile:
			differences = append(differences, fmt.Sprintf("%q: expected %+v, actual %+v", path, expectedFile, actualFile))
		}
	}
	return differences
}

// ReadTree reads and hashes everything under directory. It does not follow symlinks.
func ReadTree(directory string) (Tree, error) { return readTree(directory, false) }

// ReadOverlayTree is ReadTree without the whiteouts that overlayfs lists, but cannot open, in an unmerged directory.
func ReadOverlayTree(directory string) (Tree, error) { return readTree(directory, true) }

func readTree(directory string, skipsWhiteouts bool) (Tree, error) {
	tree := Tree{}
	reader := fileReader{firstPaths: map[[2]uint64]string{}, buffer: make([]byte, maxXattrSize)}
	err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		relativePath, err := filepath.Rel(directory, path)
		if err != nil {
			return err
		}
		if tree[relativePath], err = reader.readFile(path, relativePath); skipsWhiteouts && errors.Is(err, unix.ENOENT) {
			delete(tree, relativePath)
		} else if err != nil {
			return fmt.Errorf("read %q: %w", path, err)
		}
		return nil
	})
	return tree, err
}

type fileReader struct {
	// firstPaths is keyed by st_dev and st_ino.
	firstPaths map[[2]uint64]string
	buffer     []byte
}

func (r *fileReader) readFile(path, relativePath string) (file File, err error) {
	var stat unix.Stat_t
	if err := unix.Lstat(path, &stat); err != nil {
		return File{}, err
	}
	inode := [2]uint64{stat.Dev, stat.Ino}
	if r.firstPaths[inode] == "" {
		r.firstPaths[inode] = relativePath
	}
	file = File{Mode: fmt.Sprintf("%#o", stat.Mode), UID: stat.Uid, GID: stat.Gid, ModTime: stat.Mtim, Device: stat.Rdev, FirstPath: r.firstPaths[inode]}
	if file.Xattrs, err = r.readXattrs(path); err != nil || stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		return file, err
	}
	file.Size, file.LinkCount = stat.Size, uint64(stat.Nlink) //nolint:unconvert // Nlink has 32 bits on arm64.
	switch stat.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		file.ContentHash, err = HashFile(path)
	case unix.S_IFLNK:
		file.LinkTarget, err = os.Readlink(path)
	}
	return file, err
}

func (r *fileReader) readXattrs(path string) (string, error) {
	size, err := unix.Llistxattr(path, r.buffer)
	if err != nil || size == 0 {
		return "", err
	}
	var pairs []string
	for name := range strings.SplitSeq(string(r.buffer[:size-1]), "\x00") {
		if size, err = unix.Lgetxattr(path, name, r.buffer); err != nil {
			return "", fmt.Errorf("get xattr %q: %w", name, err)
		}
		pairs = append(pairs, fmt.Sprintf("%q=%q", name, r.buffer[:size]))
	}
	slices.Sort(pairs)
	return strings.Join(pairs, " "), nil
}

// HashFile returns the SHA-256 of a file in hexadecimal.
func HashFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)), err
}
