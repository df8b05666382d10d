package workload

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/treediff"
)

const (
	// imageDirectory holds all files of an image.
	imageDirectory = "data"
	shellName      = "busybox"
)

var fileModTime = time.Unix(1_700_000_000, 0)

// file describes incompressible content, so its size is also what it costs an uplink.
type file struct {
	seed uint64
	size int64
}

func drawFile(random *rand.Rand, meanSize int64) file {
	return file{seed: random.Uint64(), size: meanSize*3/4 + random.Int64N(meanSize/2)}
}

func (f file) generateContent() []byte {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], f.seed)
	content := make([]byte, f.size)
	_, _ = rand.NewChaCha8(key).Read(content) // It never fails.
	return content
}

// image maps the names in imageDirectory to their content.
type image map[string]file

func (i image) countBytesMissingFrom(base image) (byteCount int64) {
	held := slices.Collect(maps.Values(base))
	for _, content := range i {
		if !slices.Contains(held, content) {
			byteCount += content.size
		}
	}
	return byteCount
}

func writeRootfs(directory string, contents map[string][]byte) error {
	if err := os.MkdirAll(filepath.Join(directory, imageDirectory), 0o755); err != nil {
		return err
	}
	for path, content := range contents {
		path = filepath.Join(directory, path)
		if err := cmp.Or(os.WriteFile(path, content, 0o755), os.Chtimes(path, fileModTime, fileModTime)); err != nil {
			return err
		}
	}
	return nil
}

func hashFiles(contents map[string][]byte) string {
	var lines []string
	for path, content := range contents {
		lines = append(lines, fmt.Sprintf("%x  %s", sha256.Sum256(content), filepath.Base(path)))
	}
	return hashListing(lines)
}

// generateFiles returns the content of each path of the image, including shell unless that is nil.
func (i image) generateFiles(shell []byte) map[string][]byte {
	contents := map[string][]byte{}
	for name, content := range i {
		contents[filepath.Join(imageDirectory, name)] = content.generateContent()
	}
	if shell != nil {
		contents[filepath.Join(imageDirectory, shellName)] = shell
	}
	return contents
}

func hashRootfs(directory string) (string, error) {
	tree, err := treediff.ReadTree(filepath.Join(directory, imageDirectory))
	delete(tree, ".")
	var lines []string
	for name, entry := range tree {
		lines = append(lines, entry.ContentHash+"  "+name)
	}
	return hashListing(lines), err
}

// hashListing returns the content hash of the distinct lines that sha256sum prints for imageDirectory.
func hashListing(lines []string) string {
	slices.Sort(lines)
	return fmt.Sprintf("%.12x", sha256.Sum256([]byte(strings.Join(slices.Compact(lines), "\n"))))
}
