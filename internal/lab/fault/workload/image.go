package workload

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/base/treediff"
)

const (
	// imageDirectory holds all files of an image.
	imageDirectory = "data"
	shellName      = "busybox"
)

var fileModTime = time.Unix(1_700_000_000, 0)

// extent describes incompressible content, so its size is also what it costs an uplink.
type extent struct {
	seed uint64
	size int64
}

func drawExtents(random *rand.Rand, count int, meanSize int64) (extents []extent) {
	for range count {
		extents = append(extents, extent{seed: random.Uint64(), size: meanSize*3/4 + random.Int64N(meanSize/2)})
	}
	return extents
}

func (e extent) generateContent() []byte {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], e.seed)
	content := make([]byte, e.size)
	_, _ = rand.NewChaCha8(key).Read(content) // It never fails.
	return content
}

// file is a concatenation of extents. It is immutable.
type file struct {
	extents []extent
	// isGzip makes the content a compressed hexadecimal dump, in which an edit changes all later bytes.
	isGzip bool
}

func drawFile(random *rand.Rand, meanSize int64) file {
	return file{extents: drawExtents(random, 1, meanSize)}
}

func (f file) generateContent() (content []byte) {
	for _, part := range f.extents {
		content = append(content, part.generateContent()...)
	}
	if !f.isGzip {
		return content
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(hex.AppendEncode(nil, content)) // A bytes.Buffer never fails.
	_ = writer.Close()
	return compressed.Bytes()
}

// image maps the names in imageDirectory to their content.
type image map[string]file

func (i image) collectExtents() map[extent]bool {
	isPresent := map[extent]bool{}
	for _, content := range i {
		for _, part := range content.extents {
			isPresent[part] = true
		}
	}
	return isPresent
}

// countBytesMissingFrom returns the size of the distinct extents that base lacks. No delta can be smaller.
func (i image) countBytesMissingFrom(base image) (byteCount int64) {
	isHeld := base.collectExtents()
	for part := range i.collectExtents() {
		if !isHeld[part] {
			byteCount += part.size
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
