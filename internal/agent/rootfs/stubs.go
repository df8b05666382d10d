package rootfs

import (
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
)

const overlayXattrPrefix = "trusted.overlay."

// rootEntry is the root directory of every mount.
var rootEntry = manifest.Entry{Path: manifest.RootPath, Type: manifest.TypeDirectory, Mode: 0o755, ModTime: time.Unix(0, 0)}

// The store is the lowest layer of a mount, so its object directory must be hidden. The topmost layer does that, with a
// whiteout or with the image's own entry of that name. In a base, either would also block the redirects of the thin layer.

// selectBaseTree returns tree without the entries at and below the name of the object directory.
func selectBaseTree(tree layerdiff.Tree) (layerdiff.Tree, error) {
	isReserved := func(entry manifest.Entry) bool {
		name, _, _ := strings.Cut(entry.Path, "/")
		return name == store.ObjectDirectoryName
	}
	if !slices.ContainsFunc(tree.Entries, isReserved) {
		return tree, nil
	}

	remaining, err := manifest.New(nil, slices.DeleteFunc(slices.Clone(tree.Entries), isReserved))
	if err != nil {
		return layerdiff.Tree{}, err
	}
	return layerdiff.NewTree(remaining), nil
}

func hasObjectDirectoryName(entries []manifest.Entry) bool {
	return slices.ContainsFunc(entries, func(entry manifest.Entry) bool { return entry.Path == store.ObjectDirectoryName })
}

// hideObjectDirectory returns the entries of a topmost layer.
func hideObjectDirectory(entries []manifest.Entry) []manifest.Entry {
	if hasObjectDirectoryName(entries) {
		return entries
	}
	return append(slices.Clip(entries), layerdiff.NewWhiteout(store.ObjectDirectoryName))
}

// writeStubs creates the layer of entries in the empty directory. It is the slow alternative to a stub image.
func writeStubs(ctx context.Context, directory string, entries []manifest.Entry) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()

	writer := treeWriter{root: root, isExact: true, createInode: createStub}
	if err := writer.writeTree(ctx, entries); err != nil {
		return err
	}
	return applyAttributes(directory, &rootEntry, true)
}

// createStub creates entry with its size but without content. A file redirects reads to its object.
func createStub(ctx context.Context, entry *manifest.Entry, targetPath string) error {
	if entry.Path == store.ObjectDirectoryName && entry.Type == manifest.TypeDirectory {
		return unix.Lsetxattr(targetPath, overlayXattrPrefix+"opaque", []byte("y"), 0)
	}
	if err := createMetadataInode(ctx, entry, targetPath); err != nil || !entry.HasObject() {
		return err
	}
	return unix.Lsetxattr(targetPath, overlayXattrPrefix+"redirect", []byte("/"+store.FormatObjectPath(entry.Digest)), 0)
}

// createMetadataInode creates entry with its size. overlayfs takes the content of a file from a lower layer.
func createMetadataInode(_ context.Context, entry *manifest.Entry, targetPath string) error {
	if !entry.HasObject() {
		return createEmptyInode(entry, targetPath)
	}

	descriptor, err := unix.Open(targetPath, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if err := unix.Ftruncate(descriptor, entry.Size); err != nil {
		return err
	}
	return unix.Fsetxattr(descriptor, overlayXattrPrefix+"metacopy", nil, 0)
}
