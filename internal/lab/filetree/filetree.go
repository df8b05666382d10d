// Package filetree compares directory trees in content and metadata. It shares
// no code with the product, so that it can check the product's results.
package filetree

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxXattrSize is Linux's limit for both a value and the list of names.
	maxXattrSize           = 64 << 10
	maxReportedDifferences = 5
)

// Entry is everything that is compared about one path.
type Entry struct {
	// Mode is st_mode in octal, file type included.
	Mode     string
	UID, GID uint32
	// ModTime is not compared if it is zero in the expected tree.
	ModTime    time.Time
	Size       int64
	SHA256     string
	LinkTarget string
	Device     uint64
	// Xattrs holds quoted name=value pairs, sorted by name.
	Xattrs string
	// HardlinkTarget is the first path with the same inode, unless this is that path.
	HardlinkTarget string
}

// Tree maps relative paths, "." included, to entries.
type Tree map[string]Entry

type inodeID struct{ device, number uint64 }

type treeReader struct {
	firstPaths map[inodeID]string
	buffer     []byte
}

// Read hashes and describes everything under directory. It does all I/O on the
// calling goroutine, so it works in a thread's private mount namespace.
func Read(directory string) (Tree, error) {
	tree := Tree{}
	reader := treeReader{firstPaths: map[inodeID]string{}, buffer: make([]byte, maxXattrSize)}
	err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		relativePath, err := filepath.Rel(directory, path)
		if err != nil {
			return err
		}
		if tree[relativePath], err = reader.readEntry(path, relativePath); err != nil {
			return fmt.Errorf("read %q: %w", path, err)
		}
		return nil
	})
	return tree, err
}

func (r treeReader) readEntry(path, relativePath string) (entry Entry, err error) {
	var stat unix.Stat_t
	if err := unix.Lstat(path, &stat); err != nil {
		return entry, err
	}
	entry = Entry{Mode: fmt.Sprintf("%o", stat.Mode), UID: stat.Uid, GID: stat.Gid, ModTime: time.Unix(stat.Mtim.Unix()).UTC(), Device: stat.Rdev}
	if entry.Xattrs, err = r.readXattrs(path); err != nil {
		return entry, err
	}
	fileType := stat.Mode & unix.S_IFMT
	if inode := (inodeID{stat.Dev, stat.Ino}); fileType != unix.S_IFDIR && stat.Nlink > 1 {
		if entry.HardlinkTarget = r.firstPaths[inode]; entry.HardlinkTarget == "" {
			r.firstPaths[inode] = relativePath
		}
	}
	switch fileType {
	case unix.S_IFREG:
		entry.Size = stat.Size
		entry.SHA256, err = r.hashFile(path)
	case unix.S_IFLNK:
		entry.LinkTarget, err = os.Readlink(path)
	}
	return entry, err
}

func (r treeReader) hashFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	// The wrapper hides File.WriteTo, which would allocate a buffer for each file.
	_, err = io.CopyBuffer(hash, struct{ io.Reader }{file}, r.buffer)
	return hex.EncodeToString(hash.Sum(nil)), err
}

func (r treeReader) readXattrs(path string) (string, error) {
	size, err := unix.Llistxattr(path, r.buffer)
	if err != nil {
		return "", fmt.Errorf("list xattrs: %w", err)
	}
	var pairs []string
	for name := range strings.FieldsFuncSeq(string(r.buffer[:size]), func(c rune) bool { return c == 0 }) {
		size, err := unix.Lgetxattr(path, name, r.buffer)
		if err != nil {
			return "", fmt.Errorf("get xattr %q: %w", name, err)
		}
		pairs = append(pairs, fmt.Sprintf("%q=%q", name, r.buffer[:size]))
	}
	slices.Sort(pairs)
	return strings.Join(pairs, ","), nil
}

// Compare returns an error that describes the first differences, or nil if the trees are equal.
func Compare(expected, actual Tree) error {
	var differences []string
	for path, expectedEntry := range expected {
		actualEntry, exists := actual[path]
		if expectedEntry.ModTime.IsZero() {
			actualEntry.ModTime = time.Time{}
		}
		if !exists {
			differences = append(differences, fmt.Sprintf("%q: missing", path))
		} else if actualEntry != expectedEntry {
			differences = append(differences, fmt.Sprintf("%q: expected %#v, actual %#v", path, expectedEntry, actualEntry))
		}
	}
	for path := range actual {
		if _, isExpected := expected[path]; !isExpected {
			differences = append(differences, fmt.Sprintf("%q: unexpected", path))
		}
	}
	if len(differences) == 0 {
		return nil
	}
	slices.Sort(differences)
	return fmt.Errorf("%d paths differ:\n%s", len(differences), strings.Join(differences[:min(len(differences), maxReportedDifferences)], "\n"))
}
