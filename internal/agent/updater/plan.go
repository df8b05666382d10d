package updater

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var errPlanUnusable = errors.New("another plan is needed")

// markUnusable wraps errPlanUnusable around the error of an action on a plan, if another plan may succeed.
func markUnusable(err error) error {
	if isContentUnavailable(err) || protocol.HasCode(err, protocol.CodeNotFound) {
		return fmt.Errorf("%w: %w", errPlanUnusable, err)
	}
	return err
}

// createPlan performs a site.CreatePlan.
func (d *download) createPlan(ctx context.Context, request protocol.PlanRequest, result *site.Result) error {
	if err := d.store.EnsureFreeSpace(ctx, site.WindowSize, d.manifest); err != nil {
		return err
	}
	response, err := d.requestPlan(ctx, d.limitUplinkSpeed(request))
	if result.Estimate = response.Estimate; err != nil || response.Estimate != nil {
		return err
	}

	created, err := d.config.Transfers.Add(response.Plan)
	if err != nil {
		return err
	}
	if actual := created.Plan().Manifest; actual != d.manifest {
		return fmt.Errorf("verify plan %s: expected manifest %s, actual manifest %s", created.ID(), d.manifest, actual)
	}
	result.Plan, result.InlineBytes, result.PushedSegmentCount = created.ID(), response.CountInlineBytes(), response.PushedSegmentCount
	return created.PutParts(slices.Insert(response.Bundles, 0, response.Recipe), response.Parts)
}

// receivePlan uses the plan that came with the tag, if there is one.
func (d *download) receivePlan(ctx context.Context, request protocol.PlanRequest) (protocol.PlanResponse, error) {
	if request.IsReview {
		return client.Call(ctx, d.config.Registry, protocol.CreatePlan, request)
	}
	pushed, isUsable := d.coordinator.WaitForPushedPlan(ctx, request)
	if isUsable {
		return pushed, nil
	}

	response, err := client.Call(ctx, d.config.Registry, protocol.CreatePlan, request)
	if response.Parts == nil {
		response.Parts = pushed.Parts // The two plans may have bundles in common.
	}
	return response, err
}

// copyPlan performs a site.CopyPlan.
func (d *download) copyPlan(ctx context.Context, planID object.Digest) error {
	current, err := d.obtainPlan(ctx, planID)
	if err != nil {
		return markUnusable(err)
	}
	return d.ensureSegmentSpace(ctx, current)
}

// openPlan performs a site.OpenPlan.
func (d *download) openPlan(ctx context.Context, planID object.Digest) error {
	current, err := d.obtainPlan(ctx, planID)
	if err != nil {
		return markUnusable(err)
	}
	plan, self := current.Plan(), d.coordinator.Snapshot().View[0]
	d.config.Logger.Info("downloading", "manifest", plan.Manifest, "plan", plan.ID, "mode", plan.Mode,
		"output_bytes", plan.OutputSize, "inputs", len(plan.Inputs.Objects), "received_bytes", current.Progress().LocalBytes)

	// A robot that holds the base images need not wait for the recipe.
	if !self.HasBaseImages(plan) || plan.Mode == protocol.PlanManifestOnly {
		if err := d.obtainBases(ctx, current); err != nil {
			return markUnusable(err)
		}
	}
	return d.ensureSegmentSpace(ctx, current)
}

// obtainPlan returns a plan from this robot or a peer, or else from the registry: a peer's copy may have a retired signature.
func (d *download) obtainPlan(ctx context.Context, planID object.Digest) (*transfer.Transfer, error) {
	current, err := d.config.Transfers.Fetch(ctx, planID)
	if !errors.Is(err, transfer.ErrNotFound) {
		return current, err
	}
	if err := d.downloadPlan(ctx, d.coordinator.Snapshot().View[0].Lease.Epoch, planID); err != nil {
		return nil, err
	}
	return d.config.Transfers.Fetch(ctx, planID)
}

// obtainBases copies the bases of a plan, except its inputs, to this robot. It yields the manifest of a PlanManifestOnly.
func (d *download) obtainBases(ctx context.Context, current *transfer.Transfer) error {
	plan := current.Plan()
	if err := d.restoreBases(ctx, plan, d.bases); err != nil {
		return err
	}
	update, err := d.bases.decodeRecipe(ctx, current)
	if err != nil {
		return err
	}

	d.updatePartialImages(plan.ListImageBases()...)
	isInput := newDigestSet(object.ListDigests(plan.Inputs.ListObjects()))
	err = d.bases.obtainObjects(ctx, slices.DeleteFunc(update.BaseObjects(), func(base object.Info) bool { return isInput[base.Digest] }))
	if err != nil || plan.Mode != protocol.PlanManifestOnly {
		return err
	}
	return d.bases.decodeBundles(ctx, update, current, d.bases, d.bases)
}
