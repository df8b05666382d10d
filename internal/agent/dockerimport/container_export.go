package dockerimport

// A storage driver without layer directories gives containers a snapshot of the whole tree, which the export of the image's layers does
// not read. The export of a container does.

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// verificationContainerPath has a constant name, so that the next verification removes what an interrupted one has left.
const verificationContainerPath = "/containers/wisp-verification"

// isReplacedInContainer reports whether an engine may write entryPath when it creates a container.
func isReplacedInContainer(entryPath string) bool {
	return manifest.IsBelow(entryPath, "dev") ||
		slices.Contains([]string{".dockerenv", "dev", "etc", "etc/hostname", "etc/hosts", "etc/mtab", "etc/resolv.conf", "proc", "run/.containerenv", "sys"}, entryPath)
}

// inspectSnapshot compares the files of a new container of record with entries. The container never starts. The error wraps
// layerdiff.ErrUnreadableStack if one differs, because the layer is unknown. It requires importMutex.
func (i *Importer) inspectSnapshot(ctx context.Context, record imageRecord, location storage, entries []manifest.Entry) error {
	imageBytes := layerPlan{lowerLayers: record.Layers}.sumOwnBytes(nil)
	removeContainer := func() { // It fails if there is none.
		_ = i.engine.callEndpoint(context.WithoutCancel(ctx), http.MethodDelete, verificationContainerPath+"?force=1&v=1", nil)
	}
	removeContainer()
	if location.Driver == "vfs" || location.Driver == "native" { // Docker copies the image twice for a container.
		space, err := location.measureSpace()
		if err != nil {
			return err
		}
		if space.freeBytes-i.config.Store.GetConfiguredMinFreeBytes() < 2*imageBytes {
			return fmt.Errorf("%w for a temporary container", store.ErrInsufficientSpace)
		}
	}

	defer removeContainer()
	ctx, cancel := context.WithTimeout(ctx, computeTransferTimeout(imageBytes))
	defer cancel()
	config := map[string]any{"Image": record.ID, "Entrypoint": []string{"/none"}, "WorkingDir": "/", "HostConfig": map[string]string{"NetworkMode": "none"}}
	var differentPath string
	err := i.engine.postJSON(ctx, "/containers/create?name="+path.Base(verificationContainerPath), config)
	if err == nil {
		err = i.engine.sendRequest(ctx, http.MethodGet, verificationContainerPath+"/export", nil, func(body io.Reader) (err error) {
			differentPath, err = findDifferentPath(tar.NewReader(body), entries)
			return err
		})
	}
	switch {
	case err != nil && isEngineFull(err):
		return fmt.Errorf("%w: %w", store.ErrInsufficientSpace, err)
	case err != nil:
		return fmt.Errorf("%w: read a container of it: %w", errUnverifiable, err)
	case differentPath != "":
		return fmt.Errorf("%w: %q differs in a container", layerdiff.ErrUnreadableStack, "/"+differentPath)
	}
	return nil
}

// findDifferentPath returns a path at which archive lacks an entry, has other content, or has an unexpected file, or else "".
func findDifferentPath(archive *tar.Reader, entries []manifest.Entry) (string, error) {
	expected, digests := map[string]*manifest.Entry{}, map[string]object.Digest{}
	for index := 1; index < len(entries); index++ {
		expected[entries[index].Path] = &entries[index]
	}
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		hasher := object.NewHasher()
		if err == nil {
			_, err = io.Copy(hasher, archive)
		}
		if err != nil {
			return "", err
		}

		entryPath := path.Clean("/" + header.Name)[1:]
		if digests[entryPath] = hasher.Info().Digest; header.Typeflag == tar.TypeLink {
			digests[entryPath] = digests[path.Clean("/" + header.Linkname)[1:]]
		}
		entry := expected[entryPath]
		delete(expected, entryPath)
		var isEqual bool
		switch {
		case isReplacedInContainer(entryPath):
			isEqual = true
		case entry == nil || entry.Type == manifest.TypeDirectory: // The engine creates mount points.
			isEqual = header.Typeflag == tar.TypeDir
		case entry.HasObject():
			isEqual = digests[entryPath] == entry.Digest
		default:
			isEqual = header.Typeflag == tar.TypeLink || (header.Size == 0 && header.Linkname == entry.LinkTarget)
		}
		if !isEqual {
			return entryPath, nil
		}
	}

	for entryPath := range expected {
		if !isReplacedInContainer(entryPath) {
			return entryPath, nil
		}
	}
	return "", nil
}
