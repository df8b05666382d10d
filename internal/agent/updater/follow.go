package updater

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var errSuperseded = errors.New("the tag has moved")

// findReadyImage returns this robot's image of the reference of minimum, if it has at least that sequence.
func findReadyImage(snapshot coordinator.Snapshot, minimum protocol.ImageStatus) (protocol.ImageStatus, bool) {
	for _, image := range snapshot.View[0].Images {
		if image.Status.Reference == minimum.Reference && image.Status.Sequence >= minimum.Sequence {
			return image.Status, true
		}
	}
	return protocol.ImageStatus{}, false
}

// hasWrongPlatform reports whether image is followed, and is not the one that Config.Platform selects from its version.
func (u *Updater) hasWrongPlatform(ctx context.Context, image site.Image) bool {
	if !slices.Contains(u.config.Followed, image.Status.Reference) {
		return false
	}
	encoded, err := object.ReadAll(ctx, u.store, image.Status.Digest, manifest.MaxVersionSize)
	if err != nil {
		return false // The store reports damage.
	}
	selected, _ := u.selectTarget(coordinator.Release{Resolution: protocol.Resolution{Version: encoded}}) // It is zero if the version lacks the platform.
	return selected.Manifest != image.Manifest
}

// followReference installs reference whenever it is out of date or damaged, until ctx ends.
func (u *Updater) followReference(ctx context.Context, reference protocol.Reference) {
	release, isPending := u.loadPendingRelease(reference)
	delays := newBackoff(maxRetryInterval)
	for ; ; isPending = false {
		var err error
		if !isPending {
			release, err = u.waitForRelease(ctx, reference)
		}
		if err == nil {
			err = u.installRelease(ctx, release)
		}
		if ctx.Err() != nil {
			return
		}
		if err == nil || errors.Is(err, errSuperseded) {
			continue
		}
		if errors.Is(err, store.ErrUnsigned) { // The store has lost the signature during the update.
			_ = notify.Sleep(ctx, delays.NextBackOff()) // The next iteration checks ctx.
			continue
		}
		if !errors.Is(err, store.ErrWithdrawn) { // The store has a record that the snapshot is about to show.
			u.publishFollowFailure(reference, err.Error())
		}
		if !reference.IsTag() {
			_ = notify.Sleep(ctx, delays.NextBackOff()) // The next iteration checks ctx.
			continue
		}
		_, _ = u.waitForLaterRelease(ctx, release) // The next iteration checks ctx.
	}
}

func (u *Updater) waitForLaterRelease(ctx context.Context, release coordinator.Release) (coordinator.Release, error) {
	snapshot, err := u.coordinator.WaitUntil(ctx, func(snapshot coordinator.Snapshot) bool {
		return snapshot.Tags[release.Reference].Sequence > release.Sequence
	})
	return snapshot.Tags[release.Reference], err
}

// publishFollowFailure states why reference cannot be installed. An empty reason removes the statement.
func (u *Updater) publishFollowFailure(reference protocol.Reference, reason string) {
	u.coordinator.Publish(func(self *site.Member) {
		failures := map[string]string{}
		maps.Copy(failures, self.FollowFailures)
		if failures[reference.String()] = reason; reason == "" {
			delete(failures, reference.String())
		}
		self.FollowFailures = failures
	})
}

// waitForRelease returns the latest release of reference once that is not ready.
func (u *Updater) waitForRelease(ctx context.Context, reference protocol.Reference) (coordinator.Release, error) {
	if _, hasRecord := u.coordinator.Snapshot().Tags[reference]; reference.IsTag() && !hasRecord {
		defer u.explainMissingTag(ctx, reference)()
	}

	snapshot, err := u.coordinator.WaitUntil(ctx, func(snapshot coordinator.Snapshot) bool {
		latest, hasRecord := snapshot.Tags[reference]
		_, isReady := findReadyImage(snapshot, protocol.ImageStatus{Reference: reference, Sequence: latest.Sequence})
		return !isReady && (hasRecord || !reference.IsTag())
	})
	if err != nil || reference.IsTag() {
		return snapshot.Tags[reference], err
	}
	return u.resolveDigest(ctx, reference)
}

