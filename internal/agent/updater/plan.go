package updater

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxSearchInterval bounds how long the loss of a file's last holder goes unnoticed.
const maxSearchInterval = 30 * time.Second

var (
	errNothingMissing    = errors.New("the site holds every file")
	errHolderNotSearched = errors.New("a robot that may hold files has not answered")
)

// resumePlan returns the plan that the lease records, or else the last one that a robot stores.
func (d *download) resumePlan(ctx context.Context) (*transfer.Transfer, error) {
	snapshot := d.coordinator.Snapshot()
	plans := snapshot.View.ListPlans(d.target.Manifest)
	for index, plan := range plans {
		isRecorded := slices.ContainsFunc(snapshot.Decision.Transfers, func(record protocol.Transfer) bool { return record.Plan == plan.ID })
		if isRecorded || index == len(plans)-1 {
			return d.config.Transfers.Fetch(ctx, plan.ID)
		}
	}
	return nil, transfer.ErrNotFound
}

// createPlan requests a plan for what no robot of the site holds. It waits while that is nothing, or is unknown.
func (d *download) createPlan(ctx context.Context, isFirst bool) (*transfer.Transfer, error) {
	request, err := d.buildPlanRequest(ctx, isFirst)
	for delays := newBackoff(maxSearchInterval); errors.Is(err, errNothingMissing) || errors.Is(err, errHolderNotSearched); {
		if err = notify.Sleep(ctx, delays.NextBackOff()); err == nil {
			request, err = d.buildPlanRequest(ctx, false)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := d.ensureDownloadSpace(ctx, site.WindowSize); err != nil {
		return nil, err
	}
	response, err := client.Call(ctx, d.config.Registry, protocol.CreatePlan, request)
	if err != nil {
		return nil, err
	}
	created, err := d.config.Transfers.Add(response.Plan)
	if err != nil {
		return nil, err
	}
	if actual := created.Plan().Manifest; actual != d.target.Manifest {
		return nil, fmt.Errorf("verify plan %s: expected manifest %s, actual manifest %s", created.ID(), d.target.Manifest, actual)
	}
	for index, signed := range slices.Insert(response.Bundles, 0, response.Recipe) {
		if err := created.PutDescriptor(index, signed); err != nil {
			return nil, err
		}
	}
	return created, nil
}

// buildPlanRequest describes the site's content by its manifests where that is exact. Otherwise it needs the
// target's manifest, to search the site for each file.
func (d *download) buildPlanRequest(ctx context.Context, isFirst bool) (protocol.PlanRequest, error) {
	view := d.coordinator.Snapshot().View
	bases, isExhaustive := view.ListBases(d.target.Repository)
	request := protocol.PlanRequest{
		Epoch: d.epoch, Repository: d.target.Repository, Version: d.target.Version, Manifest: d.target.Manifest,
		Bases: bases, Codecs: view.ListCommonCodecs(),
	}
	if slices.ContainsFunc(view.ListRequests(d.target.Manifest), func(request site.Request) bool { return request.HasDecoderFailure }) {
		// A defect in a codec costs bytes, not availability.
		request.Codecs = slices.DeleteFunc(request.Codecs, func(codec uint8) bool { return bundle.Codec(codec) > bundle.CodecZstd })
	}
	// A superseded plan may have delivered files, and an identical request may yield that plan again.
	isReplacement := slices.ContainsFunc(view[0].Plans, func(plan site.Plan) bool { return plan.Manifest == d.target.Manifest && view.IsPlanSuperseded(plan.ID) })
	if isFirst && isExhaustive && !isReplacement {
		return request, d.checkHoldersSearched(view.ListPeerNames())
	}
	request.Mode, request.Bases = protocol.PlanContentOnly, view.ListDeltaBases(d.target)
	loadManifest := d.bases.obtainManifest
	if slices.ContainsFunc(view, func(member site.Member) bool { return slices.Contains(member.DamagedManifests, d.target.Manifest) }) {
		loadManifest = d.restoreManifest
	}
	var objects []object.Digest
	targetManifest, err := loadManifest(ctx, d.target.Manifest)
	if isContentUnavailable(err) {
		request.Mode, err = protocol.PlanManifestOnly, nil
	} else if err == nil {
		objects = object.ListDigests(targetManifest.Objects())
		request.Excluded, err = d.findSiteContent(ctx, objects)
	}
	if err == nil {
		err = d.checkBases(ctx, &request, objects)
	}
	return request, err
}

// findSiteContent returns the indexes of the target's objects that some robot holds.
func (d *download) findSiteContent(ctx context.Context, objects []object.Digest) (protocol.IndexSet, error) {
	isMissing, err := d.searchSite(ctx, objects)
	if err == nil && len(isMissing) == 0 {
		err = errNothingMissing
	}
	return protocol.NewIndexSet(len(objects), func(index int) bool { return !isMissing[objects[index]] }), err
}

// searchSite returns the set of the digests that no robot holds.
func (d *download) searchSite(ctx context.Context, digests []object.Digest) (map[object.Digest]bool, error) {
	missing, err := d.bases.Reserve(ctx, digests)
	missing = slices.DeleteFunc(missing, d.config.Objects.HasObject)
	var searchedPeers []string
	if err == nil && d.config.Mesh != nil {
		missing, searchedPeers, err = d.config.Mesh.FindMissing(ctx, missing)
	}
	if err != nil || len(missing) == 0 {
		return nil, err
	}
	return newDigestSet(missing), d.checkHoldersSearched(searchedPeers)
}

// checkHoldersSearched fails, for at most the holder timeout, if a plan that considers only this robot and
// searchedPeers may repeat recorded bytes. A failed peer stays in the view until its heartbeat times out.
func (d *download) checkHoldersSearched(searchedPeers []string) error {
	snapshot := d.coordinator.Snapshot()
	if snapshot.View.CoversTransfers(snapshot.Decision.Transfers, d.target, d.previousBases, searchedPeers) {
		d.searchDeadline = time.Time{}
		return nil
	}
	if d.searchDeadline.IsZero() {
		d.searchDeadline = time.Now().Add(d.config.HolderTimeout)
	} else if time.Now().After(d.searchDeadline) {
		return nil
	}
	d.coordinator.ReportMissingBases(d.target.Manifest, d.previousBases)
	return errHolderNotSearched
}

// obtainBases copies the bases of a plan to this robot. It yields the manifest of a PlanManifestOnly.
func (d *download) obtainBases(ctx context.Context, current *transfer.Transfer) error {
	update, err := d.bases.prepareUpdate(ctx, current)
	if err != nil || current.Plan().Mode != protocol.PlanManifestOnly {
		return err
	}
	return d.bases.decodeBundles(ctx, update, current, d.bases)
}
