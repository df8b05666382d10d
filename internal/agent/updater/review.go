package updater

import (
	"context"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// reviewPlan performs a site.ReviewPlan.
func (d *download) reviewPlan(ctx context.Context, operation site.ReviewPlan, result *site.Result) error {
	operation.Request = d.limitUplinkSpeed(operation.Request)
	response, err := client.Call(ctx, d.config.Registry, protocol.CreatePlan, operation.Request)
	if err != nil {
		return err
	}
	plain, err := response.Plan.Verify(d.config.Trust)
	hasUnnamedFiles := plain.Mode == protocol.PlanManifestOnly || (len(operation.PartialBases) > 0 && response.Verdict == protocol.VerdictKeep)
	if err == nil && hasUnnamedFiles && response.Verdict != protocol.VerdictNone {
		response, err = d.requestPlanBySearch(ctx, operation)
	}
	result.ShouldReplace = response.Verdict == protocol.VerdictReplace
	return err
}

// requestPlanBySearch requests a plan for a site with a partial image, or one that the registry does not hold.
func (d *download) requestPlanBySearch(ctx context.Context, operation site.ReviewPlan) (protocol.PlanResponse, error) {
	request := operation.Request
	if _, err := (&search{download: d, bases: d.bases, epoch: request.Epoch}).downloadManifest(ctx, d.manifest); err != nil {
		return protocol.PlanResponse{}, err
	}

	request.Mode, request.Bases = protocol.PlanContentOnly, operation.DeltaBases
	request, _, err := d.completeRequest(ctx, site.SearchSite{Request: request, PartialBases: operation.PartialBases})
	if err != nil {
		return protocol.PlanResponse{}, err
	}
	return d.requestPlan(ctx, request)
}
