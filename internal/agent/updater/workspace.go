package updater

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/dustin/go-humanize/english"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// errNotAtSite reports objects that neither this robot nor a reachable peer holds.
var errNotAtSite = errors.New("no reachable robot holds the content")

// missingObjectsError wraps errNotAtSite.
type missingObjectsError struct {
	count int
	first object.Digest
}

func (e missingObjectsError) Error() string {
	return fmt.Sprintf("%v: %s, including %s", errNotAtSite, english.Plural(e.count, "object", ""), e.first)
}

func (missingObjectsError) Unwrap() error { return errNotAtSite }

// errDecoder reports a bundle that cannot be decoded although it and its bases are verified.
var errDecoder = errors.New("decoder failure")

// workspace is a store batch that obtains what it lacks from peers, and protects what it uses from collection.
type workspace struct {
	*store.Batch
	objects *Objects
	mesh    *peer.Mesh
	// manifests is store.SpaceRequest.Manifests for the writes to this workspace.
	manifests []object.Digest
	// uncommittedBytes is the size of the decoded and copied files since the last Commit.
	uncommittedBytes atomic.Int64
}

func (u *Updater) openWorkspace(manifests ...object.Digest) (*workspace, error) {
	batch, err := u.config.Objects.openBatch()
	return &workspace{Batch: batch, objects: u.config.Objects, mesh: u.config.Mesh, manifests: manifests}, err
}

// Close discards the objects that are not committed.
func (w *workspace) Close() error { return w.objects.closeBatch(w.Batch) }

// Commit calls store.Batch.Commit.
func (w *workspace) Commit(ctx context.Context) error {
	w.objects.committedBytes.Add(w.uncommittedBytes.Swap(0))
	return w.Batch.Commit(ctx)
}

// reserveObjects protects objects from collection and returns those that are neither stored nor staged.
func (w *workspace) reserveObjects(ctx context.Context, objects []object.Info) ([]object.Info, error) {
	missing, _, err := w.classifyObjects(ctx, objects)
	return missing, err
}

// classifyObjects is reserveObjects, and also returns the set of the objects that any workspace has staged. Only those are opened:
// a failed open for each file of a large image takes seconds.
func (w *workspace) classifyObjects(ctx context.Context, objects []object.Info) (missing []object.Info, isStaged map[object.Digest]bool, err error) {
	isStaged = w.objects.findStaged(objects) // It precedes the store's lookup, so that a concurrent commit hides no object.
	unstored, err := w.Reserve(ctx, object.ListDigests(objects))
	isUnstored := newDigestSet(unstored)
	for _, info := range objects {
		isReadable := !isUnstored[info.Digest] || (isStaged[info.Digest] && hasObject(ctx, w, info.Digest))
		if !isReadable {
			missing = append(missing, info)
		}
	}
	return missing, isStaged, err
}

// obtainObjects makes objects readable through w. It copies what peers have even if it returns errNotAtSite.
func (w *workspace) obtainObjects(ctx context.Context, objects []object.Info) error {
	missing, isStaged, err := w.classifyObjects(ctx, objects)
	if err != nil {
		return err
	}
	finishCopy, hasWaited, err := w.objects.copies.beginCopy(ctx, w, missing)
	if err != nil {
		return err
	}
	defer finishCopy()
	if hasWaited {
		missing, isStaged, err = w.classifyObjects(ctx, missing)
	}

	if err == nil {
		missing, err = w.copyStagedObjects(ctx, missing, isStaged)
	}
	if err == nil && len(missing) > 0 && w.mesh != nil {
		missing, err = w.fetchObjects(ctx, missing)
	}
	if err == nil && len(missing) > 0 {
		return missingObjectsError{len(missing), missing[0].Digest}
	}
	return err
}

// obtainHeldObjects is obtainObjects for objects that no robot may hold yet. It reserves space only for those that one does, because
// the leader may need the rest to decode the bases of their plan.
func (w *workspace) obtainHeldObjects(ctx context.Context, objects []object.Info) error {
	missing, isStaged, err := w.classifyObjects(ctx, objects)
	absent := slices.DeleteFunc(object.ListDigests(missing), func(digest object.Digest) bool { return isStaged[digest] && w.objects.HasObject(digest) })
	if err == nil && len(absent) > 0 && w.mesh != nil {
		absent, _, err = w.mesh.FindMissing(ctx, absent)
	}
	if err != nil {
		return err
	}

	isAbsent := newDigestSet(absent)
	err = w.obtainObjects(ctx, slices.DeleteFunc(missing, func(info object.Info) bool { return isAbsent[info.Digest] }))
	if err == nil && len(absent) > 0 {
		return missingObjectsError{len(absent), absent[0]}
	}
	return err
}

func (w *workspace) fetchObjects(ctx context.Context, objects []object.Info) (missing []object.Info, err error) {
	space, isAbsent := w.estimateCopies(ctx, objects, spaceUsage{manifests: w.manifests})
	sink, err := w.reserveSpace(ctx, spaceUsage{files: space, manifests: w.manifests})
	if err != nil {
		return nil, err
	}
	defer sink.release()

	missing, err = w.mesh.FetchObjects(ctx, slices.DeleteFunc(slices.Clone(objects), func(info object.Info) bool { return isAbsent[info.Digest] }), sink)
	return append(missing, slices.DeleteFunc(objects, func(info object.Info) bool { return !isAbsent[info.Digest] })...), err
}

