package dockerimport

import (
	"bytes"
	"cmp"
	"io"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	defaultTemporaryDirectory = "/var/tmp"
	// saltSearchSize covers the first headers of an image archive and of its first layer with content.
	saltSearchSize = (maxLayerCount + 8) * tarBlockSize
)

// removeTemporaryCopies removes podman's copies of the archive and the layer with salt. A failure only leaves less space.
func (i *Importer) removeTemporaryCopies(salt string) {
	root, err := os.OpenRoot(cmp.Or(i.config.TemporaryDirectory, defaultTemporaryDirectory))
	if err != nil {
		return
	}
	defer root.Close()
	for _, pattern := range []string{"api_load.tar*", "storage[0-9]*/*", "container_images_storage[0-9]*/*", "oci[0-9]*/*", "container_images_oci[0-9]*/*"} {
		paths, _ := fs.Glob(root.FS(), pattern) // It fails only for a malformed pattern.
		for _, path := range paths {
			if bytes.Contains(readFileStart(root, path), []byte(salt)) {
				name, _, _ := strings.Cut(path, "/")
				i.config.Logger.Info("removing a temporary copy of an interrupted import", "directory", root.Name(), "name", name, "error", root.RemoveAll(name))
			}
		}
	}
}

// readFileStart returns nothing unless path is a readable regular file. Any user can create it.
func readFileStart(root *os.Root, path string) []byte {
	file, err := root.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	content, _ := io.ReadAll(io.NewSectionReader(file, 0, saltSearchSize)) // A FIFO and a directory refuse pread.
	return content
}
