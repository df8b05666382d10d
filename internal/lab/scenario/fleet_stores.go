package scenario

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/treediff"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// storedImage is a ready image in a data directory.
type storedImage struct {
	store.Image
	store *store.Store
	// digests names the version, the manifest pages and the files. It may have duplicates.
	digests []object.Digest
}

func readStoredImage(ctx context.Context, dataDirectory, reference string) (*storedImage, error) {
	imageStore, err := store.OpenExisting(dataDirectory)
	if err != nil {
		return nil, err
	}
	images, err := imageStore.ListImages(ctx)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(images, func(image store.Image) bool { return image.Reference == reference })
	if index < 0 {
		return nil, fmt.Errorf("%s is not ready in %s", reference, dataDirectory)
	}
	image := &storedImage{images[index], imageStore, []object.Digest{images[index].Version}}
	walker := manifest.Walker{
		Source: imageStore,
		VisitPages: func(_ context.Context, pages []object.Digest) error {
			image.digests = append(image.digests, pages...)
			return nil
		},
		VisitObjects: func(_ context.Context, objects []object.Info) error {
			image.digests = append(image.digests, object.ListDigests(objects)...)
			return nil
		},
	}
	return image, walker.Walk(ctx, image.Manifest)
}

// linkToNewStore creates a store in dataDirectory that holds only this image, as hardlinks. i.store must not be sealed.
func (i *storedImage) linkToNewStore(ctx context.Context, dataDirectory string) error {
	target, err := store.Open(dataDirectory)
	if err != nil {
		return err
	}
	for _, digest := range i.digests {
		if err := os.Link(i.store.GetObjectPath(digest), target.GetObjectPath(digest)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return target.SetReady(ctx, i.Image)
}

// storeVerifier hashes the objects of robots whose stores are overlays of seeds that share inodes. It is safe for concurrent use.
type storeVerifier struct {
	// verifiedSeedObjects is the set of digests whose one inode in the seeds was hashed.
	verifiedSeedObjects sync.Map
}

// verifyImage checks that every object of the ready image is present and hashes to its digest. It returns the manifest's digest.
func (v *storeVerifier) verifyImage(ctx context.Context, dataDirectory, reference string) (object.Digest, error) {
	image, err := readStoredImage(ctx, dataDirectory, reference)
	if err != nil {
		return object.Digest{}, err
	}
	// Overlayfs records each file that the robot wrote, modified or deleted under that file's name.
	isInUpperLayer := map[string]bool{}
	err = filepath.WalkDir(filepath.Join(dataDirectory, upperDirectoryName), func(path string, _ fs.DirEntry, err error) error {
		isInUpperLayer[filepath.Base(path)] = true
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The agent removed a temporary directory.
		}
		return err
	})
	if err != nil {
		return object.Digest{}, err
	}
	for _, digest := range image.digests {
		expected := digest.Hex()
		if !isInUpperLayer[expected] {
			if _, isVerified := v.verifiedSeedObjects.LoadOrStore(digest, nil); isVerified {
				// The inode may have been hashed through another seed.
				if _, err := os.Stat(image.store.GetObjectPath(digest)); err != nil {
					return object.Digest{}, err
				}
				continue
			}
		}
		if actual, err := treediff.HashFile(image.store.GetObjectPath(digest)); err != nil || actual != expected {
			return object.Digest{}, errors.Join(fmt.Errorf("expected object hash %q, actual hash %q", expected, actual), err)
		}
	}
	return image.Manifest, nil
}
