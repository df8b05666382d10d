package rootfs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

type treeWriter struct {
	root    *os.Root
	isExact bool
	// createInode creates entry at targetPath, unless it is a directory, which exists.
	createInode func(ctx context.Context, entry *manifest.Entry, targetPath string) error
}

// writeTree sets the attributes of directories last, children first: creating an entry changes its
// parent's mtime, needs its write permission and inherits its default ACL.
func (w *treeWriter) writeTree(ctx context.Context, entries []manifest.Entry) error {
	if err := w.createInodes(ctx, entries[1:]); err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.IsHardlink() && !w.isOmitted(&entry) {
			if err := w.root.Link(entry.HardlinkGroup, entry.Path); err != nil {
				return err
			}
		}
	}
	for _, entry := range slices.Backward(entries) {
		if entry.Type == manifest.TypeDirectory {
			if err := w.writeSiblings(ctx, &entry); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *treeWriter) createInodes(ctx context.Context, entries []manifest.Entry) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(exportWorkerCount)
	var siblings []*manifest.Entry
	var siblingBytes int64
	flushSiblings := func() {
		if batch := siblings; len(batch) > 0 {
			group.Go(func() error { return w.writeSiblings(groupContext, batch...) })
		}
		siblings, siblingBytes = nil, 0
	}
	var err error
	for index := 0; index < len(entries) && err == nil && groupContext.Err() == nil; index++ {
		switch entry := &entries[index]; {
		case entry.Type == manifest.TypeDirectory:
			err = w.root.Mkdir(entry.Path, 0o700)
		case w.isOmitted(entry):
			slog.Warn("omitting a device node, which only root can create", "path", entry.Path)
		case !entry.IsHardlink():
			isInOtherDirectory := len(siblings) > 0 && path.Dir(siblings[0].Path) != path.Dir(entry.Path)
			if len(siblings) == maxSiblingCount || siblingBytes >= maxSiblingBytes || isInOtherDirectory {
				flushSiblings()
			}
			siblings, siblingBytes = append(siblings, entry), siblingBytes+entry.Size
		}
	}
	flushSiblings()
	return errors.Join(err, group.Wait(), ctx.Err())
}

func (w *treeWriter) isOmitted(entry *manifest.Entry) bool {
	return !w.isExact && (entry.Type == manifest.TypeCharDevice || entry.Type == manifest.TypeBlockDevice)
}

// writeSiblings creates entries, which have one parent, and sets their attributes. os.Root has no mknod, xattr
// or symlink time operations, so it resolves only the parent directory.
func (w *treeWriter) writeSiblings(ctx context.Context, entries ...*manifest.Entry) error {
	parent, err := w.root.Open(path.Dir(entries[0].Path))
	if err != nil {
		return err
	}
	defer parent.Close()
	for _, entry := range entries {
		targetPath := getDescriptorPath(parent) + "/" + path.Base(entry.Path)
		if err = w.createInode(ctx, entry, targetPath); err == nil {
			err = applyAttributes(targetPath, entry, w.isExact)
		}
		if err != nil {
			return fmt.Errorf("create %q: %w", entry.Path, err)
		}
	}
	return nil
}

var nodeTypes = map[manifest.Type]uint32{
	manifest.TypeRegular: unix.S_IFREG, manifest.TypeCharDevice: unix.S_IFCHR, manifest.TypeBlockDevice: unix.S_IFBLK, manifest.TypeFIFO: unix.S_IFIFO,
}

func createEmptyInode(entry *manifest.Entry, targetPath string) error {
	switch entry.Type {
	case manifest.TypeDirectory:
		return nil
	case manifest.TypeSymlink:
		return unix.Symlink(entry.LinkTarget, targetPath)
	default:
		return unix.Mknod(targetPath, nodeTypes[entry.Type]|0o600, int(unix.Mkdev(entry.DeviceMajor, entry.DeviceMinor)))
	}
}

// objectCopier creates files with their content.
type objectCopier struct{ source object.Source }

func (c objectCopier) createInode(ctx context.Context, entry *manifest.Entry, targetPath string) error {
	if !entry.HasObject() {
		return createEmptyInode(entry, targetPath)
	}
	content, err := c.source.OpenObject(ctx, entry.Digest)
	if err != nil {
		return err
	}
	defer content.Close()
	file, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(store.CopySparse(file, content), file.Close())
}

func (w *treeWriter) removeTree(entries []manifest.Entry) error {
	for _, entry := range entries[1:] {
		if path.Dir(entry.Path) == manifest.RootPath {
			if err := w.root.RemoveAll(entry.Path); err != nil {
				return err
			}
		}
	}
	return nil
}
