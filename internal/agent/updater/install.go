package updater

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var errPlanAbandoned = errors.New("the plan is no longer downloaded")

// target is a release on this robot's platform.
type target struct {
	site.Image
	encodedVersion []byte
	// isOnlyHeld keeps the installation from creating the reference.
	isOnlyHeld bool
}

func (u *Updater) selectTarget(release coordinator.Release) (target, error) {
	selected := target{Image: site.Image{Status: release.ImageStatus}, encodedVersion: release.GetEncodedVersion()}
	version, err := manifest.DecodeVersion(selected.encodedVersion)
	if err == nil {
		selected.Manifest, err = version.SelectPlatform(u.config.Platform)
	}
	if err != nil {
		return target{}, fmt.Errorf("select the image of %s: %w", release.Reference, err)
	}
	return selected, nil
}

func (u *Updater) describeTarget(image target) site.Target {
	return site.Target{Repository: image.Status.Reference.Repository, Version: image.Status.Digest, Manifest: image.Manifest, Platform: u.config.Platform}
}

// installation is the state of one installImage call.
type installation struct {
	*Updater
	target target
	// hasDecoderFailure is as in site.Request.
	hasDecoderFailure bool
	// appliedPlans lists the plans whose files are in the store.
	appliedPlans []object.Digest
	// partialPlans lists the plans whose files are in the store, except those of bundles that lack a base.
	partialPlans []object.Digest
	// failedPlans lists the plans that the current attempt could not decode.
	failedPlans []object.Digest
	// latestPlan is the plan that was last decoded, successfully or not.
	latestPlan protocol.Plan
	// shortage is nil until a plan has lacked disk space.
	shortage *spaceShortage
	// layers belongs to the current attempt.
	layers *layerPreparation
}

// installImage requests image, and performs the attempts that the site's state machine starts, until the image is
// ready or ctx ends. Verified content is kept if it is cancelled.
func (u *Updater) installImage(ctx context.Context, image target) error {
	if err := u.coordinator.AddRequest(ctx, u.describeTarget(image)); err != nil {
		return err
	}
	u.resetCancellation(image.Manifest, image.Status.Reference)
	err := (&installation{Updater: u, target: image}).performAttempts(ctx)
	ctx = context.WithoutCancel(ctx)
	cleanupErr := u.publishInventory(ctx, err != nil)
	u.coordinator.RemoveRequest(image.Manifest)
	if err == nil {
		u.config.Logger.Info("image is ready", "reference", image.Status.Reference, "digest", image.Status.Digest, "sequence", image.Status.Sequence)
	}
	if view := u.coordinator.Snapshot().View; err == nil && view.ShouldCollect() {
		_, collectErr := u.store.CollectIfDue(ctx, view.CountExcessManifests())
		cleanupErr = errors.Join(collectErr, u.publishInventory(ctx, true))
	}
	if cleanupErr != nil {
		u.config.Logger.Warn("clean up after update", "error", cleanupErr)
	}
	return err
}

