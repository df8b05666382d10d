package updater

import (
	"context"
	"io"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// decodeReusedPlan calls decodeStoredBundles for all parts of a plan or, if their files do not fit, for those with the equal
// and similar files of comparisons.
func (d *download) decodeReusedPlan(ctx context.Context, planID object.Digest, comparisons []protocol.SharedParts) error {
	var sharedParts protocol.SegmentSet
	for _, shared := range comparisons {
		if shared.Plan != planID {
			continue
		}
		for _, parts := range slices.Concat(shared.Files.Groups, shared.BaseFiles.Groups) {
			sharedParts = sharedParts.Union(parts)
		}
	}

	err := d.decodeStoredBundles(ctx, planID, protocol.NewFullSegmentSet())
	if isDiskFull(err) && !sharedParts.IsEmpty() {
		err = d.decodeStoredBundles(ctx, planID, sharedParts)
	}
	if err != nil || sharedParts.IsEmpty() {
		return err
	}
	return d.bases.Commit(ctx) // An installation would need space for copies of staged files.
}

// decodeStoredBundles puts the files that have arrived in parts of another plan among the bases of d, from where all robots
// can copy them. A file that cannot be decoded is missing in the next search.
func (d *download) decodeStoredBundles(ctx context.Context, planID object.Digest, parts protocol.SegmentSet) error {
	present := d.config.Transfers.DescribePlans()[planID].Copies[d.coordinator.Snapshot().View[0].Name].Present
	source := d.config.Transfers.FindTransfer(planID)
	if source == nil || !hasPart(present, 0) || present.Difference(d.reusedSegments[planID]).IsEmpty() {
		return nil
	}

	d.reusedSegments[planID] = present // It also ends the recursion through restoreBases.
	var update *recipe.Update
	err := d.restoreBases(ctx, source.Plan())
	if err == nil {
		update, err = d.bases.prepareUpdate(ctx, source)
	}
	if update != nil {
		err = d.bases.decodePresentBundles(ctx, update, source, present.Intersection(parts))
	}
	if err != nil && !isContentUnavailable(err) {
		delete(d.reusedSegments, planID)
		return err
	}
	return nil
}

func hasPart(segments protocol.SegmentSet, index int) bool {
	return protocol.NewPartSet(index, index+1).Difference(segments).IsEmpty()
}

// decodePresentBundles decodes into w each bundle of source, up to its first segment that is not in present.
func (w *workspace) decodePresentBundles(ctx context.Context, update *recipe.Update, source planSource, present protocol.SegmentSet) error {
	mayYieldFile := func(index int) bool {
		return hasPart(present, index+1) || present.HasSegment(index+1, 0) && len(update.GetSpec(index).Items) > 1
	}

	estimate := decoderEstimate{update: update, plan: source.Plan(), bases: w, output: w, isPresent: mayYieldFile}
	estimate.others.headroom.Bytes = 2 * site.WindowSize // The download that reuses the files must still be able to start.
	usage, err := estimate.selectUsage(ctx)
	if err != nil {
		return err
	}
	sink, err := w.reserveSpace(ctx, usage)
	if err != nil {
		return err
	}
	defer sink.release()

	_, err = update.Apply(ctx, func(ctx context.Context, index int) (io.ReadCloser, error) {
		if !mayYieldFile(index) {
			return nil, recipe.ErrTruncated
		}
		input, err := source.OpenPart(ctx, index+1)
		return &prefixReader{ReadCloser: input, present: present, part: index + 1}, err
	}, w, sink)
	return err
}

// prefixReader fails with recipe.ErrTruncated where the reader of a part would wait for a segment.
type prefixReader struct {
	io.ReadCloser
	present protocol.SegmentSet
	part    int
	offset  int
}

func (r *prefixReader) Read(buffer []byte) (int, error) {
	if !r.present.HasSegment(r.part, r.offset/protocol.SegmentSize) { // A complete part also has the positions after its end.
		return 0, recipe.ErrTruncated
	}
	count, err := r.ReadCloser.Read(buffer[:min(len(buffer), protocol.SegmentSize-r.offset%protocol.SegmentSize)])
	r.offset += count
	return count, err
}

// downloadManifest is obtainManifest for an image that no reachable robot may hold. The recipe of an unfinished image
// omits the digests of its new files, so it comes from the registry, as a diff from an image or from one of otherBases.
func (s *search) downloadManifest(ctx context.Context, root object.Digest, otherBases ...object.Digest) (*manifest.Manifest, error) {
	if held, err := s.bases.obtainManifest(ctx, root); !isContentUnavailable(err) {
		return held, err
	}

	roots, _ := s.coordinator.Snapshot().View.ListBases("")
	request := protocol.ManifestDiffRequest{Epoch: s.epoch, Manifest: root, Bases: append(roots[:min(len(roots), protocol.MaxPlanBases-len(otherBases))], otherBases...)}
	response, err := client.Call(ctx, s.config.Registry, protocol.ReadManifestDiff, request)
	if err != nil {
		return nil, markNotAtSite(err)
	}

	var bases manifest.Bases
	if !response.Base.IsZero() {
		base, err := s.restoreManifest(ctx, response.Base)
		if err != nil {
			return nil, err
		}
		bases = append(bases, base)
	}
	diff, err := manifest.DecodeDiff(response.Diff, bases)
	if err != nil {
		return nil, err
	}
	return diff.StoreTarget(ctx, s.bases, root, nil)
}

// restoreBases restores the manifests of those bases of plan that no robot holds: unfinished images, with their stored
// files, and images of robots that have left. Copies of them outlast neither the process nor the lease, and without them
// the site would drop plan.
func (d *download) restoreBases(ctx context.Context, plan protocol.Plan) error {
	view := d.coordinator.Snapshot().View
	s := &search{download: d, epoch: view[0].Lease.Epoch}
	var restored []object.Digest
	for _, root := range slices.DeleteFunc(slices.Clone(plan.Bases), view.HasManifest) {
		for _, stored := range view[:1].ListPlans(root) {
			if stored.ID == plan.ID {
				continue
			}
			if err := d.decodeStoredBundles(ctx, stored.ID, protocol.NewFullSegmentSet()); err != nil {
				return err
			}
		}
		if _, err := s.downloadManifest(ctx, root, restored...); err != nil {
			return err
		}
		restored = append(restored, root)
	}
	return nil
}
