package emulation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// Verifier decodes each distinct download once. A site has hashed each of its segments, so sites with equal plans and
// descriptors have equal bytes. The zero value is ready, and safe for concurrent use.
type Verifier struct {
	// images maps a manifest's digest to an *object.MemoryStore with exactly its pages and files.
	images sync.Map
	// downloads maps the digest of a plan and its descriptors to a *download.
	downloads sync.Map
}

type download struct {
	plan protocol.Plan
	// mutex guards the fields below.
	mutex      sync.Mutex
	parts      [][]byte
	isVerified bool
}

// AddImage copies an image that may be the base of a download. It fails unless source has all of it, intact.
func (v *Verifier) AddImage(ctx context.Context, source object.Source, root object.Digest) error {
	image := new(object.MemoryStore)
	walker := manifest.Walker{
		Source:     source,
		VisitPages: func(ctx context.Context, pages []object.Digest) error { return copyObjects(ctx, image, source, pages) },
		VisitObjects: func(ctx context.Context, objects []object.Info) error {
			return copyObjects(ctx, image, source, object.ListDigests(objects))
		},
	}
	if err := walker.Walk(ctx, root); err != nil {
		return err
	}
	v.images.Store(root, image)
	return nil
}

func copyObjects(ctx context.Context, target *object.MemoryStore, source object.Source, digests []object.Digest) error {
	for _, digest := range digests {
		content, err := object.ReadAll(ctx, source, digest, object.MaxSize)
		if err != nil {
			return err
		}
		target.Add(content)
	}
	return nil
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

	objects := new(object.MemoryStore)
	for _, base := range d.plan.Bases {
		stored, found := v.images.Load(base)
		if !found {
			return fmt.Errorf("base %s of plan %s has not been verified", base, d.plan.ID)
		}
		image := stored.(*object.MemoryStore)
		if err := copyObjects(ctx, objects, image, image.ListDigests()); err != nil {
			return err
		}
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
