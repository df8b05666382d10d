package dockerimport

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	defaultContainerdRoot = "/var/lib/containerd"
	containerdBlobPath    = "io.containerd.content.v1.content/blobs/sha256"
)

// containerdRoot is the directory of the containerd that stores Docker's images, or empty if none is known.
type containerdRoot string

// listContainerdRoots returns the directory of each visible containerd process, and then the default.
func listContainerdRoots() (roots []containerdRoot) {
	for _, process := range listContainerdProcesses() {
		roots = append(roots, process.root)
	}
	return append(roots, defaultContainerdRoot)
}

// findContainerdRoot returns the directory that has the manifest of an import, because Docker's API does not name it.
// imageIDs is the result of listTags. An ID is the digest of that manifest, and its salt makes it unique.
func findContainerdRoot(imageIDs map[string]string) containerdRoot {
	for _, root := range listContainerdRoots() {
		for name, imageID := range imageIDs {
			if strings.HasPrefix(name, holdingRepository+":") && root.getBlobSize(imageID) > 0 {
				return root
			}
		}
	}
	return ""
}

// probeStorage is getStorage for an engine that may have no import. It loads and removes an empty image if necessary.
func (e engine) probeStorage(ctx context.Context) (storage, error) {
	location, err := e.getStorage(ctx)
	if err != nil || !location.usesContainerd() || location.containerdRoot != "" {
		return location, err
	}

	const name = holdingRepository + ":probe"
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err = e.loadArchive(ctx, func(output io.Writer) error {
		return newImageArchive(output).finishImage(name, "linux/"+runtime.GOARCH, []byte(`{"comment": "`+rand.Text()+`"}`))
	})
	if err != nil {
		return location, err
	}
	location, err = e.getStorage(ctx)
	return location, errors.Join(err, e.removeTag(ctx, name))
}

func (r containerdRoot) getBlobPath(blobDigest string) string {
	return filepath.Join(string(r), containerdBlobPath, strings.TrimPrefix(blobDigest, "sha256:"))
}

// getBlobSize returns 0 if the blob is absent.
func (r containerdRoot) getBlobSize(blobDigest string) int64 {
	if info, err := os.Stat(r.getBlobPath(blobDigest)); err == nil {
		return info.Size()
	}
	return 0
}

// listLayerBlobs returns the archives of layers. found is false if r is empty or lacks one of them, which containerd
// collects once only updates of release 2 use the layer.
func (r containerdRoot) listLayerBlobs(layers []layerRecord) (blobs []object.Info, found bool) {
	if r == "" {
		return nil, false
	}
	for _, layer := range layers {
		blobs = append(blobs, object.Info{Digest: layer.DiffID, Size: r.getBlobSize(layer.DiffID.String())})
	}
	return blobs, !slices.ContainsFunc(blobs, func(blob object.Info) bool { return blob.Size == 0 })
}

// listSnapshots returns the unpacked layers of all images and containers, or nothing unless driver is an overlay snapshotter.
func (r containerdRoot) listSnapshots(driver string) (directories []string) {
	paths, _ := fs.Glob(os.DirFS(string(r)), "io.containerd.snapshotter.v1."+driver+"/snapshots/*/fs") // An empty r has no matches.
	for _, path := range paths {
		directories = append(directories, filepath.Join(string(r), path))
	}
	return directories
}

// readManifestDescriptor returns the target of containerd's records of imageID.
func (r containerdRoot) readManifestDescriptor(imageID string) (v1.Descriptor, error) {
	var manifest v1.Manifest
	content, err := os.ReadFile(r.getBlobPath(imageID))
	if err == nil {
		err = json.Unmarshal(content, &manifest)
	}
	return v1.Descriptor{MediaType: manifest.MediaType, Digest: digest.Digest(imageID), Size: int64(len(content))}, err
}