// resolveDigest reads a version object from the site, or else from the registry.
func (u *Updater) resolveDigest(ctx context.Context, reference protocol.Reference) (coordinator.Release, error) {
	pages, err := u.openWorkspace()
	if err != nil {
		return coordinator.Release{}, err
	}
	defer pages.Close()
	if pages.obtainPages(ctx, []object.Digest{reference.Digest}) == nil {
		if encoded, err := object.ReadAll(ctx, pages, reference.Digest, manifest.MaxVersionSize); err == nil {
			return coordinator.VerifyResolution(reference, protocol.Resolution{Version: encoded}, u.config.Trust)
		}
	}
	return u.coordinator.Resolve(ctx, reference)
}

// installRelease returns errSuperseded if a later release cancels the update.
func (u *Updater) installRelease(ctx context.Context, release coordinator.Release) error {
	image, err := u.selectTarget(release)
	if err == nil {
		err = u.waitForSignature(ctx, release)
	}
	if err != nil {
		return err
	}
	u.publishFollowFailure(release.Reference, "")
	if slices.ContainsFunc(u.coordinator.Snapshot().View[0].Successors, func(successor site.Successor) bool {
		return successor.Reference == release.Reference && successor.Target.Manifest != image.Manifest
	}) {
		u.publishSuccessor(release.Reference) // The tag has moved again, and the leader would still download that version.
	}
	saved := make(chan struct{})
	go func() { // The request does not wait for this fsync.
		defer close(saved)
		u.savePendingRelease(release)
	}()
	defer func() { <-saved }()

	isSigned, stopWatch := u.watchLaterSignatures(ctx, release)
	defer stopWatch()
	ctx, cancel := u.coordinator.CancelWhen(ctx, func(snapshot coordinator.Snapshot) error {
		latest := snapshot.Tags[release.Reference]
		if latest.Sequence <= release.Sequence {
			return nil
		}
		if u.isRolledBack(snapshot, image) {
			return errSuperseded
		}
		if !isSigned(latest) { // The robot may never be allowed to install it.
			return nil
		}

		next, err := u.selectTarget(latest)
		isSkipped := snapshot.View.HasSkippedImage(image.Image) && next.Manifest != image.Manifest
		isOutdated := err == nil && snapshot.View.ShouldCancelUpdate(image.Manifest, next.Manifest)
		if isSkipped || isOutdated {
			return errSuperseded
		}
		if successor := (site.Successor{Reference: release.Reference, Predecessor: image.Manifest, Target: u.describeTarget(next)}); err == nil &&
			!slices.Contains(snapshot.View[0].Successors, successor) {
			u.publishSuccessor(release.Reference, successor)
		}
		return nil
	})
	defer cancel()

	// A successor stays published until it is installed, so the leader never sees a gap between the two requests.
	if err = u.installImage(ctx, image); errors.Is(err, errSuperseded) {
		u.saveCancellation(release, image.Manifest)
	} else {
		u.publishSuccessor(release.Reference)
	}
	return err
}

// isRolledBack reports whether the site has returned to other content since the release of image.
func (u *Updater) isRolledBack(snapshot coordinator.Snapshot, image target) bool {
	latest := snapshot.Tags[image.Status.Reference]
	if latest.Sequence <= image.Status.Sequence || latest.Record.RollbackSequence <= image.Status.Sequence {
		return false
	}
	next, _ := u.selectTarget(latest) // It is zero if the version lacks the platform.
	return next.Manifest != image.Manifest
}

// publishSuccessor replaces the successor of reference by at most one.
func (u *Updater) publishSuccessor(reference protocol.Reference, successors ...site.Successor) {
	u.coordinator.Publish(func(self *site.Member) {
		isReplaced := func(other site.Successor) bool { return other.Reference == reference }
		self.Successors = append(slices.DeleteFunc(slices.Clone(self.Successors), isReplaced), successors...)
	})
}
