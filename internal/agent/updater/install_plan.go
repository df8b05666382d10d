package updater

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/agent/decoding"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

const (
	// abandonTimeout is how long a robot waits for a segment of a plan that is no longer downloaded.
	abandonTimeout = time.Second
	// replicationTimeout is how long it waits for one that a peer stores, if it could copy the files instead.
	replicationTimeout = 15 * time.Second
)

// applyPlan decodes a plan into output while its segments arrive.
func (i *installation) applyPlan(ctx context.Context, planID object.Digest, output *workspace) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(i.waitUntilAbandoned(ctx, planID)) }()
	source, err := i.config.Transfers.Fetch(ctx, planID)
	if err != nil {
		return err
	}
	i.latestPlan = source.Plan()
	view := i.coordinator.Snapshot().View
	if len(source.Plan().Inputs.Objects) > 0 && view.IsPlanUnopened(planID) {
		return fmt.Errorf("%w: the leader has yet to decode the inputs of plan %s", errNotAtSite, planID)
	}
	mayRegainBases := view.MayRegainBases(source.Plan())
	if err = i.decodePlan(ctx, source, output); err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	isPremature := mayRegainBases && errors.Is(err, errNotAtSite)
	if err != nil && !errors.Is(err, transfer.ErrRemoved) && !isPremature {
		i.failedPlans = append(i.failedPlans, planID)
	}
	if errors.Is(err, errDecoder) {
		i.config.Logger.Warn("decode plan", "plan", planID, "error", err)
		i.hasDecoderFailure = true
	}
	return err
}

// waitUntilAbandoned returns errPlanAbandoned once the segments of a plan have stopped arriving, and the site no
// longer needs it or has the files. Copying files costs the LAN far more than the rest of a plan. If this robot has no space
// for the segments, it returns that error.
func (i *installation) waitUntilAbandoned(ctx context.Context, planID object.Digest) error {
	storedFraction, arrivalTime := 0.0, time.Now()
	for notify.Sleep(ctx, abandonTimeout) == nil {
		view := i.coordinator.Snapshot().View
		fraction := i.config.Transfers.EstimateFraction(planID)
		if fraction != storedFraction || view[0].HasCompletePlan(planID) {
			storedFraction, arrivalTime = fraction, time.Now()
			continue
		}

		if err := i.ensureSegmentSpace(ctx, i.config.Transfers.FindTransfer(planID)); isDiskFull(err) {
			return err
		}
		isStuck := view.HasManifest(i.target.Manifest) && (view[0].ReadFailure != "" || time.Since(arrivalTime) >= replicationTimeout)
		if isStuck || view.ShouldAbandonPlan(i.target.Manifest, planID) {
			return errPlanAbandoned
		}
	}
	return context.Cause(ctx)
}

// isCheaperThanFiles reports whether this robot should decode a plan although a peer may have its files. That needs the
// bases, and is not worth expensive decoding on a fast LAN.
func (i *installation) isCheaperThanFiles(ctx context.Context, planID object.Digest) bool {
	source, err := i.config.Transfers.Fetch(ctx, planID)
	if err != nil || source.Plan().Mode != protocol.PlanComplete {
		return false
	}
	view := i.coordinator.Snapshot().View
	if first, _ := source.Descriptor(1); view.HasManifest(i.target.Manifest) && i.decoders.IsCopyFaster(first, len(view.ListRequests(i.target.Manifest))) {
		return false
	}

	self := view[0]
	return len(source.Plan().Bases) > 0 && !slices.ContainsFunc(source.Plan().Bases, func(base object.Digest) bool { return !self.HasManifest(base) })
}

