package updater

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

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

// restoreBases puts into output the manifests of those bases of plan that no robot holds: images of robots that have left, and
// the unfinished images that a plan of release 3 names. Without them, the site could decode nothing of plan.
func (d *download) restoreBases(ctx context.Context, plan protocol.Plan, output *workspace) error {
	view := d.coordinator.Snapshot().View
	s := &search{download: d, bases: output, epoch: view[0].Lease.Epoch}
	var restored []object.Digest
	for _, root := range slices.DeleteFunc(slices.Clone(plan.ListImageBases()), view.HasManifest) {
		if _, err := s.downloadManifest(ctx, root, restored...); err != nil {
			return err
		}
		restored = append(restored, root)
	}
	return nil
}
