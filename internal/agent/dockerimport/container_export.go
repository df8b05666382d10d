package dockerimport

// A storage driver without layer directories gives containers a snapshot of the whole tree, which the export of the image's layers does
// not read. The export of a container does.

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

// verificationContainerPath has a constant name, so that the next verification removes what an interrupted one has left.
const verificationContainerPath = "/containers/wisp-verification"

// isReplacedInContainer reports whether an engine may write entryPath when it creates a container.
func isReplacedInContainer(entryPath string) bool {
	return manifest.IsBelow(entryPath, "dev") ||
		slices.Contains([]string{".dockerenv", "dev", "etc", "etc/hostname", "etc/hosts", "etc/mtab", "etc/resolv.conf", "proc", "run/.containerenv", "sys"}, entryPath)
}

// inspectSnapshot adds to result how a new container of record differs from entries. The layer is unknown, so the repair is a new
// base. It requires importMutex.
func (i *Importer) inspectSnapshot(ctx context.Context, record imageRecord, location storage, entries []manifest.Entry, result *findings) error {
	differences, err := i.compareSnapshot(ctx, record, location, entries)
	for _, difference := range differences {
		if result.addDifference(difference, i.state.Load().UnpreservedAttributes) {
			result.paths = map[int][]string{0: {manifest.RootPath}}
		}
	}
	return err
}

// compareSnapshot returns the differences between entries and a new container of record, except those that an engine causes when
// it creates one. It requires importMutex.
func (i *Importer) compareSnapshot(ctx context.Context, record imageRecord, location storage, entries []manifest.Entry) ([]layerdiff.Difference, error) {
	exported, err := i.exportSnapshot(ctx, record, location)
	if err != nil {
		return nil, err
	}
	expected := manifest.Manifest{Entries: entries}
	exported = slices.DeleteFunc(exported, func(entry layerdiff.StoredEntry) bool {
		return entry.Type == manifest.TypeDirectory && expected.FindEntry(entry.Path) == nil // It may be a mount point.
	})
	entries = slices.Clone(entries)
	for index := range entries {
		entries[index].Xattrs = slices.DeleteFunc(slices.Clone(entries[index].Xattrs), location.isOmittedFromExport)
	}
	differences := layerdiff.CompareEntries(entries, exported, true)
	return slices.DeleteFunc(differences, func(difference layerdiff.Difference) bool { return isReplacedInContainer(difference.Path) }), nil
}

// isOmittedFromExport follows addTarFile in the archive packages of Docker and podman.
func (s storage) isOmittedFromExport(xattr manifest.Xattr) bool {
	isPodmanXattr := xattr.Name == "security.ima" || strings.HasPrefix(xattr.Name, "user.")
	return xattr.Name != "security.capability" && (s.BuildahVersion == "" || !isPodmanXattr)
}

// exportSnapshot returns the tree of a new container of record, which never starts.
func (i *Importer) exportSnapshot(ctx context.Context, record imageRecord, location storage) (exported []layerdiff.StoredEntry, _ error) {
	imageBytes := layerPlan{lowerLayers: record.Layers}.sumOwnBytes(nil)
	removeContainer := func() { // It fails if there is none.
		_ = i.engine.callEndpoint(context.WithoutCancel(ctx), http.MethodDelete, verificationContainerPath+"?force=1&v=1", nil)
	}
	removeContainer()
	if location.Driver == "vfs" || location.Driver == "native" { // Docker copies the image twice for a container.
		space, err := location.measureSpace()
		if err != nil {
			return nil, err
		}
		if space.freeBytes-i.config.Store.GetConfiguredMinFreeBytes() < 2*imageBytes {
			return nil, fmt.Errorf("%w for a temporary container", store.ErrInsufficientSpace)
		}
	}

	defer removeContainer()
	ctx, cancel := context.WithTimeout(ctx, computeTransferTimeout(imageBytes))
	defer cancel()
	config := map[string]any{"Image": record.ID, "Entrypoint": []string{"/none"}, "WorkingDir": "/", "HostConfig": map[string]string{"NetworkMode": "none"}}
	err := i.engine.postJSON(ctx, "/containers/create?name="+path.Base(verificationContainerPath), config)
	if err == nil {
		err = i.engine.sendRequest(ctx, http.MethodGet, verificationContainerPath+"/export", nil, func(body io.Reader) (err error) {
			exported, err = readExportedTree(tar.NewReader(body))
			return err
		})
	}
	switch {
	case err != nil && isEngineFull(err):
		return nil, fmt.Errorf("%w: %w", store.ErrInsufficientSpace, err)
	case err != nil:
		return nil, fmt.Errorf("%w: read a container of it: %w", errUnverifiable, err)
	}
	return exported, nil
}

// readExportedTree returns the members of archive in the form of layerdiff.StackReader.ReadStack.
func readExportedTree(archive *tar.Reader) (entries []layerdiff.StoredEntry, _ error) {
	indexes := map[string]int{}
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		change, err := ociimage.ParseHeader(header)
		if err != nil {
			return nil, fmt.Errorf("entry %q: %w", header.Name, err)
		}

		entry := change.Entry
		if index, found := indexes[entry.LinkTarget]; found && change.Operation == ociimage.OperationLink {
			entries[index].HardlinkGroup = entries[index].Path
			entry = entries[index].Entry
			entry.Path = change.Entry.Path
		} else if entry.HasObject() {
			hasher := object.NewHasher()
			if _, err := io.Copy(hasher, archive); err != nil {
				return nil, err
			}
			entry.Digest = hasher.Info().Digest
		}
		if entry.Path != manifest.RootPath {
			indexes[entry.Path], entries = len(entries), append(entries, layerdiff.StoredEntry{Entry: entry})
		}
	}

	slices.SortFunc(entries, func(left, right layerdiff.StoredEntry) int { return manifest.ComparePaths(left.Path, right.Path) })
	firstLinks := map[string]string{}
	for index := range entries {
		if entry := &entries[index]; entry.HardlinkGroup != "" {
			firstLinks[entry.HardlinkGroup] = cmp.Or(firstLinks[entry.HardlinkGroup], entry.Path)
			entry.HardlinkGroup = firstLinks[entry.HardlinkGroup]
		}
	}
	return entries, nil
}
