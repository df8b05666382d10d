package updater

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxFailureInterval bounds the recovery time after a local failure, such as a full disk.
const maxFailureInterval = 15 * time.Second

var errPlanAbandoned = errors.New("the plan is no longer downloaded")

// target is a release on this robot's platform.
type target struct {
	site.Image
	encodedVersion []byte
}

func (u *Updater) selectTarget(release coordinator.Release) (target, error) {
	selected := target{Image: site.Image{Status: release.ImageStatus}, encodedVersion: release.Resolution.Version}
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
	target  target
	request site.Request
	// appliedPlans lists the plans whose files are in the store.
	appliedPlans []object.Digest
	// partialPlans lists the plans whose files are in the store, except those of bundles that lack a base.
	partialPlans []object.Digest
	// failedPlans lists the plans that the current attempt could not decode.
	failedPlans []object.Digest
	// latestPlan is the plan that was last decoded, successfully or not.
	latestPlan protocol.Plan
}

// installImage returns nil once image is ready, and otherwise retries until ctx ends. It publishes a request
// for the manifest meanwhile. Verified content is kept if it is cancelled.
func (u *Updater) installImage(ctx context.Context, image target) error {
	i := &installation{Updater: u, target: image, request: site.Request{Target: u.describeTarget(image)}}
	if err := i.addRequest(ctx); err != nil {
		return err
	}
	err := i.retryUntilReady(ctx)
	// The request is removed last, so the leader always sees either the request or its result.
	ctx = context.WithoutCancel(ctx)
	cleanupErr := u.publishInventory(ctx, err != nil)
	u.coordinator.Publish(func(self *site.Member) {
		self.Requests = slices.DeleteFunc(slices.Clone(self.Requests), i.isOwnRequest)
	})
	if err == nil {
		u.config.Logger.Info("image is ready", "reference", image.Status.Reference, "digest", image.Status.Digest, "sequence", image.Status.Sequence)
		_, collectErr := u.store.CollectIfDue(ctx, u.coordinator.Snapshot().View.CountExcessManifests())
		cleanupErr = errors.Join(collectErr, u.publishInventory(ctx, true))
	}
	if cleanupErr != nil {
		u.config.Logger.Warn("clean up after update", "error", cleanupErr)
	}
	return err
}

func (i *installation) isOwnRequest(request site.Request) bool {
	return request.Target.Manifest == i.target.Manifest
}

// addRequest waits until no other reference is installing the same manifest, and publishes the request.
func (i *installation) addRequest(ctx context.Context) error {
	for isAdded := false; !isAdded; {
		_, err := i.coordinator.WaitUntil(ctx, func(snapshot coordinator.Snapshot) bool {
			return !slices.ContainsFunc(snapshot.View[0].Requests, i.isOwnRequest)
		})
		if err != nil {
			return err
		}
		i.coordinator.Publish(func(self *site.Member) {
			if isAdded = !slices.ContainsFunc(self.Requests, i.isOwnRequest); isAdded {
				self.Requests = append(slices.Clone(self.Requests), i.request)
			}
		})
	}
	return nil
}

func (i *installation) publishRequest(failure string, exhaustedPlans []object.Digest) {
	i.request.Failure, i.request.ExhaustedPlans = failure, exhaustedPlans
	i.coordinator.Publish(func(self *site.Member) {
		self.Requests = slices.Clone(self.Requests)
		self.Requests[slices.IndexFunc(self.Requests, i.isOwnRequest)] = i.request
	})
}

