package recipe

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// decodeConcurrency limits the groups that Apply has open, and the bundles of each. Package bundle limits their memory.
	decodeConcurrency = 4
	// maxPendingGroupCount limits the unfinished groups among which Apply selects those that are ready.
	maxPendingGroupCount = 64
)

// Update is a decoded recipe. Its methods are safe for concurrent use.
type Update struct {
	// SpoolDirectory holds the unnamed temporary files of Apply. Empty means os.TempDir().
	SpoolDirectory string
	// ObtainContent, unless nil, lets Apply use content that was decoded elsewhere.
	ObtainContent ObtainContentFunc
	// WaitForBundles, unless nil, returns once Apply can start to decode the bundles from firstIndex up to endIndex, in that
	// order. Apply decodes later bundles meanwhile. It is called concurrently.
	WaitForBundles func(ctx context.Context, firstIndex, endIndex int) error
	// SavesSpace makes Apply decode the bundles of a group one after another, so that none waits in a temporary file.
	SavesSpace bool

	root        object.Digest
	diff        *manifest.Diff
	groups      []bundleGroup
	bundleCount int
	baseObjects []object.Info
	// siblingExtents is siblingSource.extents.
	siblingExtents map[object.Digest]bundle.Extent
	siblingSize    int64
	// skippedObjects, by the index of the omitted object, and isBundleSkipped are set by SkipStoredObjects.
	skippedObjects  map[int]object.Info
	isBundleSkipped map[int]bool
	// storedLengths, by the same index, is set by SelectReceivedFiles.
	storedLengths map[int]int64
}

// bundleGroup is a minimal run of consecutive bundles that yields only whole objects.
type bundleGroup struct {
	firstBundleIndex int
	specs            []bundle.Spec
	// objectIndexes lists the yielded objects in order, as indexes of the diff's omitted objects.
	objectIndexes []int
	outputSize    int64
	// repeatedExtents lists the ranges of the output that repeats read.
	repeatedExtents []bundle.Extent
	// dependencies lists the indexes of the earlier groups that yield bases of this one.
	dependencies []int
}

// BundleCount returns the number of bundles.
func (u *Update) BundleCount() int { return u.bundleCount }

// SiblingSize returns the size of the copies of decoded files that Apply keeps in SpoolDirectory.
func (u *Update) SiblingSize() int64 { return u.siblingSize }

// ListObjectSizes returns the size of each object that Apply puts into its sink.
func (u *Update) ListObjectSizes() (sizes []int64) {
	for index, size := range u.diff.OmittedSizes() {
		if _, isSkipped := u.skippedObjects[index]; !isSkipped {
			sizes = append(sizes, size)
		}
	}
	return sizes
}

// EstimateTemporarySize returns the size of the files that Apply has in SpoolDirectory at one time. holeSizes is
// protocol.Plan.HoleSizes, and source is that of Apply. isDecoded selects the bundles that its OpenBundleFunc supplies.
func (u *Update) EstimateTemporarySize(ctx context.Context, source object.Source, holeSizes map[int]int64, isDecoded func(index int) bool) (total int64) {
	groupSizes := make([]int64, len(u.groups))
	for index, group := range u.groups {
		if !u.NeedsBundle(group.firstBundleIndex) {
			continue
		}
		dataSize, siblingSize := group.outputSize, int64(0)
		for offset := range group.specs {
			dataSize -= holeSizes[group.firstBundleIndex+offset]
		}
		for _, objectIndex := range group.objectIndexes {
			siblingSize += u.siblingExtents[getSiblingDigest(objectIndex)].Length
		}

		maxCopySize := 2 * dataSize // At another offset, a block of data may span two blocks.
		groupSizes[index] = group.estimateTemporarySize(ctx, source, maxCopySize, isDecoded, !u.SavesSpace)
		total += min(siblingSize, maxCopySize)
	}
	return total + sumConcurrentSizes(groupSizes)
}