func (i *installation) decodePlan(ctx context.Context, source *transfer.Transfer, output *workspace) error {
	// Bases from peers belong to no image of this robot, so they get a workspace that is not committed.
	bases, err := i.openWorkspace(i.target.Manifest)
	if err != nil {
		return err
	}
	defer bases.Close()
	update, err := bases.decodeRecipe(ctx, source)
	if err != nil {
		return err
	}
	i.updatePartialImages(source.Plan().ListImageBases()...)
	isOverlapped := i.mayDecodeDuringCopy(source.Plan(), update)
	copying := bases.startBaseCopy(ctx, update)
	defer copying.stop()
	if !isOverlapped {
		// If a base is lost, the other bundles are decoded once, so that the next plan omits their files.
		if <-copying.finished; copying.err != nil && (!errors.Is(copying.err, errNotAtSite) || slices.Contains(i.partialPlans, source.ID())) {
			return copying.err
		}
	}
	missing, err := i.reserveReusedObjects(ctx, source.Plan(), update, output)
	if err != nil {
		return err
	}

	estimate := decoderEstimate{update: update, plan: source.Plan(), bases: bases, output: output, others: spaceUsage{source: source}}
	if len(missing) > 0 {
		estimate.others.headroom, _ = output.estimateCopies(ctx, missing, estimate.computeUsage(ctx))
	}
	usage, err := estimate.selectUsage(ctx)
	if err != nil {
		return err
	}
	err = i.decodeUpdate(ctx, update, usage, missing, copying, output)
	copying.stop()
	if err != nil && len(missing) > 0 {
		i.keepBasePages(context.WithoutCancel(ctx), source.Plan(), output)
	}
	if err != nil && isDiskFull(errors.Join(err, context.Cause(ctx))) {
		i.decoders.Release(source.ID())
		i.shortage = newSpaceShortage(estimate.computeLeastUsage(ctx), update, bases, output)
	}
	return err
}

// decodeUpdate reserves usage, decodes the bundles of usage.source and copies the missing objects from peers.
func (i *installation) decodeUpdate(ctx context.Context, update *recipe.Update, usage spaceUsage, missing []object.Info, bases *baseCopy, output *workspace) error {
	source := usage.source
	sink, err := output.reserveSpace(ctx, usage)
	if err != nil {
		return err
	}
	i.decodedPlans.Store(source.ID(), usage)
	defer i.decodedPlans.Delete(source.ID())
	defer sink.release()
	i.coordinator.ReportDecodingStart(i.target.Manifest)

	if i.shortage == nil { // Shared content may have taken the space of later segments.
		decoders := i.coordinator.Snapshot().View.ListDecoders(i.target.Status.Reference, source.Plan())
		defer i.decoders.Start(ctx, decoding.Job{
			Parts: source, Update: update, Bases: bases, BasesCopied: bases.finished, Decoders: decoders, ReserveSpace: i.reserveSharingSpace(usage),
		})()
	}
	update.WaitForBundles = func(ctx context.Context, firstIndex, endIndex int) error {
		if err := source.WaitForFirstSegment(ctx, firstIndex+1); err != nil {
			return err
		}
		return bases.waitForBases(ctx, firstIndex, endIndex)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		err := bases.decodeBundles(ctx, update, source, bases, sink)
		if errors.Is(err, errNotAtSite) {
			i.partialPlans = append(i.partialPlans, source.ID())
		}
		return err
	})
	group.Go(func() error {
		if err := bases.waitForEnd(ctx); err != nil { // Some of the objects may be bases too.
			return err
		}
		if err := output.obtainObjects(ctx, missing); !errors.Is(err, errNotAtSite) {
			return err
		}
		return nil // The decoded files are still useful, and obtainImage reports what is missing.
	})
	return group.Wait()
}

// reserveReusedObjects is workspace.reserveObjects, without lookups if the objects are in this robot's images.
func (i *installation) reserveReusedObjects(ctx context.Context, plan protocol.Plan, update *recipe.Update, output *workspace) ([]object.Info, error) {
	self := i.coordinator.Snapshot().View[0]
	if plan.Mode != protocol.PlanComplete || slices.ContainsFunc(plan.Bases, func(base object.Digest) bool { return !self.HasManifest(base) }) {
		return output.reserveObjects(ctx, update.ReusedObjects())
	}
	for _, root := range plan.Bases {
		if err := output.ProtectImage(root); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
