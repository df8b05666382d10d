package rootfs

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// VerifyLayers compares every stub of each base with its recorded state, whereas a start compares only the directories.
// It withdraws a base that differs, so the next start writes another. It does nothing without root.
func (m *Manager) VerifyLayers(ctx context.Context) error {
	if requireRoot() != nil {
		return nil
	}

	names, err := m.listTreeNames()
	for _, name := range names {
		if isBaseName(name) && ctx.Err() == nil {
			err = errors.Join(err, verifyBase(filepath.Join(m.treesDirectory, name)))
		}
	}
	return errors.Join(err, ctx.Err())
}

func verifyBase(directory string) error {
	lock, err := lockDirectory(directory, unix.LOCK_SH)
	if isLockedOrRemoved(err) {
		return nil
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	base := &tree{lock: lock}
	if base.verifyRecord() != nil {
		return nil //nolint:nilerr // A start does not use this base either.
	}

	var paths []string
	err = filepath.WalkDir(base.getPath(stubsDirectory), func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	})
	actual, sumErr := sumInodeStates(directory, paths)
	if err = errors.Join(err, sumErr); err == nil && actual == base.totalChecksum {
		return nil
	}
	slog.Warn("a base layer has changed and will be rebuilt", "directory", directory, "error", err)
	return os.RemoveAll(base.getPath(recordFile))
}