func (i *installation) performAttempts(ctx context.Context) error {
	for {
		attempt, view, err := i.coordinator.WaitForInstallation(ctx, i.target.Manifest)
		if err != nil {
			return err
		}
		if i.failedPlans = nil; attempt.RepeatsPlans {
			i.appliedPlans = nil
		}
		if err = i.runAttempt(ctx, view); isDiskFull(err) && i.evictPlans(ctx, i.target.Manifest, err) > 0 {
			i.failedPlans = nil
			err = i.runAttempt(ctx, i.coordinator.Snapshot().View)
		}
		if err == nil || errors.Is(err, store.ErrStaleSequence) {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if errors.Is(err, store.ErrWithdrawn) || errors.Is(err, store.ErrUnsigned) {
			return err
		}

		i.config.Logger.Debug("installation failed", "reference", i.target.Status.Reference, "error", err)
		missing, _ := errors.AsType[missingObjectsError](err)
		result := site.Result{
			ID: attempt.ID, Outcome: site.RobotFailed, Failure: fmt.Sprintf("install %s: %v", i.target.Status.Reference, err),
			ExhaustedPlans: slices.Concat(i.appliedPlans, i.failedPlans), MissingObject: missing.first, HasDecoderFailure: i.hasDecoderFailure,
		}
		if isContentUnavailable(err) {
			result.Outcome = site.ContentMissing
		}
		i.coordinator.ReportResult(result)
	}
}

// isContentUnavailable reports whether another peer or another plan may fix err.
func isContentUnavailable(err error) bool {
	causes := []error{errNotAtSite, errPlanAbandoned, transfer.ErrNotFound, transfer.ErrRemoved, object.ErrNotFound, object.ErrCorrupt, store.ErrIncomplete}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

func (i *installation) attemptInstall(ctx context.Context, view site.View) error {
	// A return to a held image needs no workspace, and so no free disk space.
	if image := i.getStoreImage(); i.store.HoldsImage(image) {
		if err := i.config.Runtimes.SetReady(ctx, image); !errors.Is(err, store.ErrIncomplete) {
			return err
		}
	}

	output, err := i.openWorkspace(i.target.Manifest)
	if err != nil {
		return err
	}
	defer output.Close()
	i.layers = i.newLayerPreparation(ctx, output)
	defer i.layers.Close()
	if err = i.installContent(ctx, view, output); err != nil {
		return cmp.Or(i.commitObjects(ctx, output), err)
	}
	return nil
}

// installContent makes the target ready, with pages and files from peers and from the usable plans.
func (i *installation) installContent(ctx context.Context, view site.View, output *workspace) error {
	root, err := i.target.Manifest, errNotAtSite
	if i.shortage != nil && !view.HasManifest(root) {
		if err := i.checkShortage(ctx, output); err != nil {
			return err
		}
	}
	planIDs := view.ListUsablePlans(root)
	// Deltas are far smaller than the files that a peer would send, but need disk space beside them.
	prefersPlan := i.shortage == nil && len(i.appliedPlans) == 0 && len(planIDs) == 1 && !slices.Contains(view[0].DamagedManifests, root) &&
		!view[0].HasManifest(root) && i.isCheaperThanFiles(ctx, planIDs[0])
	if !prefersPlan && (len(i.appliedPlans) > 0 || view.MayHoldPages(root)) {
		err = i.installFromSite(ctx, output)
	}

	for _, planID := range planIDs {
		if !isContentUnavailable(err) || slices.Contains(i.appliedPlans, planID) {
			continue
		}
		if err = i.applyPlan(ctx, planID, output); err != nil {
			continue
		}
		i.appliedPlans = append(i.appliedPlans, planID)
		// A plan with content normally completes the image, and the store looks up every file in any case.
		if err = store.ErrIncomplete; i.latestPlan.Mode != protocol.PlanManifestOnly {
			err = i.setReady(ctx, output)
		}
		if errors.Is(err, store.ErrIncomplete) {
			err = i.installFromSite(ctx, output)
		}
	}

	if prefersPlan && isContentUnavailable(err) && i.coordinator.Snapshot().View.MayHoldPages(root) {
		return i.installFromSite(ctx, output)
	}
	return err
}

func (i *installation) installFromSite(ctx context.Context, output *workspace) error {
	obtainFiles := output.obtainHeldObjects
	if i.coordinator.Snapshot().View.HasAllFiles(i.target.Manifest) {
		obtainFiles = func(ctx context.Context, files []object.Info) error {
			if i.hasSpaceForLayers(files) {
				i.layers.start()
			}
			return output.obtainObjects(ctx, files)
		}
	}
	if err := output.obtainImageWith(ctx, i.target.Manifest, obtainFiles); err != nil {
		i.updatePartialImages(i.target.Manifest)
		return err
	}
	return i.setReady(ctx, output)
}

func (i *installation) setReady(ctx context.Context, output *workspace) error {
	if _, err := output.PutObject(ctx, bytes.NewReader(i.target.encodedVersion)); err != nil {
		return err
	}
	i.layers.start()
	if err := i.commitObjects(ctx, output); err != nil {
		return err
	}
	i.layers.running.Wait()
	return i.config.Runtimes.SetReady(ctx, i.getStoreImage())
}

func (i *installation) getStoreImage() store.Image {
	status := i.target.Status
	if i.target.isOnlyHeld {
		status.Reference = protocol.Reference{}
	}
	return store.Image{Reference: status.Reference.String(), Version: status.Digest, Manifest: i.target.Manifest, Sequence: status.Sequence}
}

func (i *installation) commitObjects(ctx context.Context, output *workspace) error {
	err := output.Commit(context.WithoutCancel(ctx))
	if err != nil {
		i.appliedPlans, i.partialPlans = nil, nil
	}
	return err
}
