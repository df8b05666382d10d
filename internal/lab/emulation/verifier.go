package emulation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// Verifier decodes each distinct download once. A site has hashed each of its segments, so sites with equal plans and
// descriptors have equal bytes. The zero value is ready, and safe for concurrent use.
type Verifier struct {
	// images maps a manifest's digest to its objectSet.
	images sync.Map
	// sources maps the digest of each hashed object to the object.Source that has it.
	sources sync.Map
	// downloads maps the digest of a plan and its descriptors to a *download.
	downloads sync.Map
}

// decodingSlots limits the memory of the downloads that are decoded at once.
var decodingSlots = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))

type download struct {
	plan protocol.Plan
	// mutex guards the fields below.
	mutex      sync.Mutex
	parts      [][]byte
	isVerified bool
}

// objectSet has exactly the pages and files of an image.
type objectSet map[object.Digest]struct{}

// AddImage adds an image that may be the base of a download. It fails unless source has all of it, intact. source must keep it.
func (v *Verifier) AddImage(ctx context.Context, source object.Source, root object.Digest) error {
	image := objectSet{}
	addObjects := func(ctx context.Context, digests []object.Digest) error {
		for _, digest := range digests {
			if err := v.verifyObject(ctx, source, digest); err != nil {
				return err
			}
			image[digest] = struct{}{}
		}
		return nil
	}
	walker := manifest.Walker{
		Source:     source,
		VisitPages: addObjects,
		VisitObjects: func(ctx context.Context, objects []object.Info) error {
			return addObjects(ctx, object.ListDigests(objects))
		},
	}
	if err := walker.Walk(ctx, root); err != nil {
		return err
	}
	v.images.Store(root, image)
	return nil
}

// verifyObject hashes each object once for each source that stores it.
func (v *Verifier) verifyObject(ctx context.Context, source object.Source, digest object.Digest) error {
	if decoded, isDecoded := source.(*decodedImage); isDecoded {
		if decoded.hasBaseObject(digest) {
			return nil
		}
		source = &decoded.MemoryStore
	}
	if verified, _ := v.sources.Load(digest); verified == source {
		return nil
	}
	if _, err := object.ReadAll(ctx, source, digest, object.MaxSize); err != nil {
		return err
	}
	v.sources.LoadOrStore(digest, source)
	return nil
}

// decodedImage has the objects of a plan's bases, and those that were decoded from its parts.
type decodedImage struct {
	object.MemoryStore
	verifier *Verifier
	bases    []objectSet
}

func (d *decodedImage) hasBaseObject(digest object.Digest) bool {
	return slices.ContainsFunc(d.bases, func(base objectSet) bool { _, found := base[digest]; return found })
}

// OpenObject implements object.Source.
func (d *decodedImage) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	if d.hasBaseObject(digest) {
		source, _ := d.verifier.sources.Load(digest)
		return source.(object.Source).OpenObject(ctx, digest)
	}
	return d.MemoryStore.OpenObject(ctx, digest)
}

// recordDownload keeps the parts of a complete transfer, for a site that holds heldManifests.
func (v *Verifier) recordDownload(ctx context.Context, source *transfer.Transfer, heldManifests []object.Digest) (_ *download, err error) {
	plan := source.Plan()
	if slices.ContainsFunc(plan.Bases, func(base object.Digest) bool { return !slices.Contains(heldManifests, base) }) {
		return nil, fmt.Errorf("plan %s has bases %v, but the site holds %v", plan.ID, plan.Bases, heldManifests)
	}
	descriptors := make([]protocol.Descriptor, plan.PartCount)
	for index := range descriptors {
		if descriptors[index], err = source.WaitForDescriptor(ctx, index); err != nil {
			return nil, err
		}
	}

	stored, _ := v.downloads.LoadOrStore(object.ComputeDigest(protocol.Marshal([]any{plan, descriptors})), &download{plan: plan})
	recorded := stored.(*download)
	recorded.mutex.Lock()
	defer recorded.mutex.Unlock()
	for len(recorded.parts) < plan.PartCount {
		content, err := readPart(ctx, source, len(recorded.parts))
		if err != nil {
			return nil, err
		}
		recorded.parts = append(recorded.parts, content)
	}
	return recorded, nil
}

func readPart(ctx context.Context, source *transfer.Transfer, index int) ([]byte, error) {
	part, err := source.OpenPart(ctx, index)
	if err != nil {
		return nil, err
	}
	defer part.Close()
	return io.ReadAll(part)
}

// verifyDownload checks that the parts and the plan's bases alone yield every page and file of the target.
func (v *Verifier) verifyDownload(ctx context.Context, d *download) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isVerified {
		return nil
	}

	if err := decodingSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer decodingSlots.Release(1)
	objects := &decodedImage{verifier: v}
	for _, base := range d.plan.Bases {
		stored, found := v.images.Load(base)
		if !found {
			return fmt.Errorf("base %s of plan %s has not been verified", base, d.plan.ID)
		}
		objects.bases = append(objects.bases, stored.(objectSet))
	}
	update, err := recipe.Load(ctx, d.parts[0], d.plan.Manifest, manifest.Loader{Source: objects}, d.plan.Bases)
	if err != nil {
		return err
	}
	openBundle := func(_ context.Context, index int) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(d.parts[index+1])), nil
	}
	if _, err = update.Apply(ctx, openBundle, objects, objects); err == nil {
		err = v.AddImage(ctx, objects, d.plan.Manifest)
	}
	d.isVerified = err == nil
	return err
}
