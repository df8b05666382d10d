package collection

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var getUploadEncoder = sync.OnceValues(func() (*zstd.Encoder, error) { return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)) })

// build is the latest build of a history. It is pushed with the requests of "wisp push", but without the layer
// scan, whose time would hide the registry's.
type build struct {
	history *history
	version object.Digest
	// changedFiles has the indexes of the entries whose content is new.
	changedFiles []int
	mutex        sync.Mutex
	pages        map[object.Digest][]byte
}

func newBuild(ctx context.Context, h *history) (*build, error) {
	b := &build{history: h, changedFiles: h.advanceBuild(), pages: map[object.Digest][]byte{}}
	root, err := manifest.Store(ctx, b, h.manifest)
	if err != nil {
		return nil, err
	}
	platforms := []manifest.PlatformManifest{{Platform: "linux/" + runtime.GOARCH, Manifest: root}}
	b.version, err = manifest.StoreVersion(ctx, b, &manifest.Version{Platforms: platforms})
	return b, err
}

// PutObject implements object.Sink for the pages of the build.
func (b *build) PutObject(_ context.Context, input io.Reader) (object.Info, error) {
	var page bytes.Buffer
	_, err := io.Copy(&page, input)
	info := object.ComputeInfo(page.Bytes())
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pages[info.Digest] = page.Bytes()
	return info, err
}

// listNewObjects returns the objects that previous, the preceding build, does not have.
func (b *build) listNewObjects(previous *build) []object.Digest {
	return slices.DeleteFunc(b.listObjects(b.changedFiles), func(digest object.Digest) bool { return previous.pages[digest] != nil })
}

// listObjects returns all pages, and the files at entryIndexes.
func (b *build) listObjects(entryIndexes []int) []object.Digest {
	digests := slices.Collect(maps.Keys(b.pages))
	for _, entryIndex := range entryIndexes {
		digests = append(digests, b.history.manifest.Entries[entryIndex].Digest)
	}
	return digests
}

// listLayers returns the OCI layers of the build, which the registry only records. The last changedLayerCount are new.
func (b *build) listLayers() (layers []object.Info) {
	const layerCount, changedLayerCount = 20, 4
	for index := range layerCount {
		name := fmt.Sprint(b.history.repository, index)
		if index >= layerCount-changedLayerCount {
			name += b.version.String()
		}
		layers = append(layers, object.Info{Digest: object.ComputeDigest([]byte(name)), Size: 600 << 20})
	}
	return layers
}

// pushImage uploads those of candidates that the registry lacks, and moves latestTag to the build.
func (b *build) pushImage(ctx context.Context, registry *client.Client, candidates []object.Digest) error {
	target := protocol.Reference{Repository: b.history.repository, Tag: latestTag}
	request := protocol.CommitRequest{RequestID: protocol.GenerateRequestID(), Target: target, Version: b.version, Layers: b.listLayers()}
	missing, err := client.Call(ctx, registry, protocol.FindMissing, protocol.MissingRequest{Digests: candidates})
	for err == nil {
		if err := b.uploadObjects(ctx, registry, missing.Digests); err != nil {
			return err
		}
		var response protocol.CommitResponse
		if response, err = client.Call(ctx, registry, protocol.CommitVersion, request); len(response.Missing) == 0 {
			return err
		}
		missing.Digests = response.Missing
	}
	return err
}

func (b *build) encodeUpload(ctx context.Context, digests []object.Digest) ([]byte, error) {
	var objects object.MemoryStore
	isRequested := map[object.Digest]bool{}
	for _, digest := range digests {
		isRequested[digest] = true
		if page, found := b.pages[digest]; found {
			objects.Add(page)
		}
	}
	for entryIndex, recipe := range b.history.recipes {
		if isRequested[b.history.manifest.Entries[entryIndex].Digest] {
			objects.Add(recipe.generateContent())
		}
	}
	var stream bytes.Buffer
	if err := object.WriteStream(ctx, &stream, &objects, digests...); err != nil {
		return nil, err
	}
	encoder, err := getUploadEncoder()
	if err != nil {
		return nil, err
	}
	return encoder.EncodeAll(stream.Bytes(), nil), nil
}

func (b *build) uploadObjects(ctx context.Context, registry *client.Client, digests []object.Digest) error {
	body, err := b.encodeUpload(ctx, digests)
	if err != nil {
		return err
	}
	return registry.Do(ctx, protocol.UploadObjects.Path,
		func() io.Reader { return bytes.NewReader(body) },
		func(response io.Reader) error { return protocol.ReadMessage(response, &protocol.Empty{}) })
}