// estimateTemporarySize takes the disk space of a sparse copy of the whole output.
func (g bundleGroup) estimateTemporarySize(ctx context.Context, source object.Source, maxCopySize int64, isDecoded func(int) bool, decodesAhead bool) int64 {
	// A large bundle is decoded into a file, beside the labels of its bases or a copy of them.
	var largestSize int64
	var bundleSizes []int64
	mayQueue := decodesAhead && len(g.specs) > 1
	for offset, spec := range g.specs {
		size := spec.MeasureInput()
		if isLarge := size > 2*bundle.MaxWholeSize || len(spec.OtherBases) > 0; isDecoded(g.firstBundleIndex+offset) && (isLarge || mayQueue) {
			if !isLarge {
				size = min(size, maxCopySize)
			} else if maxCopySize < g.outputSize {
				if labelSize, isExecutable := spec.MeasureLabels(ctx, source); isExecutable {
					size = min(size, labelSize+2*maxCopySize) // The window and the bundle's content are both sparse.
				}
			}
			// Queued content occupies the space of output that is not written yet, unless its holes are aligned differently.
			if largestSize = max(largestSize, size); isLarge || maxCopySize < 2*g.outputSize {
				bundleSizes = append(bundleSizes, min(size, maxBundleCapacity))
			}
		}
	}
	return max(largestSize, sumConcurrentSizes(bundleSizes)) + min(measureUnion(g.repeatedExtents), maxCopySize)
}

// sumConcurrentSizes sorts sizes, and returns the sum of the decodeConcurrency largest.
func sumConcurrentSizes(sizes []int64) (total int64) {
	slices.Sort(sizes)
	for _, size := range sizes[max(0, len(sizes)-decodeConcurrency):] {
		total += size
	}
	return total
}

// BaseObjects returns the distinct objects that Apply may read from its source.
func (u *Update) BaseObjects() []object.Info { return slices.Clone(u.baseObjects) }

// ListBases returns those of BaseObjects that the selected bundles read.
func (u *Update) ListBases(isSelected func(bundleIndex int) bool) []object.Info {
	var specs []bundle.Spec
	for index := range u.bundleCount {
		if isSelected(index) {
			specs = append(specs, u.GetSpec(index))
		}
	}
	isRead := listBaseDigests(specs)
	return slices.DeleteFunc(u.BaseObjects(), func(base object.Info) bool { return !isRead[base.Digest] })
}

// ReusedObjects returns the distinct file contents of the target that Apply does not yield.
func (u *Update) ReusedObjects() []object.Info {
	return slices.AppendSeq(u.diff.KnownObjects(), maps.Values(u.skippedObjects))
}

// OpenBundleFunc opens the bundle with the given zero-based index. Reads may block until bytes arrive, but
// must return when ctx is cancelled. It is called concurrently for a few bundles, and no bundle's progress
// depends on a later one, so bundles may arrive in order.
type OpenBundleFunc func(ctx context.Context, index int) (io.ReadCloser, error)

// ErrTruncated is the error of an OpenBundleFunc, or of its reader, for bytes that will not arrive. Apply stores the files
// that end before them, and may open that bundle twice.
var ErrTruncated = fmt.Errorf("%w: the bundle is not completely downloaded", object.ErrCorrupt)

// Apply decodes the bundles as they arrive, puts their files into sink, checks the root digest and then puts
// the manifest's pages into sink. The root digest verifies the decoded files; on a mismatch the error wraps
// object.ErrCorrupt and no page is stored. It also does if a bundle cannot be decoded, as when it lacks a base, but
// Apply first stores the files of all other bundles. Apply does not check that ReusedObjects exist, and never reads
// from source what it put into sink. It may be called again after an error.
func (u *Update) Apply(ctx context.Context, openBundle OpenBundleFunc, source object.Source, sink object.Sink) (*manifest.Manifest, error) {
	sizes := u.diff.OmittedSizes()
	siblings := siblingSource{Source: source, extents: u.siblingExtents}
	extractor := extractor{
		openBundle: openBundle, obtainContent: u.ObtainContent, waitForBundles: u.WaitForBundles, needsBundle: u.NeedsBundle,
		savesSpace: u.SavesSpace, storedLengths: u.storedLengths,
		source: siblings, sink: sink, sizes: sizes, digests: make([]object.Digest, len(sizes)), spoolDirectory: u.SpoolDirectory,
	}
	for index, info := range u.skippedObjects {
		extractor.digests[index] = info.Digest
	}
	if err := extractor.extractGroups(ctx, u.groups, u.siblingSize); err != nil {
		return nil, fmt.Errorf("apply recipe: %w", err)
	}
	if u.storedLengths != nil {
		return nil, fmt.Errorf("apply recipe: %w", ErrTruncated)
	}
	target, err := u.diff.StoreTarget(ctx, sink, u.root, extractor.digests)
	if err != nil {
		return nil, fmt.Errorf("apply recipe: %w", err)
	}
	return target, nil
}

