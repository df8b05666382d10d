package rootfs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	exportWorkerCount = 8
	// A worker writes consecutive entries of one directory, up to these limits.
	maxSiblingCount = 256
	maxSiblingBytes = 4 << 20
)

// Export copies the image that reference names into directory, hashing every file, and syncs the copy.
// directory must be absent, in which case it appears atomically, or empty. A failed export is removed.
//
// As root the copy is exact. Otherwise the files belong to the caller, and device nodes, setuid and setgid
// bits of files, and xattrs that the caller may not set are omitted.
func (m *Manager) Export(ctx context.Context, reference, directory string) (store.Image, error) {
	if err := durable.CheckLocalPath(directory); err != nil {
		return store.Image{}, err
	}
	directory = filepath.Clean(directory)
	export := exportInPlace
	if err := requireEmptyDirectory(directory); errors.Is(err, fs.ErrNotExist) {
		export = exportAtomically
	} else if err != nil {
		return store.Image{}, err
	}
	pinned, err := m.store.OpenImage(ctx, reference)
	if err != nil {
		return store.Image{}, err
	}
	defer pinned.Close()
	image, err := pinned.Manifest.SelectMember(m.member)
	if err != nil {
		return store.Image{}, err
	}
	return pinned.Image, export(ctx, m.store, image, directory)
}

func exportAtomically(ctx context.Context, source object.Source, image *manifest.Manifest, directory string) error {
	parent := filepath.Dir(directory)
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return err
	}
	partialDirectory, err := os.MkdirTemp(parent, filepath.Base(directory)+".partial-*")
	if err != nil {
		return err
	}
	if err = exportInPlace(ctx, source, image, partialDirectory); err == nil {
		err = os.Rename(partialDirectory, directory)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(partialDirectory))
	}
	return durable.SyncDirectory(parent)
}

func exportInPlace(ctx context.Context, source object.Source, image *manifest.Manifest, directory string) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	writer := treeWriter{root: root, isExact: os.Geteuid() == 0, createInode: objectCopier{source}.createInode}
	restoreAccess, err := restrictAccess(root)
	if err != nil {
		return fmt.Errorf("take ownership of %s: %w", directory, err)
	}
	if err = removeACLs(directory); err == nil {
		err = writer.writeTree(ctx, image.Entries)
	}
	if err == nil {
		err = durable.SyncFilesystem(directory)
	}
	if err != nil {
		return errors.Join(err, writer.removeTree(image.Entries), restoreAccess())
	}
	return nil
}

// restrictAccess keeps other users from replacing a file between its creation and applyAttributes.
func restrictAccess(root *os.Root) (restoreAccess func() error, err error) {
	info, err := root.Stat(".")
	if err != nil {
		return nil, err
	}
	setAccess := func(userID int, mode fs.FileMode) error {
		return errors.Join(root.Chown(".", userID, -1), root.Chmod(".", mode))
	}
	return func() error { return setAccess(int(info.Sys().(*syscall.Stat_t).Uid), info.Mode()) }, setAccess(os.Geteuid(), 0o700)
}
