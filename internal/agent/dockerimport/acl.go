package dockerimport

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

// markInexactLayers records where the files of release 2's imports may have inherited a default ACL, so that the next
// layer rewrites them. It requires importMutex.
func (i *Importer) markInexactLayers(ctx context.Context, imageIDs map[string]string) error {
	for root, record := range i.state.Load().Images {
		if record.HasExactACLs || record.Layers[0].InexactDirectories != nil || !i.isImported(root, imageIDs) {
			continue
		}
		directories, err := i.findDefaultACLs(ctx, root, record.ID)
		if err != nil {
			return err
		}

		record.HasExactACLs, record.Layers = len(directories) == 0, slices.Clone(record.Layers)
		for index := range record.Layers {
			for directory := range directories {
				record.Layers[index].InexactDirectories = append(record.Layers[index].InexactDirectories, []byte(directory))
			}
		}
		if err := i.updateState(func(current *state) { current.Images[root] = record }); err != nil {
			return err
		}
	}
	return nil
}

// canDeferRepair reports whether importErr is a lack of space, and the engine still has an import of the manifest root.
// That import is usable until Reconcile has repaired it.
func (i *Importer) canDeferRepair(ctx context.Context, root object.Digest, importErr error) bool {
	if !errors.Is(importErr, store.ErrInsufficientSpace) && !isEngineFull(importErr) {
		return false
	}
	imageIDs, err := i.engine.listTags(ctx)
	return err == nil && i.isImported(root, imageIDs)
}

// findDefaultACLs reads the engine's layers, because a file keeps an inherited ACL when a later build removes the default
// ACL. If the storage driver does not expose them, it reads the manifest root.
func (i *Importer) findDefaultACLs(ctx context.Context, root object.Digest, imageID string) (ociimage.DefaultACLs, error) {
	layerDirectories, err := i.engine.listLayerDirectories(ctx, imageID)
	if err != nil {
		return nil, err
	}
	if directories, found := scanDefaultACLs(layerDirectories); found {
		return directories, nil
	}

	pointers, _ := i.images.ListPointers(ctx) // An image that cannot be read counts as wholly inexact.
	for _, pointer := range pointers {
		for _, image := range pointer.ListImages() {
			if image.Manifest != root {
				continue
			}
			if loaded, err := i.images.LoadManifest(ctx, image); err == nil {
				return ociimage.FindDefaultACLs(loaded.Entries), nil
			}
		}
	}
	return ociimage.DefaultACLs{manifest.RootPath: true}, ctx.Err()
}

// scanDefaultACLs returns the outermost directories that have a default ACL in any layer. found is false if there is no
// layer, or one is unreadable or has inherited a default ACL of the host.
func scanDefaultACLs(layerDirectories []string) (directories ociimage.DefaultACLs, found bool) {
	directories = ociimage.DefaultACLs{}
	for _, layerDirectory := range layerDirectories {
		err := filepath.WalkDir(layerDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.IsDir() {
				return err
			}
			if size, _ := unix.Lgetxattr(path, "system.posix_acl_default", nil); size <= 0 {
				return nil
			}
			relativePath, _ := filepath.Rel(layerDirectory, path) // path is below layerDirectory.
			directories[relativePath] = true
			return fs.SkipDir
		})
		if err != nil || directories[manifest.RootPath] {
			return nil, false
		}
	}
	return directories, len(layerDirectories) > 0
}