// extractor stores the objects of bundles and records their digests. Groups write disjoint digests.
type extractor struct {
	openBundle     OpenBundleFunc
	obtainContent  ObtainContentFunc
	waitForBundles func(ctx context.Context, firstIndex, endIndex int) error
	needsBundle    func(index int) bool
	savesSpace     bool
	source         siblingSource
	sink           object.Sink
	sizes          []int64
	storedLengths  map[int]int64
	digests        []object.Digest
	spoolDirectory string
	// decodeErr is the error of the first bundle that could not be decoded.
	decodeErr atomic.Pointer[error]
}

// extractGroups starts each group once its dependencies are complete and its bundles are ready. Without waitForBundles, it starts them in order.
func (e *extractor) extractGroups(ctx context.Context, groups []bundleGroup, siblingSize int64) (err error) {
	if len(e.source.extents) > 0 {
		if e.source.file, err = spool.CreateZeroed(e.spoolDirectory, siblingSize); err != nil {
			return err
		}
		defer e.source.file.Close()
	}
	workers, ctx := errgroup.WithContext(ctx)
	if workers.SetLimit(decodeConcurrency); e.waitForBundles != nil {
		workers.SetLimit(maxPendingGroupCount)
	}
	slots := semaphore.NewWeighted(decodeConcurrency)
	completions := make([]chan struct{}, len(groups))
	for index, group := range groups {
		if completions[index] = make(chan struct{}); !e.needsBundle(group.firstBundleIndex) {
			close(completions[index])
			continue
		}
		workers.Go(func() error {
			if err := e.waitForGroup(ctx, group, completions); err != nil {
				return err
			}
			if err := slots.Acquire(ctx, 1); err != nil {
				return err
			}
			defer slots.Release(1)
			if err := e.extractGroup(ctx, group); err != nil {
				return err
			}
			close(completions[index])
			return nil
		})
	}
	if err = workers.Wait(); err == nil && e.decodeErr.Load() != nil {
		return *e.decodeErr.Load()
	}
	return err
}

func (e *extractor) waitForGroup(ctx context.Context, group bundleGroup, completions []chan struct{}) error {
	for _, dependency := range group.dependencies {
		select {
		case <-completions[dependency]:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if e.waitForBundles == nil {
		return nil
	}
	return e.waitForBundles(ctx, group.firstBundleIndex, group.firstBundleIndex+len(group.specs))
}

// extractGroup decodes in one goroutine and stores in another. The pipe passes an error of either side to
// the other, so a truncated object ends with a read error and is not stored.
func (e *extractor) extractGroup(ctx context.Context, group bundleGroup) error {
	reader, writer := io.Pipe()
	pipe := &groupPipe{reader: reader, writer: writer}
	stages, ctx := errgroup.WithContext(ctx)
	stages.Go(func() error {
		err := e.decodeBundles(ctx, pipe, group)
		writer.CloseWithError(err)
		return err
	})
	stages.Go(func() error {
		err := e.storeObjects(ctx, pipe, group)
		reader.CloseWithError(err)
		return err
	})
	return stages.Wait()
}

func (e *extractor) decodeBundle(ctx context.Context, output io.Writer, index int, spec bundle.Spec, source object.Source) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	input, err := e.openBundle(ctx, index)
	if err != nil {
		return err
	}
	defer input.Close()
	return bundle.Decode(ctx, output, input, spec, source, e.spoolDirectory)
}

func (e *extractor) storeObjects(ctx context.Context, pipe *groupPipe, group bundleGroup) error {
	for _, index := range group.objectIndexes {
		info, err := e.storeObject(ctx, index, e.source.teeObject(index, pipe.openNextObject(e.sizes[index])))
		if err != nil && !errors.Is(err, errSkipped) {
			return fmt.Errorf("store object of %d bytes: %w", e.sizes[index], err)
		}
		e.digests[index] = info.Digest
	}
	return nil
}

// storeObject reads content to its end. It returns no info unless it stores all of it.
func (e *extractor) storeObject(ctx context.Context, index int, content io.Reader) (object.Info, error) {
	length, isLimited := e.storedLengths[index]
	if !isLimited || length == e.sizes[index] {
		return e.sink.PutObject(ctx, content)
	}
	var err error
	if length > 0 {
		_, err = e.sink.PutObject(ctx, io.LimitReader(content, length))
	}
	if err == nil {
		_, err = io.Copy(io.Discard, content)
	}
	return object.Info{}, err
}
