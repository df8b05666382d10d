package rootfs

import (
	"context"
	"os"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// WriteDataTree copies entries into the empty directory as the caller's files, and syncs them. A failure leaves a partial tree.
func WriteDataTree(ctx context.Context, source object.Source, entries []manifest.Entry, directory string) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	writer := treeWriter{root: root, createInode: objectCopier{source}.createInode}
	if err := writer.writeTree(ctx, entries); err != nil {
		return err
	}
	return durable.SyncFilesystem(directory)
}
