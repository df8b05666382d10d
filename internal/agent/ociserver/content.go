package ociserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/flatimage"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
)

const maxCachedImageCount = 256

func (h *handler) serveManifest(writer http.ResponseWriter, request *http.Request, images repository, reference string) error {
	image, found := images[reference]
	if strings.Contains(reference, ":") {
		image, found = h.findImage(images, func(documents flatimage.Image) bool { return documents.Manifest.Digest.String() == reference })
	}
	if !found {
		return ocihttp.Errorf(ocihttp.ManifestUnknown, "%q names no complete, active image on this robot", reference)
	}
	documents, err := h.documents.getDocuments(image)
	if err == nil {
		err = ocihttp.ServeContent(writer, request, documents.Manifest.Descriptor, bytes.NewReader(documents.Manifest.Content))
	}
	return err
}

func (h *handler) serveBlob(writer http.ResponseWriter, request *http.Request, images repository, reference string) error {
	digest, err := ocihttp.ParseDigest(reference)
	if err != nil {
		return err
	}
	image, found := h.findImage(images, func(documents flatimage.Image) bool {
		return documents.Config.Digest == digest || documents.Layer.Digest == digest
	})
	if !found {
		return ocihttp.Errorf(ocihttp.BlobUnknown, "blob %s belongs to no complete, active image on this robot", digest)
	}
	documents, err := h.documents.getDocuments(image)
	if err != nil {
		return err
	}
	descriptor := v1.Descriptor{MediaType: ocihttp.BlobMediaType, Digest: digest}
	if digest == documents.Config.Digest {
		return ocihttp.ServeContent(writer, request, descriptor, bytes.NewReader(documents.Config.Content))
	}
	defer debug.FreeOSMemory()
	return useLayer(request.Context(), h.Store, image, func(layer *flatimage.Layer, _ []byte) error {
		archive := layer.Open(request.Context(), verifyingSource{h.Store})
		return errors.Join(ocihttp.ServeContent(writer, request, descriptor, archive), archive.Close())
	})
}

// findImage tries the cached documents first, so that a pull hashes no other image of the repository.
func (h *handler) findImage(images repository, isMatch func(flatimage.Image) bool) (store.Image, bool) {
	for _, image := range images {
		if documents, found := h.documents.entries.Get(image.Version); found && isMatch(documents) {
			return image, true
		}
	}
	for _, image := range images {
		if documents, err := h.documents.getDocuments(image); err != nil {
			h.Logger.Warn("cannot serve image", "reference", image.Reference, "error", err)
		} else if isMatch(documents) {
			return image, true
		}
	}
	return store.Image{}, false
}

// documentCache holds the OCI documents of versions, because computing them reads every file.
type documentCache struct {
	// lifetime bounds a computation instead of its request, so that a client's retry finds the result.
	lifetime context.Context
	store    *store.Store
	entries  *lru.Cache[object.Digest, flatimage.Image]
	// mutex allows one computation at a time.
	mutex sync.Mutex
}

func newDocumentCache(lifetime context.Context, imageStore *store.Store) *documentCache {
	entries, _ := lru.New[object.Digest, flatimage.Image](maxCachedImageCount) // It fails only for a size below 1.
	return &documentCache{lifetime: lifetime, store: imageStore, entries: entries}
}

func (c *documentCache) getDocuments(image store.Image) (documents flatimage.Image, err error) {
	if !c.entries.Contains(image.Version) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
	}
	if cached, found := c.entries.Get(image.Version); found {
		return cached, nil
	}
	platform, err := c.store.GetPlatform(c.lifetime, image)
	if err != nil {
		return documents, err
	}
	defer debug.FreeOSMemory()
	err = useLayer(c.lifetime, c.store, image, func(layer *flatimage.Layer, config []byte) error {
		info, err := layer.ComputeInfo(c.lifetime, verifyingSource{c.store})
		if err == nil {
			documents, err = flatimage.NewImage(platform, config, info)
		}
		return err
	})
	if err == nil {
		c.entries.Add(image.Version, documents)
	}
	return documents, err
}

// useLayer verifies image, and pins it while use runs.
func useLayer(ctx context.Context, imageStore *store.Store, image store.Image, use func(layer *flatimage.Layer, config []byte) error) error {
	pinned, err := imageStore.OpenImage(ctx, image.Reference+"@"+image.Version.String())
	if errors.Is(err, store.ErrIncomplete) {
		return ocihttp.Errorf(ocihttp.ManifestUnknown, "%v", err)
	}
	if err != nil {
		return err
	}
	defer pinned.Close()
	layer, err := flatimage.NewLayer(pinned.Manifest)
	if err != nil {
		return err
	}
	return use(layer, pinned.Manifest.Config)
}

// verifyingSource implements ReadAt with the store's Read, which hashes. Otherwise disk corruption that changes
// no inode would be included in a layer's digest, and clients would accept it.
type verifyingSource struct{ object.Source }

func (s verifyingSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	reader, err := s.Source.OpenObject(ctx, digest)
	if err != nil {
		return nil, err
	}
	return &sequentialReader{Reader: reader}, nil
}

type sequentialReader struct {
	object.Reader
	offset int64
}

func (r *sequentialReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < r.offset {
		return 0, fmt.Errorf("read at offset %d: expected an offset of at least %d", offset, r.offset)
	}
	skippedCount, err := io.CopyN(io.Discard, r.Reader, offset-r.offset)
	if r.offset += skippedCount; err != nil {
		return 0, err
	}
	count, err := io.ReadFull(r.Reader, buffer)
	r.offset += int64(count)
	return count, err
}