// retryUntilReady makes an attempt whenever the sources of the image change, and after a backoff.
func (i *installation) retryUntilReady(ctx context.Context) error {
	delays := newBackoff(maxRetryInterval)
	for {
		view := i.coordinator.Snapshot().View
		i.failedPlans = nil
		i.publishRequest(i.request.Failure, nil)
		err := i.attemptInstall(ctx, view)
		delay := delays.NextBackOff()
		switch {
		case err == nil || errors.Is(err, store.ErrStaleSequence):
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case isContentUnavailable(err):
			i.config.Logger.Debug("waiting for content", "reference", i.target.Status.Reference, "cause", err)
			if missing := new(missingObjectsError); errors.As(err, missing) {
				i.request.MissingObject = missing.first
			}
			i.publishRequest("", slices.Concat(i.appliedPlans, i.failedPlans))
		default:
			i.publishRequest(fmt.Sprintf("install %s: %v", i.target.Status.Reference, err), nil)
			delay = min(delay, maxFailureInterval)
		}
		if !i.waitForSourceChange(ctx, view, delay) {
			i.appliedPlans = nil // Their files may have been quarantined since.
		}
	}
}

// isContentUnavailable reports whether another peer or another plan may fix err.
func isContentUnavailable(err error) bool {
	causes := []error{errNotAtSite, errPlanAbandoned, transfer.ErrNotFound, transfer.ErrRemoved, object.ErrNotFound, object.ErrCorrupt, store.ErrIncomplete}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

func (i *installation) waitForSourceChange(ctx context.Context, previous site.View, timeout time.Duration) (isChanged bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	root := i.target.Manifest
	_, err := i.coordinator.WaitUntil(ctx, func(snapshot coordinator.Snapshot) bool {
		return !slices.Equal(previous.ListNames(), snapshot.View.ListNames()) ||
			len(previous[:1].ListPlans(root)) != len(snapshot.View[:1].ListPlans(root)) ||
			!slices.Equal(previous.ListHolders(root), snapshot.View.ListHolders(root)) ||
			!slices.Equal(previous.ListUsablePlans(root), snapshot.View.ListUsablePlans(root))
	})
	return err == nil
}

func (i *installation) attemptInstall(ctx context.Context, view site.View) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	// A return to a held image needs no workspace, and so no free disk space.
	if image := i.getStoreImage(); i.store.HoldsImage(image) {
		if err := i.config.SetReady(ctx, image); !errors.Is(err, store.ErrIncomplete) {
			return err
		}
	}

	output, err := i.openWorkspace()
	if err != nil {
		return err
	}
	defer output.Close()
	if err = i.installContent(ctx, view, output); err != nil {
		return cmp.Or(i.commitObjects(ctx, output), err)
	}
	return nil
}

// installContent makes the target ready, with pages and files from peers and from the usable plans.
func (i *installation) installContent(ctx context.Context, view site.View, output *workspace) error {
	root, err := i.target.Manifest, errNotAtSite
	planIDs := view.ListUsablePlans(root)
	// Deltas are far smaller than the files that a peer would send.
	prefersPlan := len(i.appliedPlans) == 0 && len(planIDs) == 1 && !slices.Contains(view[0].DamagedManifests, root) && !view[0].HasManifest(root) && i.isCheaperThanFiles(ctx, planIDs[0])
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
	if err := output.obtainImage(ctx, i.target.Manifest); err != nil {
		return err
	}
	return i.setReady(ctx, output)
}

func (i *installation) setReady(ctx context.Context, output *workspace) error {
	if _, err := output.PutObject(ctx, bytes.NewReader(i.target.encodedVersion)); err != nil {
		return err
	}
	if err := i.commitObjects(ctx, output); err != nil {
		return err
	}
	return i.config.SetReady(ctx, i.getStoreImage())
}

func (i *installation) getStoreImage() store.Image {
	status := i.target.Status
	return store.Image{Reference: status.Reference.String(), Version: status.Digest, Manifest: i.target.Manifest, Sequence: status.Sequence}
}

func (i *installation) commitObjects(ctx context.Context, output *workspace) error {
	err := output.Commit(context.WithoutCancel(ctx))
	if err != nil {
		i.appliedPlans, i.partialPlans = nil, nil
	}
	return err
}
