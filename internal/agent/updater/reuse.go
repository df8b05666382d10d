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

// decodeStoredBundles puts the files of the complete bundles of another plan among the bases of d, from where all robots
// can copy them. A file that cannot be decoded is missing in the next search.
func (d *download) decodeStoredBundles(ctx context.Context, planID object.Digest) error {
	present := d.config.Transfers.DescribePlans()[planID].Copies[d.coordinator.Snapshot().View[0].Name].Present
	hasPart := func(index int) bool { return protocol.NewPartSet(index, index+1).Difference(present).IsEmpty() }
	source := d.config.Transfers.FindTransfer(planID)
	if source == nil || !hasPart(0) || present.Difference(d.reusedSegments[planID]).IsEmpty() {
		return nil
	}

	update, err := d.bases.prepareUpdate(ctx, source)
	if update != nil {
		_, err = update.Apply(ctx, func(ctx context.Context, index int) (io.ReadCloser, error) {
			if !hasPart(index + 1) {
				return nil, fmt.Errorf("%w: the bundle is not downloaded", object.ErrCorrupt) // Apply continues with the others.
			}
			return source.OpenPart(ctx, index+1)
		}, d.bases, d.bases)
	}
	if err != nil && !isContentUnavailable(err) {
		return err
	}

	d.reusedSegments[planID] = present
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
	for _, stored := range view[0].Plans {
		if root := stored.Manifest; root == plan.Manifest || !slices.Contains(plan.Bases, root) || view.HasManifest(root) {
			continue
		}
		if err := d.decodeStoredBundles(ctx, stored.ID); err != nil {
			return err
		}
		if _, err := s.obtainCancelledManifest(ctx, stored.Manifest); err != nil {
			return err
		}
	}
	return nil
}
