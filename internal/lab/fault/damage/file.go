// Package damage corrupts stored files, and provides a filesystem on which their reads, writes and syncs can fail.
// It selects files by kind, so that a rare state file is damaged as often as the many objects and packs.
package damage

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// flippedBitCount is the most bits that FlipBits inverts. With only one, most cases would hit a free database page.
const flippedBitCount = 8

// Kind is the path of a file below a data directory, with "*" for each digest, identifier and number.
type Kind string

var variablePattern = regexp.MustCompile(`[[:alnum:]_-]{20,}|\b[[:xdigit:]]{2}/|[[:xdigit:]]{8,}|\d+`)

// GetKind returns the kind of the file at relativePath.
func GetKind(relativePath string) Kind {
	return Kind(variablePattern.ReplaceAllStringFunc(relativePath, func(match string) string {
		return "*" + match[len(strings.TrimSuffix(match, "/")):]
	}))
}

// ListFiles returns the paths of the regular files below directory, by kind. It omits files that disappear meanwhile.
func ListFiles(directory string) (map[Kind][]string, error) {
	paths := map[Kind][]string{}
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			kind := GetKind(strings.TrimPrefix(path, directory+"/"))
			paths[kind] = append(paths[kind], path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	return paths, err
}

// Corruption changes the file at path as a faulty disk or filesystem would.
type Corruption func(path string, random *rand.Rand) error

// FlipBits inverts bits of nonzero bytes, because logs and databases are preallocated with zeros.
func FlipBits(path string, random *rand.Rand) error {
	return editFile(path, func(file *os.File, content []byte) error {
		var offsets []int
		for offset, value := range content {
			if value != 0 {
				offsets = append(offsets, offset)
			}
		}

		for range min(1+random.IntN(flippedBitCount), len(offsets)) {
			offset := offsets[random.IntN(len(offsets))]
			if _, err := file.WriteAt([]byte{content[offset] ^ 1<<random.IntN(8)}, int64(offset)); err != nil {
				return err
			}
		}
		return nil
	})
}

// TruncateFile empties the file, or cuts it before its last nonzero byte.
func TruncateFile(path string, random *rand.Rand) error {
	return editFile(path, func(file *os.File, content []byte) error {
		usedSize := len(bytes.TrimRight(content, "\x00"))
		if usedSize == 0 || random.IntN(4) == 0 {
			return file.Truncate(0)
		}
		return file.Truncate(int64(random.IntN(usedSize)))
	})
}

// RemoveFile removes the file.
func RemoveFile(path string, _ *rand.Rand) error { return os.Remove(path) }

// editFile keeps the modification time, as a disk fault does.
func editFile(path string, edit func(file *os.File, content []byte) error) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()

	info, err := file.Stat()
	if err != nil {
		return err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return errors.Join(edit(file, content), file.Sync(), os.Chtimes(path, time.Time{}, info.ModTime()))
}
