package ociimage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// getConcurrency returns how many layers, or files of a directory, are read at once.
func getConcurrency() int { return min(runtime.GOMAXPROCS(0), 16) }

// ListingCache stores the listings of verified layers. It is safe for concurrent use. A failure is a cache miss.
type ListingCache interface {
	// GetListing returns exactly what PutListing stored under key, or nil.
	GetListing(ctx context.Context, key object.Digest) *Listing
	PutListing(ctx context.Context, key object.Digest, listing *Listing)
}

// Importer converts images to a version. All its fields are optional.
type Importer struct {
	// Files receives every file of each layer that is not in Cache, even one that a later layer removes.
	Files object.Sink
	Cache ListingCache
	// Meter receives the progress of the scan, up to a total of MeasureLayers.
	Meter Meter
	// RefusesLargeXattrs applies CheckXattrSizes.
	RefusesLargeXattrs bool
	// Verifications runs the checks of the layers that are in Cache, which then outlast Import. The caller must wait for
	// it before it publishes the version.
	Verifications *errgroup.Group
	// Exclusion and SplitsDebug derive a smaller version from the images. SplitsDebug replaces each executable and library
	// that has debug sections with a stripped one, which Files does not receive, and keeps the original under manifest.DebugPlatform.
	Exclusion   *Exclusion
	SplitsDebug bool
}

// Result is an imported version. Its layers must stay readable for ReadFiles.
type Result struct {
	Version object.Digest
	// Files lists the distinct file contents of all platforms.
	Files []object.Info
	// ExcludedCount is the number of entries that Importer.Exclusion removed.
	ExcludedCount int
	// PathsWithoutBuildID lists the files that keep their debug sections despite Importer.SplitsDebug.
	PathsWithoutBuildID []string

	layers []*scannedLayer
	// originals has, for each stripped file, the file of a layer that yields it.
	originals map[object.Info]object.Digest
}

type scannedLayer struct {
	Layer
	// listing is valid once isScanned is closed. It stays nil after a failure.
	listing   *Listing
	isScanned chan struct{}
}

func (l *scannedLayer) waitForListing() (*Listing, error) {
	if <-l.isScanned; l.listing == nil {
		return nil, errors.New("the scan of a layer has failed")
	}
	return l.listing, nil
}

// deduplicateLayers returns the distinct layers of images, and each image's layers as references to them.
func deduplicateLayers(images []Image) (distinct []*scannedLayer, byImage [][]*scannedLayer) {
	byKey := map[object.Digest]*scannedLayer{}
	byImage = make([][]*scannedLayer, len(images))
	for index, image := range images {
		for _, layer := range image.Layers {
			key := layer.getKey()
			if key.IsZero() || byKey[key] == nil {
				byKey[key] = &scannedLayer{Layer: layer, isScanned: make(chan struct{})}
				distinct = append(distinct, byKey[key])
			}
			byImage[index] = append(byImage[index], byKey[key])
		}
	}
	return distinct, byImage
}

// MeasureLayers returns the bytes that Import reads from images, or zero if that is not known in advance.
func MeasureLayers(images []Image) (size int64) {
	layers, _ := deduplicateLayers(images)
	for _, layer := range layers {
		size += layer.getSize()
	}
	return size
}

// Import scans the layers of images in parallel, and puts the manifest pages and the version object into pages.
// The version digest depends only on each image's platform, config and flattened tree, and on Exclusion and SplitsDebug.
func (i Importer) Import(ctx context.Context, images []Image, pages object.Sink) (*Result, error) {
	if i.Files == nil {
		i.Files = hashingSink{}
	}
	splitter := &debugSplitter{files: i.Files, cache: i.Cache, splitFiles: map[object.Digest]splitFile{}}
	if i.SplitsDebug {
		if i.Files = splitter; i.Cache != nil {
			i.Cache = splitter
		}
	}
	layers, layersByImage := deduplicateLayers(images)
	// The lower layers are usually cached, and are merged while the new ones are scanned.
	var scan errgroup.Group
	scan.Go(func() error { return i.scanLayers(ctx, layers) })

	result := &Result{layers: layers, originals: map[object.Info]object.Digest{}}
	version, debugFiles, isListed := &manifest.Version{}, manifest.DebugFiles{}, map[object.Digest]bool{}
	addPlatform := func(platform string, files *manifest.Manifest) error {
		root, err := manifest.Store(ctx, pages, files)
		version.Platforms = append(version.Platforms, manifest.PlatformManifest{Platform: platform, Manifest: root})
		for index := range files.Entries {
			if entry := &files.Entries[index]; entry.HasObject() && !isListed[entry.Digest] {
				result.Files, isListed[entry.Digest] = append(result.Files, entry.Object()), true
			}
		}
		return err
	}
	for index, image := range images {
		flattened, err := i.flattenImage(image, layersByImage[index], result)
		if scanErr := scan.Wait(); scanErr != nil {
			return nil, scanErr
		}
		if err != nil {
			return nil, fmt.Errorf("platform %s: %w", image.Platform, err)
		}
		if i.SplitsDebug {
			splitter.replaceFiles(flattened, debugFiles, result)
		}
		if err := addPlatform(image.Platform, flattened); err != nil {
			return nil, err
		}
	}
	if len(debugFiles) > 0 {
		files, err := debugFiles.BuildManifest()
		if err == nil {
			err = addPlatform(manifest.DebugPlatform, files)
		}
		if err != nil {
			return nil, err
		}
	}

	var err error
	result.Version, err = manifest.StoreVersion(ctx, pages, version)
	return result, err
}

