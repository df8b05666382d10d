package rootfs

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// VerifyLayers compares every stub of each layer with its recorded state, which starts do only once for each mount of the filesystem.
// It withdraws a layer that differs, so the next start writes another. It does nothing without root.
func (m *Manager) VerifyLayers(ctx context.Context) error {
	if requireRoot() != nil {
		return nil
	}

	names, err := m.listTreeNames()
	for _, name := range names {
		if ctx.Err() == nil {
			err = errors.Join(err, m.verifyTree(filepath.Join(m.treesDirectory, name)))
		}
	}
	return errors.Join(err, ctx.Err())
}

func (m *Manager) verifyTree(directory string) error {
	lock, err := lockDirectory(directory, unix.LOCK_SH)
	if isLockedOrRemoved(err) {
		return nil
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	layer := &tree{lock: lock, store: m.store}
	if layer.verifyRecord() != nil {
		return nil //nolint:nilerr // A start does not use this layer either.
	}

	if err = layer.compareAllStubs(); err == nil {
		return nil
	}
	slog.Warn("a layer has changed and will be rebuilt", "directory", directory, "error", err)
	return os.RemoveAll(layer.getPath(recordFile))
}

// appendSubtree appends directory and the paths below it, relative to root. An absolute path could exceed PATH_MAX, and
// fs.WalkDir refuses names that are not UTF-8.
func appendSubtree(paths []string, root *os.Root, directory string) ([]string, error) {
	file, err := root.Open(directory)
	if err != nil {
		return paths, err
	}
	entries, err := file.ReadDir(-1)
	err, paths = errors.Join(err, file.Close()), append(paths, directory)

	for index := 0; index < len(entries) && err == nil; index++ {
		if path := filepath.Join(directory, entries[index].Name()); entries[index].IsDir() {
			paths, err = appendSubtree(paths, root, path)
		} else {
			paths = append(paths, path)
		}
	}
	return paths, err
}
