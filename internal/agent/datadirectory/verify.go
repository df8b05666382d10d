package datadirectory

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

// verifyTree fails unless directory has exactly the paths of entries, with their types, modes and content.
func verifyTree(ctx context.Context, directory string, entries []manifest.Entry) error {
	expectedTree, actualCount := manifest.Manifest{Entries: entries}, 0
	err := filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		name, err := filepath.Rel(directory, path)
		if err != nil {
			return err
		}
		actual, err := ociimage.ReadEntry(directory, name, info)
		if err != nil {
			return fmt.Errorf("file %q: %w", name, err)
		}
		actualCount++

		switch expected := expectedTree.FindEntry(actual.Path); {
		case expected == nil:
			return fmt.Errorf("file %q is not part of the version", name)
		case expected.Type != actual.Type || expected.Mode != actual.Mode || expected.Size != actual.Size || expected.LinkTarget != actual.LinkTarget:
			return fmt.Errorf("file %q has another type, mode, size or target", name)
		case expected.HasObject():
			if err := verifyFile(path, expected.Object()); err != nil {
				return fmt.Errorf("file %q: %w", name, err)
			}
		}
		return ctx.Err()
	})
	if err == nil && actualCount != len(entries) {
		err = fmt.Errorf("expected %d files and directories, actual count %d", len(entries), actualCount)
	}
	return err
}

func verifyFile(path string, expected object.Info) error {
	// The flags matter if the file was replaced by a symlink or a FIFO after it was listed.
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	durable.EvictUnlessDirect(int(file.Fd())) // The page cache may hide damage on the disk.
	_, err = io.Copy(io.Discard, object.NewVerifyingReader(file, expected))
	return err
}