// copyStagedObjects copies those of objects that another workspace of this robot has, such as a base that a new leader
// obtained as a follower from a robot that has since failed.
func (w *workspace) copyStagedObjects(ctx context.Context, objects []object.Info, isStaged map[object.Digest]bool) (missing []object.Info, err error) {
	var staged []object.Info
	for _, info := range objects {
		if isStaged[info.Digest] && w.objects.HasObject(info.Digest) {
			staged = append(staged, info)
		} else {
			missing = append(missing, info)
		}
	}
	if len(staged) == 0 {
		return missing, nil
	}

	sink, err := w.reserveSpace(ctx, spaceUsage{files: computeObjectSpace(staged, nil), manifests: w.manifests})
	if err != nil {
		return nil, err
	}
	defer sink.release()
	return append(missing, slices.DeleteFunc(staged, func(info object.Info) bool { return w.copyStagedObject(ctx, sink, info.Digest) })...), nil
}

func (w *workspace) copyStagedObject(ctx context.Context, sink object.Sink, digest object.Digest) (isCopied bool) {
	reader, err := w.objects.OpenObject(ctx, digest)
	if err != nil {
		return false
	}
	defer reader.Close()
	copied, err := sink.PutObject(ctx, reader)
	return err == nil && copied.Digest == digest
}

func (w *workspace) obtainPages(ctx context.Context, pages []object.Digest) error {
	objects := make([]object.Info, len(pages))
	for index, digest := range pages {
		objects[index].Digest = digest
	}
	return w.obtainObjects(ctx, objects)
}

func (w *workspace) obtainManifest(ctx context.Context, root object.Digest) (*manifest.Manifest, error) {
	return manifest.Loader{Source: w, VisitPages: w.obtainPages}.Load(ctx, root)
}

// obtainImage obtains the pages and files of a manifest, without loading its entries into memory.
func (w *workspace) obtainImage(ctx context.Context, root object.Digest) error {
	return w.obtainImageWith(ctx, root, w.obtainObjects)
}

func (w *workspace) obtainImageWith(ctx context.Context, root object.Digest, obtainFiles func(context.Context, []object.Info) error) error {
	var files []object.Info
	walker := manifest.Walker{Source: w, VisitPages: w.obtainPages, VisitObjects: func(_ context.Context, objects []object.Info) error {
		files = append(files, objects...)
		return nil
	}}
	if err := walker.Walk(ctx, root); err != nil {
		return err
	}
	slices.SortFunc(files, func(left, right object.Info) int { return left.Digest.Compare(right.Digest) })
	return obtainFiles(ctx, slices.Compact(files))
}

// planSource supplies the verified parts of a plan: a transfer or an archive.
type planSource interface {
	Plan() protocol.Plan
	OpenPart(ctx context.Context, index int) (io.ReadCloser, error)
}

// prepareUpdate decodes the recipe of a plan, once it has arrived, and obtains the bases of its bundles.
func (w *workspace) prepareUpdate(ctx context.Context, source planSource) (*recipe.Update, error) {
	update, err := w.decodeRecipe(ctx, source)
	if err != nil {
		return nil, err
	}
	return update, w.obtainObjects(ctx, update.BaseObjects())
}

func (w *workspace) decodeRecipe(ctx context.Context, source planSource) (*recipe.Update, error) {
	plan := source.Plan()
	for _, root := range plan.ListImageBases() {
		if err := w.ProtectImage(root); err != nil {
			return nil, err
		}
	}
	if err := w.storeInputManifest(ctx, plan.Inputs); err != nil {
		return nil, err
	}
	part, err := source.OpenPart(ctx, 0)
	if err != nil {
		return nil, err
	}
	defer part.Close()
	encoded, err := io.ReadAll(io.LimitReader(part, recipe.MaxEncodedSize+1))
	if err != nil {
		return nil, err
	}
	update, err := recipe.Load(ctx, encoded, plan.Manifest, manifest.Loader{Source: w, VisitPages: w.obtainPages}, plan.Bases)
	if err != nil {
		return nil, err
	}
	update.SpoolDirectory = w.SpoolDirectory()
	return update, nil
}

// decodeBundles applies update as the bundles of source arrive. bases reads those that w obtains. If the error wraps
// errNotAtSite, sink has the files of the bundles whose bases are intact.
func (w *workspace) decodeBundles(ctx context.Context, update *recipe.Update, source planSource, bases object.Source, sink object.Sink) error {
	applyUpdate := func() error {
		_, err := update.Apply(ctx, func(ctx context.Context, index int) (io.ReadCloser, error) { return source.OpenPart(ctx, index+1) }, bases, sink)
		return err
	}
	applyErr := applyUpdate()
	if !errors.Is(applyErr, object.ErrCorrupt) || ctx.Err() != nil {
		return applyErr
	}
	// Bases are read at offsets, without verification. A corrupt one is quarantined here and fetched again.
	if _, err := w.objects.store.VerifyObjects(ctx, object.ListDigests(update.BaseObjects())); err != nil {
		return err
	}
	missing, err := w.reserveObjects(ctx, update.BaseObjects())
	if err != nil {
		return err
	}
	if len(missing) > 0 {
		w.objects.ReportCorrupt(missing[0].Digest)
		if err := w.obtainObjects(ctx, missing); err != nil {
			return err
		}
	}
	// Even if none is missing, another update may have repaired one since the first attempt.
	if err = applyUpdate(); errors.Is(err, object.ErrCorrupt) {
		return fmt.Errorf("%w: %w", errDecoder, err)
	}
	return err
}

func newDigestSet(digests []object.Digest) map[object.Digest]bool {
	set := make(map[object.Digest]bool, len(digests))
	for _, digest := range digests {
		set[digest] = true
	}
	return set
}
