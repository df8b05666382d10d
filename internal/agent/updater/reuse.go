package updater

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// decodeSharedParts puts the files of some bundles of another plan among the bases of d, from where all robots can copy
// them. A file that cannot be decoded is missing in the next search.
func (d *download) decodeSharedParts(ctx context.Context, shared protocol.SharedParts) error {
	source := d.config.Transfers.FindTransfer(shared.Plan)
	if source == nil || slices.Contains(d.reusedPlans, shared.Plan) {
		return nil
	}

	update, err := d.bases.prepareUpdate(ctx, source)
	if update != nil {
		_, err = update.Apply(ctx, func(ctx context.Context, index int) (io.ReadCloser, error) {
			if !shared.Parts.HasSegment(index+1, 0) {
				return nil, fmt.Errorf("%w: the bundle is not downloaded", object.ErrCorrupt) // Apply continues with the others.
			}
			return source.OpenPart(ctx, index+1)
		}, d.bases, d.bases)
	}
	if err != nil && !isContentUnavailable(err) {
		return err
	}

	d.reusedPlans = append(d.reusedPlans, shared.Plan)
	return nil
}

// obtainCancelledManifest is obtainManifest for an image that the site has never held. Its recipe omits the digests of
// the new files, so it comes from the registry. The site must have the pages of d.manifest.
func (s *search) obtainCancelledManifest(ctx context.Context, root object.Digest) (*manifest.Manifest, error) {
	if held, err := s.bases.obtainManifest(ctx, root); !isContentUnavailable(err) {
		return held, err
	}

	roots, _ := s.coordinator.Snapshot().View.ListBases("")
	request := protocol.ManifestDiffRequest{Epoch: s.epoch, Manifest: root, Bases: append(roots[:min(len(roots), protocol.MaxPlanBases-1)], s.manifest)}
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

// restoreReusedBases restores the manifests and the stored files of the unfinished images that plan has as bases. What
// the search obtained of them outlasts neither the process nor the lease, and without it the site would drop plan.
func (d *download) restoreReusedBases(ctx context.Context, plan protocol.Plan) error {
	view := d.coordinator.Snapshot().View
	s := &search{download: d, epoch: view[0].Lease.Epoch}
	for planID, state := range d.config.Transfers.DescribePlans() {
		if root := state.Plan.Manifest; root == plan.Manifest || !slices.Contains(plan.Bases, root) || view.HasManifest(root) {
			continue
		}

		shared := protocol.SharedParts{Plan: planID}
		for index := range state.PartSizes {
			if part := protocol.NewPartSet(index, index+1); part.Difference(state.Copies[view[0].Name].Present).IsEmpty() {
				shared.Parts = shared.Parts.Union(part)
			}
		}
		if !shared.Parts.HasSegment(0, 0) {
			continue
		}
		if err := d.decodeSharedParts(ctx, shared); err != nil {
			return err
		}
		if _, err := s.obtainCancelledManifest(ctx, state.Plan.Manifest); err != nil {
			return err
		}
	}
	return nil
}
