package updater

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// minDescribedPlanSize is the size of a plan below which another round trip is not worth its cost.
	minDescribedPlanSize = 16 << 10
	// An outline must be smaller than the recipe that it replaces by outlineSizeDivisor. A diff must be smaller than the files
	// of the plan by diffSizeDivisor, because the registry may hold none of their old contents.
	outlineSizeDivisor = 2
	diffSizeDivisor    = 50
	// maxOutlineCount limits the bases that are tried, with a round trip each.
	maxOutlineCount = 8
)

// requestPlan repeats the request with a description of a base that the registry does not hold, such as an adopted image,
// if that saves bytes.
func (d *download) requestPlan(ctx context.Context, request protocol.PlanRequest) (protocol.PlanResponse, error) {
	response, err := d.receivePlan(ctx, request)
	if err != nil || len(response.UnknownBases) == 0 {
		return response, err
	}

	request.AllowsEstimate = false // The responses are compared by their recipes.
	described, err := d.describeBase(ctx, request, response)
	for _, candidate := range described {
		outlineSize := int64(len(candidate.Base.Outline))
		if outlineSize > getRecipeSize(response)/outlineSizeDivisor {
			continue
		}

		var better protocol.PlanResponse
		if better, err = client.Call(ctx, d.config.Registry, protocol.CreatePlan, candidate); (err == nil && outlineSize == 0) || (err != nil && protocol.IsRetryable(err)) {
			return better, err
		}
		if err == nil && getRecipeSize(better) < getRecipeSize(response) {
			response = better
		}
		if outlineSize > 0 && getRecipeSize(response) < minDescribedPlanSize {
			break
		}
	}
	if err != nil {
		d.config.Logger.Warn("cannot describe a base to the registry", "error", err)
	}
	return response, ctx.Err()
}

func getRecipeSize(response protocol.PlanResponse) int64 {
	descriptor, _ := response.Recipe.DecodeUnverified() // The transfer store verifies the selected response.
	return descriptor.Part.Size
}

// describeBase returns the variants of request that describe the unknown bases which suit the target, the best first.
func (d *download) describeBase(ctx context.Context, request protocol.PlanRequest, response protocol.PlanResponse) ([]protocol.PlanRequest, error) {
	plan, err := response.Plan.Verify(d.config.Trust.GetTrust())
	if err != nil {
		return nil, err
	}
	if request.Mode = plan.Mode; plan.Mode == protocol.PlanContentOnly {
		knownBases := slices.DeleteFunc(plan.Bases, func(base object.Digest) bool { return base == request.Manifest })
		// A plan with the previous version as a base already has deltas.
		if d.coordinator.Snapshot().View.HasReadyImage(request.Repository, knownBases) || plan.OutputSize < minDescribedPlanSize {
			return nil, nil
		}
		return d.describeByDiff(ctx, request, response.UnknownBases, knownBases, plan.OutputSize/diffSizeDivisor)
	}

	if getRecipeSize(response) < minDescribedPlanSize {
		return nil, nil
	}
	return d.describeByOutline(ctx, request, response.UnknownBases, getRecipeSize(response)/outlineSizeDivisor)
}

// describeByOutline returns a request for each of roots, up to maxSize in total. The largest comes first, because nothing is known
// about the target but its size.
func (d *download) describeByOutline(ctx context.Context, request protocol.PlanRequest, roots []object.Digest, maxSize int64) (described []protocol.PlanRequest, _ error) {
	for _, root := range roots {
		base, err := d.bases.obtainManifest(ctx, root)
		if err != nil {
			return nil, err
		}
		if int64(base.EstimateOutlineSize()) <= maxSize {
			request.Bases, request.Base = []object.Digest{root}, &protocol.BaseDescription{Outline: manifest.NewOutline(base)}
			described = append(described, request)
		}
	}

	slices.SortStableFunc(described, func(left, right protocol.PlanRequest) int {
		return cmp.Compare(len(right.Base.Outline), len(left.Base.Outline))
	})
	for index := range described {
		if maxSize -= int64(len(described[index].Base.Outline)); index > 0 && (maxSize < 0 || index == maxOutlineCount) {
			return described[:index], nil
		}
		if len(described) > 1 {
			described[index].InlineBytes = 0 // Only the smallest recipe is downloaded.
		}
	}
	return described, nil
}

// describeByDiff describes the roots with the smallest diffs, up to maxSize in total, and names knownBases beside them. The last
// variant has only the nearest root, in case the registry refuses the larger request.
func (d *download) describeByDiff(ctx context.Context, request protocol.PlanRequest, roots, knownBases []object.Digest, maxSize int64) ([]protocol.PlanRequest, error) {
	diffs, err := d.encodeBaseDiffs(ctx, roots, maxSize)
	if err != nil || len(diffs) == 0 {
		return nil, err
	}
	roots = slices.SortedFunc(maps.Keys(diffs), func(left, right object.Digest) int {
		return cmp.Or(cmp.Compare(len(diffs[left]), len(diffs[right])), left.Compare(right))
	})
	request.Bases, request.Base = []object.Digest{roots[0]}, &protocol.BaseDescription{Diff: diffs[roots[0]]}

	extended := request
	extended.Base = &protocol.BaseDescription{Diff: request.Base.Diff, OtherDiffs: map[object.Digest][]byte{}}
	maxSize -= int64(len(request.Base.Diff))
	knownBases = knownBases[:min(len(knownBases), protocol.MaxDescribedRequestBases/2)]
	for _, root := range roots[1:min(len(roots), protocol.MaxDescribedRequestBases-len(knownBases))] {
		if maxSize -= int64(len(diffs[root])); maxSize > 0 {
			extended.Bases, extended.Base.OtherDiffs[root] = append(extended.Bases, root), diffs[root]
		}
	}
	if extended.Bases = append(extended.Bases, knownBases...); len(extended.Bases) == 1 {
		return []protocol.PlanRequest{request}, nil
	}
	return []protocol.PlanRequest{extended, request}, nil
}

// encodeBaseDiffs returns, by root, the diffs against the target that are smaller than maxSize.
func (d *download) encodeBaseDiffs(ctx context.Context, roots []object.Digest, maxSize int64) (map[object.Digest][]byte, error) {
	target, err := d.bases.obtainManifest(ctx, d.manifest)
	if err != nil {
		return nil, err
	}

	diffs := map[object.Digest][]byte{}
	for _, root := range roots {
		base, err := d.bases.obtainManifest(ctx, root)
		if err != nil {
			return nil, err
		}
		diff, _, err := manifest.EncodeDiff(base, manifest.Bases{target}, nil)
		if err != nil {
			return nil, err
		}
		if int64(len(diff)) < maxSize {
			diffs[root] = diff
		}
	}
	return diffs, nil
}

// AnnounceContent tells the site about images that another process has added.
func (u *Updater) AnnounceContent(ctx context.Context) error {
	return u.publishInventory(ctx, false)
}
