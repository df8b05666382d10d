package updater

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// minYieldInterval keeps a site whose robots all fail from passing the lease around continuously.
const minYieldInterval = 10 * time.Minute

var errDeselected = errors.New("the site no longer needs this download")

// runDownloads performs the downloads that the site's state machine selects, until ctx ends.
func (u *Updater) runDownloads(ctx context.Context) {
	var yieldTime time.Time
	for {
		snapshot, err := u.coordinator.WaitUntil(ctx, func(snapshot coordinator.Snapshot) bool { return snapshot.Decision.Download != site.Target{} })
		if err != nil {
			return
		}
		selected := snapshot.Decision.Download
		if err = u.downloadTarget(ctx, snapshot.Decision.Lease.Epoch, selected); err == nil || errors.Is(err, coordinator.ErrHeld) {
			continue
		}
		err = fmt.Errorf("download %s@%s: %w", selected.Repository, selected.Version, err)
		stall := site.Stall{Manifest: selected.Manifest, Reason: err.Error()}
		isLocalFailure := !errors.As(err, new(*protocol.Error))
		switch {
		case protocol.HasCode(err, protocol.CodeStaleEpoch) && u.config.Mesh != nil:
			u.coordinator.YieldLease(err)
		case errors.Is(err, errSlowDownload):
			u.yieldAsSlowLeader(err)
		case isDiskFull(err):
			u.publishDiskFailure(err.Error())
			u.coordinator.ReportDownloadFailure(stall)
		case isLocalFailure && len(snapshot.View) > 1 && time.Since(yieldTime) > minYieldInterval:
			yieldTime = time.Now()
			u.coordinator.YieldLease(err)
		default:
			stall.IsPermanent = !protocol.IsRetryable(err)
			u.coordinator.ReportDownloadFailure(stall)
		}
	}
}

// download brings one manifest to the site.
type download struct {
	*Updater
	target site.Target
	epoch  uint64
	// leaseContext ends with the lease. Range requests use it, so the bytes that are already on the uplink
	// are stored even if the download is deselected.
	leaseContext context.Context
	// bases keeps the bases of the plan on this robot, in case their other holders leave.
	bases  *workspace
	window *site.Window
	// previousBases has the bases of the plans that were executed.
	previousBases []object.Digest
	// searchDeadline ends the wait for a holder that does not answer, or is zero.
	searchDeadline time.Time
	// restoredPageCount is the number of manifest pages that were requested singly.
	restoredPageCount int
}

// downloadTarget runs until the download fails, or is deselected, which includes its success.
func (u *Updater) downloadTarget(ctx context.Context, epoch uint64, selected site.Target) error {
	leaseContext, cancelLease := u.coordinator.WatchLease(ctx, epoch)
	defer cancelLease()
	ctx, cancel := u.coordinator.CancelWhen(leaseContext, func(snapshot coordinator.Snapshot) error {
		if snapshot.Decision.Download.Manifest != selected.Manifest {
			return errDeselected
		}
		if view := snapshot.View; view.IsPlanSuperseded(view[0].Download.Plan) && !slices.Contains(view.ListUsablePlans(selected.Manifest), view[0].Download.Plan) {
			return errPlanAbandoned
		}
		return nil
	})
	defer cancel()
	bases, err := u.openWorkspace()
	if err != nil {
		return err
	}
	defer bases.Close()
	defer u.setOrigin(nil)
	defer u.coordinator.Publish(func(self *site.Member) { self.Proposal = site.HolderProposal{} })
	d := &download{Updater: u, target: selected, epoch: epoch, leaseContext: leaseContext, bases: bases, window: site.NewWindow(epoch, selected)}
	if err := d.runPlans(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

// runPlans executes one plan after another. Normally the first completes the image, and ctx ends.
func (d *download) runPlans(ctx context.Context) error {
	current, err := d.resumePlan(ctx)
	if errors.Is(err, transfer.ErrNotFound) {
		current, err = d.createPlan(ctx, true)
	}
	delays := newBackoff(maxRetryInterval)
	for planCount := 1; err == nil; planCount++ {
		if err := d.executePlan(ctx, current); err != nil {
			return err
		}
		d.previousBases = slices.Concat(d.previousBases, current.Plan().Bases)
		slices.SortFunc(d.previousBases, object.Digest.Compare)
		d.previousBases = slices.Compact(d.previousBases)
		if planCount > 1 {
			if err := notify.Sleep(ctx, delays.NextBackOff()); err != nil {
				return err
			}
		}
		if hasUnreachableBase(d.coordinator.Snapshot(), current) {
			// A new plan would download those bases again. Repeat this one once they are back or timed out.
			d.coordinator.ReportMissingBases(d.target.Manifest, current.Plan().Bases)
			return nil
		}
		current, err = d.createPlan(ctx, false)
	}
	return err
}

func hasUnreachableBase(snapshot coordinator.Snapshot, current *transfer.Transfer) bool {
	return slices.ContainsFunc(current.Plan().Bases, func(base object.Digest) bool {
		return slices.Contains(snapshot.Decision.UnreachableManifests, base)
	})
}

// executePlan downloads a plan, and returns nil once the site needs another one.
func (d *download) executePlan(ctx context.Context, current *transfer.Transfer) error {
	plan := current.Plan()
	d.config.Logger.Info("downloading", "repository", d.target.Repository, "digest", d.target.Version,
		"plan", plan.ID, "mode", plan.Mode, "output_bytes", plan.OutputSize, "received_bytes", current.Progress().LocalBytes)
	d.setOrigin(current)
	err := d.downloadParts(ctx, current)
	if isContentUnavailable(err) || protocol.HasCode(err, protocol.CodeNotFound) {
		d.config.Logger.Warn("plan is unusable", "plan", plan.ID, "error", err)
		return nil
	}
	// Robots retry an earlier plan before they apply a PlanManifestOnly, and succeed if it lacked only restored pages.
	if err != nil || plan.Mode == protocol.PlanManifestOnly && len(d.coordinator.Snapshot().View.ListUsablePlans(plan.Manifest)) <= 1 {
		return err
	}
	_, err = d.coordinator.WaitUntil(ctx, func(snapshot coordinator.Snapshot) bool {
		// A stored segment that fails verification makes the plan incomplete again.
		return snapshot.View.IsPlanExhausted(plan.Manifest, plan.ID) || !current.Progress().IsComplete
	})
	if err == nil && !current.Progress().IsComplete {
		return d.executePlan(ctx, current)
	}
	return err
}
