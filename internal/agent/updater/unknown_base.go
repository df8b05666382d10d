package updater

import (
	"context"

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
)

// requestPlan repeats the request with a description of a base that the registry does not hold, such as an adopted image,
// if that saves bytes.
func (d *download) requestPlan(ctx context.Context, request protocol.PlanRequest) (protocol.PlanResponse, error) {
	response, err := d.receivePlan(ctx, request)
	if err != nil || len(response.UnknownBases) == 0 {
		return response, err
	}

	described, err := d.describeBase(ctx, request, response)
	if err == nil && described.Base != nil {
		var better protocol.PlanResponse
		if better, err = client.Call(ctx, d.config.Registry, protocol.CreatePlan, described); err == nil || protocol.IsRetryable(err) {
			return better, err
		}
	}
	if err != nil {
		d.config.Logger.Warn("cannot describe a base to the registry", "error", err)
	}
	return response, ctx.Err()
}

// describeBase sets request.Base for the unknown base that suits the target best, if any does.
func (d *download) describeBase(ctx context.Context, request protocol.PlanRequest, response protocol.PlanResponse) (protocol.PlanRequest, error) {
	plan, err := response.Plan.Verify(d.config.Trust.GetTrust())
	if err != nil {
		return request, err
	}
	if request.Mode = plan.Mode; plan.Mode == protocol.PlanContentOnly {
		// A plan with a known base already has deltas.
		if len(plan.Bases) > 1 || plan.OutputSize < minDescribedPlanSize {
			return request, nil
		}
		return d.describeByDiff(ctx, request, response.UnknownBases, plan.OutputSize/diffSizeDivisor)
	}

	recipe, err := response.Recipe.Verify(d.config.Trust.GetTrust())
	if err != nil || recipe.Part.Size < minDescribedPlanSize {
		return request, err
	}
	return d.describeByOutline(ctx, request, response.UnknownBases, recipe.Part.Size/outlineSizeDivisor)
}

// describeByOutline selects the largest base, because nothing is known about the target but its size.
func (d *download) describeByOutline(ctx context.Context, request protocol.PlanRequest, roots []object.Digest, maxSize int64) (protocol.PlanRequest, error) {
	for _, root := range roots {
		base, err := d.bases.obtainManifest(ctx, root)
		if err != nil {
			return request, err
		}
		if size := base.EstimateOutlineSize(); int64(size) <= maxSize && (request.Base == nil || size > len(request.Base.Outline)) {
			request.Bases, request.Base = []object.Digest{root}, &protocol.BaseDescription{Outline: manifest.NewOutline(base)}
		}
	}
	return request, nil
}

// describeByDiff selects the base with the smallest diff.
func (d *download) describeByDiff(ctx context.Context, request protocol.PlanRequest, roots []object.Digest, maxSize int64) (protocol.PlanRequest, error) {
	target, err := d.bases.obtainManifest(ctx, request.Manifest)
	if err != nil {
		return request, err
	}

	for _, root := range roots {
		base, err := d.bases.obtainManifest(ctx, root)
		if err != nil {
			return request, err
		}
		diff, _, err := manifest.EncodeDiff(base, manifest.Bases{target}, nil)
		if err != nil {
			return request, err
		}
		if int64(len(diff)) < maxSize {
			request.Bases, request.Base, maxSize = []object.Digest{root}, &protocol.BaseDescription{Diff: diff}, int64(len(diff))
		}
	}
	return request, nil
}

// AnnounceContent tells the site about images that another process has added.
func (u *Updater) AnnounceContent(ctx context.Context) error {
	return u.publishInventory(ctx, false)
}