// flattenImage applies i.Exclusion, and counts its effect in result.
func (i Importer) flattenImage(image Image, layers []*scannedLayer, result *Result) (*manifest.Manifest, error) {
	flattened, err := Flatten(image.Config, len(layers), func(index int) (*Listing, error) { return layers[index].waitForListing() })
	if err != nil {
		return nil, err
	}
	if entryCount := len(flattened.Entries); i.Exclusion != nil {
		if flattened, err = i.Exclusion.removeEntries(flattened); err != nil {
			return nil, err
		}
		result.ExcludedCount += entryCount - len(flattened.Entries)
	}
	if i.RefusesLargeXattrs {
		if err := CheckXattrSizes(flattened); err != nil {
			return nil, newInvalidError("%w", err)
		}
	}
	return flattened, nil
}

func (i Importer) scanLayers(ctx context.Context, layers []*scannedLayer) error {
	if i.Meter == nil {
		i.Meter = discardProgress
	}
	var budget metadataBudget
	group, scanContext := errgroup.WithContext(ctx)
	group.SetLimit(getConcurrency())
	verificationSlots := semaphore.NewWeighted(int64(getConcurrency()))
	// A large layer that started last would leave the other cores idle.
	for _, layer := range slices.SortedStableFunc(slices.Values(layers), func(left, right *scannedLayer) int { return cmp.Compare(right.getSize(), left.getSize()) }) {
		group.Go(func() error {
			listing, isCached, err := i.loadListing(scanContext, layer, &budget)
			if err == nil {
				layer.listing = listing
			}
			if close(layer.isScanned); err != nil || !isCached {
				return err
			}
			if i.Verifications == nil {
				return layer.verifyContent(scanContext, i.Meter)
			}
			i.Verifications.Go(func() error {
				if err := verificationSlots.Acquire(ctx, 1); err != nil {
					return err
				}
				defer verificationSlots.Release(1)
				return layer.verifyContent(ctx, i.Meter)
			})
			return nil
		})
	}
	return group.Wait()
}

// loadListing reads the layer only if its listing is not cached.
func (i Importer) loadListing(ctx context.Context, layer Layer, budget *metadataBudget) (listing *Listing, isCached bool, err error) {
	key := layer.getKey()
	isCacheable := i.Cache != nil && !key.IsZero()
	if isCacheable {
		listing = i.Cache.GetListing(ctx, key)
	}
	if listing == nil {
		if listing, err = layer.scanEntries(ctx, i.Files, budget, i.Meter); err == nil && isCacheable {
			i.Cache.PutListing(ctx, key, listing)
		}
		return listing, false, err
	}
	for _, change := range listing.Changes {
		if err := budget.addEntry(&change.Entry, len(change.Entry.Path)); err != nil {
			return nil, true, err
		}
	}
	return listing, true, nil
}

// readLayerFiles is ReadFiles for files that the layers hold.
func (r *Result) readLayerFiles(ctx context.Context, digests []object.Digest, visit FileVisitor) error {
	isPending := make(map[object.Digest]bool, len(digests))
	for _, digest := range digests {
		isPending[digest] = true
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(getConcurrency())
	for _, layer := range r.layers {
		var indexes []int
		for index := range layer.listing.Changes {
			if digest := layer.listing.Changes[index].Entry.Digest; isPending[digest] {
				delete(isPending, digest)
				indexes = append(indexes, index)
			}
		}
		for _, part := range layer.listing.gzipIndex.splitIndexes(indexes) {
			group.Go(func() error { return layer.readFiles(ctx, layer.listing, part, visit) })
		}
	}
	if err := group.Wait(); err != nil || len(isPending) == 0 {
		return err
	}
	return fmt.Errorf("%w: %d requested files are in no layer", object.ErrNotFound, len(isPending))
}

// hashingSink computes digests and stores nothing.
type hashingSink struct{}

var copyBuffers = sync.Pool{New: func() any { return new([64 << 10]byte) }}

func (hashingSink) PutObject(_ context.Context, content io.Reader) (object.Info, error) {
	buffer := copyBuffers.Get().(*[64 << 10]byte)
	defer copyBuffers.Put(buffer)
	hasher := object.NewHasher()
	_, err := io.CopyBuffer(hasher, content, buffer[:])
	return hasher.Info(), err
}
