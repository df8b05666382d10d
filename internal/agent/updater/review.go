package updater

import (
	"context"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// reviewPlan performs a site.ReviewPlan.
func (d *download) reviewPlan(ctx context.Context, operation site.ReviewPlan, result *site.Result) error {
	alternative, err := d.verifyPlan(client.Call(ctx, d.config.Registry, protocol.CreatePlan, operation.Request))
	if err == nil && alternative.Mode == protocol.PlanManifestOnly {
		alternative, err = d.verifyPlan(d.requestPlanBySearch(ctx, operation))
	}
	if result.Plan = alternative.ID; err != nil || alternative.ID == operation.Plan {
		return err
	}

	request := protocol.ComparisonRequest{Epoch: operation.Request.Epoch, Plan: alternative.ID, Others: []object.Digest{operation.Plan}}
	result.Shared, err = client.Call(ctx, d.config.Registry, protocol.ComparePlans, request)
	return err
}

func (d *download) verifyPlan(response protocol.PlanResponse, requestErr error) (protocol.Plan, error) {
	if requestErr != nil {
		return protocol.Plan{}, requestErr
	}
	return response.Plan.Verify(d.config.Trust)
}

// requestPlanBySearch requests a plan for a site with an image that the registry does not hold.
func (d *download) requestPlanBySearch(ctx context.Context, operation site.ReviewPlan) (protocol.PlanResponse, error) {
	request := operation.Request
	if _, err := (&search{download: d, epoch: request.Epoch}).downloadManifest(ctx, d.manifest); err != nil {
		return protocol.PlanResponse{}, err
	}

	request.Mode, request.Bases = protocol.PlanContentOnly, operation.DeltaBases
	request, _, err := d.completeRequest(ctx, site.SearchSite{Request: request})
	if err != nil {
		return protocol.PlanResponse{}, err
	}
	return d.requestPlan(ctx, request)
}
