package dockerimport

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

const defaultACLName = "system.posix_acl_default"

// markInexactLayers records where the files of release 2's imports may have inherited a default ACL, so that the next
// layer rewrites them. It requires importMutex.
func (i *Importer) markInexactLayers(ctx context.Context, imageIDs map[string]string) error {
	for root, record := range i.state.Load().Images {
		if record.HasExactACLs || record.Layers[0].InexactDirectories != nil || !i.isImported(root, imageIDs) {
			continue
		}
		directories, err := i.findDefaultACLs(ctx, record)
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
// ACL. If the storage driver does not expose them, it reads an export, or else all of containerd's snapshots, because
// an export lacks the base of release 2's updates. If that fails, the whole image counts as inexact.
func (i *Importer) findDefaultACLs(ctx context.Context, record imageRecord) (ociimage.DefaultACLs, error) {
	layerDirectories, err := i.engine.listLayerDirectories(ctx, record.ID)
	if err != nil {
		return nil, err
	}
	if directories, found := scanDefaultACLs(layerDirectories, false); found {
		return directories, nil
	}
	location, err := i.engine.getStorage(ctx)
	if err != nil {
		return nil, err
	}

	directories, err := i.scanExport(ctx, record, location)
	if err != nil && ctx.Err() == nil {
		if directories, found := scanDefaultACLs(location.containerdRoot.listSnapshots(location.Driver), true); found {
			return directories, nil
		}
		i.config.Logger.Warn("cannot read the default ACLs of an import of release 2, so it will be imported again", "error", err)
		directories = ociimage.DefaultACLs{manifest.RootPath: true}
	}
	return directories, ctx.Err()
}

// scanExport returns the directories that have a default ACL in any layer of the engine's export of record.
func (i *Importer) scanExport(ctx context.Context, record imageRecord, location storage) (ociimage.DefaultACLs, error) {
	imageBytes := layerPlan{lowerLayers: record.Layers}.sumOwnBytes(nil)
	space, err := location.measureSpace()
	if !location.usesContainerd() && space.freeBytes-i.config.Store.GetConfiguredMinFreeBytes() < (space.peakFactor-1)*imageBytes {
		return nil, errors.Join(fmt.Errorf("%w for the engine's temporary copy", store.ErrInsufficientSpace), err)
	}

	ctx, cancel := context.WithTimeout(ctx, computeTransferTimeout(imageBytes))
	defer cancel()
	directories, unread := ociimage.DefaultACLs{}, slices.Clone(record.Layers)
	return directories, i.engine.sendRequest(ctx, http.MethodGet, "/images/"+record.ID+"/get", nil, func(body io.Reader) error {
		for members := tar.NewReader(body); len(unread) > 0; {
			if _, err := members.Next(); err != nil {
				return fmt.Errorf("find layer %s in the export: %w", unread[0].DiffID, err)
			}
			hasher := object.NewHasher()
			addDefaultACLs(directories, io.TeeReader(members, hasher))
			if _, err := io.Copy(hasher, members); err != nil {
				return err
			}
			unread = slices.DeleteFunc(unread, func(layer layerRecord) bool { return layer.DiffID == hasher.Info().Digest })
		}
		return nil
	})
}

// addDefaultACLs adds nothing unless content is a tar archive.
func addDefaultACLs(directories ociimage.DefaultACLs, content io.Reader) {
	layer := tar.NewReader(content)
	for header, err := layer.Next(); err == nil; header, err = layer.Next() {
		if header.PAXRecords["SCHILY.xattr."+defaultACLName] != "" {
			directories[filepath.Clean(header.Name)] = true
		}
	}
}

// scanDefaultACLs returns the outermost directories that have a default ACL in any layer. found is false if there is no
// layer, or one is unreadable or has inherited a default ACL of the host. If includesContainers is set, a directory
// may disappear during the scan.
func scanDefaultACLs(layerDirectories []string, includesContainers bool) (directories ociimage.DefaultACLs, found bool) {
	directories = ociimage.DefaultACLs{}
	for _, layerDirectory := range layerDirectories {
		err := filepath.WalkDir(layerDirectory, func(path string, entry fs.DirEntry, err error) error {
			if includesContainers && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR)) {
				return nil
			}
			if err != nil || !entry.IsDir() {
				return err
			}
			if size, _ := unix.Lgetxattr(path, defaultACLName, nil); size <= 0 {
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
