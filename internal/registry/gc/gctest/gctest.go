// Package gctest builds and pushes small images for tests of garbage collection.
package gctest

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// Image is a version with all its objects.
type Image struct {
	Version  object.Digest
	Manifest object.Digest
	// Digests lists the pages and files in order.
	Digests []object.Digest
	Objects *object.MemoryStore
}

// NewImage returns an image with the given OCI config and one file for each of contents.
func NewImage(t require.TestingT, config []byte, contents ...[]byte) Image {
	ctx, image := context.Background(), Image{Objects: &object.MemoryStore{}}
	var entries []manifest.Entry
	for index, content := range contents {
		entries = append(entries, manifesttest.NewFile(fmt.Sprint("file", index), image.Objects.Add(content)))
		image.Digests = append(image.Digests, entries[index].Digest)
	}
	files := manifesttest.NewManifest(t, entries...)
	files.Config = config
	var err error
	image.Manifest, err = manifest.Store(ctx, image.Objects, files)
	require.NoError(t, err)
	platforms := []manifest.PlatformManifest{{Platform: "linux/amd64", Manifest: image.Manifest}}
	image.Version, err = manifest.StoreVersion(ctx, image.Objects, &manifest.Version{Platforms: platforms})
	require.NoError(t, err)
	walker := manifest.Walker{Source: image.Objects, VisitPages: func(_ context.Context, pages []object.Digest) error {
		image.Digests = slices.Concat(image.Digests, pages)
		return nil
	}}
	require.NoError(t, walker.Walk(ctx, image.Version))
	return image
}

// Reference returns the reference by digest to i in repository.
func (i Image) Reference(repository string) protocol.Reference {
	return protocol.Reference{Repository: repository, Digest: i.Version}
}

// Push does what a client and a node do together: it stores missing objects until the commit succeeds.
func (i Image) Push(ctx context.Context, service *ingest.Service, packs *packstore.Store, target protocol.Reference) error {
	request := protocol.CommitRequest{RequestID: protocol.GenerateRequestID(), Target: target, Version: i.Version}
	var response protocol.CommitResponse
	for {
		missing, err := packs.FindMissing(ctx, i.Digests)
		if err != nil {
			return err
		}
		if err := i.StoreObjects(ctx, packs, append(missing, response.Missing...)); err != nil {
			return err
		}
		if response, err = service.CommitVersion(ctx, request); err != nil || len(response.Missing) == 0 {
			return err
		}
	}
}

// StoreObjects writes some objects of i to packs, without a reference.
func (i Image) StoreObjects(ctx context.Context, packs *packstore.Store, digests []object.Digest) error {
	writer := packs.NewWriter()
	defer writer.Close()
	for _, digest := range digests {
		content, err := object.ReadAll(ctx, i.Objects, digest, object.MaxSize)
		if err == nil {
			_, err = writer.PutObject(ctx, bytes.NewReader(content))
		}
		if err != nil {
			return err
		}
	}
	return writer.Commit(ctx)
}
