package updater

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxRepairAttempts is the number of unsuccessful lease requests after which a repair stops using the uplink.
const maxRepairAttempts = 3

var errRolledBack = errors.New("the tag was rolled back")

// Pull makes a linearizable read of reference and waits until that image, or a later one of the same tag, is
// ready. If the robot learns of a rollback, it continues with the tag's latest record. In a site it outlasts uplink
// outages and leader changes. Run must be running.
func (u *Updater) Pull(ctx context.Context, reference protocol.Reference) (protocol.ImageStatus, error) {
	release, err := u.coordinator.Resolve(ctx, reference)
	for err == nil {
		err = u.pullRelease(ctx, release)
		if !errors.Is(err, errRolledBack) && !errors.Is(err, store.ErrWithdrawn) {
			break
		}
		release, err = u.waitForLaterRelease(ctx, release)
	}
	if err != nil {
		return protocol.ImageStatus{}, err
	}

	status, isReady := findReadyImage(u.coordinator.Snapshot(), release.ImageStatus)
	if !isReady {
		return status, fmt.Errorf("pull %s: %w", reference, store.ErrIncomplete)
	}
	return status, nil
}

// pullRelease returns errRolledBack if a rollback cancels the update.
func (u *Updater) pullRelease(ctx context.Context, release coordinator.Release) error {
	image, err := u.selectTarget(release)
	if err == nil {
		err = u.requireSignature(ctx, release)
	}
	if err != nil {
		return err
	}
	ctx, cancel := u.coordinator.CancelWhen(ctx, func(snapshot coordinator.Snapshot) error {
		if u.isRolledBack(snapshot, image) {
			return errRolledBack
		}
		return nil
	})
	defer cancel()
	if err = u.installOnce(ctx, image, release.Sequence); errors.Is(err, errRolledBack) {
		u.saveCancellation(release, image.Manifest)
	}
	return err
}

// installOnce is installImage for a caller that waits: it returns the failures that need an operator. It returns
// nil once the reference is ready at a sequence above maxSequence.
func (u *Updater) installOnce(ctx context.Context, image target, maxSequence uint64) error {
	u.recheckDiskSpace(ctx)
	earlierRequestID := u.coordinator.Snapshot().View.GetRequestID(image.Manifest)
	ctx, cancel := u.coordinator.CancelWhen(ctx, func(snapshot coordinator.Snapshot) error {
		if ready, _ := findReadyImage(snapshot, image.Status); ready.Sequence > maxSequence {
			return errSuperseded
		}
		for _, request := range snapshot.View[:1].ListRequests(image.Manifest) {
			if request.Failure != "" && request.ID > earlierRequestID {
				return errors.New(request.Failure)
			}
		}
		if stall, found := snapshot.View.FindStallAfter(image.Manifest, earlierRequestID); found && (stall.IsPermanent || u.config.Mesh == nil || snapshot.View[0].DiskFailure != "") {
			return errors.New(stall.Reason)
		}
		return nil
	})
	defer cancel()
	if err := u.installImage(ctx, image); !errors.Is(err, errSuperseded) {
		return err
	}
	return nil
}

// RepairImages restores the damaged images that are referenced or in use, from peers or else from the registry, and
// older images from peers only. It returns the failures of the former. Run must be running.
func (u *Updater) RepairImages(ctx context.Context) error {
	damaged, err := u.store.CheckImages(ctx)
	if err = errors.Join(err, u.publishInventory(ctx, true)); err != nil {
		return err
	}
	failures := []error{u.waitForPeers(ctx)}
	for _, damage := range damaged {
		if u.repairFromPeers(ctx, damage.HeldManifest) == nil {
			continue
		}
		if damage.IsOnlyInUse {
			failures = append(failures, u.repairUsedImage(ctx, damage.HeldManifest))
		}
		for _, image := range damage.Images {
			if err := u.repairFromRegistry(ctx, image, false); err != nil {
				failures = append(failures, fmt.Errorf("repair %s: %w", image.Reference, err))
			}
		}
	}
	_, err = u.store.CheckImages(ctx)
	return errors.Join(append(failures, err, u.publishInventory(ctx, true))...)
}

// RepairDuringUpdates is RepairImages without the uplink and the older images. It does nothing unless this robot is
// requesting an image, and skips those images, whose installations copy the same objects.
func (u *Updater) RepairDuringUpdates(ctx context.Context) error {
	if u.config.Mesh == nil || len(u.coordinator.Snapshot().View[0].Requests) == 0 {
		return nil
	}
	damaged, err := u.store.CheckImages(ctx)
	if err = errors.Join(err, u.waitForPeers(ctx)); err != nil {
		return err
	}
	isAnyRepaired := false
	for _, damage := range damaged {
		isRequested := len(u.coordinator.Snapshot().View[:1].ListRequests(damage.Manifest)) > 0
		if !isRequested && (damage.IsOnlyInUse || len(damage.Images) > 0) && u.repairFromPeers(ctx, damage.HeldManifest) == nil {
			isAnyRepaired = true
		}
	}
	if !isAnyRepaired {
		return nil
	}
	_, err = u.store.CheckImages(ctx)
	return errors.Join(err, u.publishInventory(ctx, true))
}

// waitForPeers waits for a result of the first election, by which time the peers are known. A robot with a TagFailure starts none.
func (u *Updater) waitForPeers(ctx context.Context) error {
	_, err := u.coordinator.WaitUntil(ctx, func(snapshot coordinator.Snapshot) bool {
		_, hasLeader := snapshot.View.FindLeader()
		minAttemptCount := 1
		if snapshot.View[0].Lease.LastAttempt.Leader != "" { // The refusal has supplied the addresses of that robot.
			minAttemptCount = 2
		}
		return hasLeader || snapshot.Decision.AttemptCount >= minAttemptCount || snapshot.View[0].TagFailure != ""
	})
	return err
}

func (u *Updater) repairFromPeers(ctx context.Context, held store.HeldManifest) error {
	output, err := u.openWorkspace(held.Manifest)
	if err != nil {
		return err
	}
	defer output.Close()
	return errors.Join(output.obtainPages(ctx, []object.Digest{held.Version}), output.obtainImage(ctx, held.Manifest), output.Commit(ctx))
}

// repairUsedImage tries the repository of each reference, because the store does not record that of an older image.
func (u *Updater) repairUsedImage(ctx context.Context, held store.HeldManifest) error {
	references, err := u.store.ListReferences()
	isTried := map[string]bool{}
	for _, reference := range slices.Sorted(maps.Keys(references)) {
		name := reference[:strings.IndexAny(reference, ":@")] + "@" + held.Version.String()
		if isTried[name] {
			continue
		}
		isTried[name] = true
		repairErr := u.repairFromRegistry(ctx, store.Image{Reference: name, Version: held.Version, Manifest: held.Manifest}, true)
		if repairErr == nil {
			return nil
		}
		err = errors.Join(err, fmt.Errorf("repair %s: %w", name, repairErr))
	}
	return err
}

func (u *Updater) repairFromRegistry(ctx context.Context, damaged store.Image, isOnlyHeld bool) error {
	image, err := convertImage(damaged)
	if err != nil {
		return err
	}
	ctx, cancel := u.coordinator.CancelWhen(ctx, func(snapshot coordinator.Snapshot) error {
		if snapshot.Decision.AttemptCount >= maxRepairAttempts {
			return errors.New(snapshot.Decision.StallReason)
		}
		return nil
	})
	defer cancel()
	release, err := u.resolveDigest(ctx, protocol.Reference{Repository: image.Status.Reference.Repository, Digest: damaged.Version})
	if err != nil {
		return err
	}
	ready, _ := findReadyImage(u.coordinator.Snapshot(), image.Status) // An active image may be older than the ready one.
	err = u.installOnce(ctx, target{Image: image, encodedVersion: release.Resolution.Version, isOnlyHeld: isOnlyHeld}, max(ready.Sequence, damaged.Sequence))
	if errors.Is(err, store.ErrWithdrawn) || errors.Is(err, store.ErrUnsigned) { // The image is complete again.
		return nil
	}
	return err
}

// Progress describes a running update.
type Progress struct {
	Repository string        `cbor:"1,keyasint" json:"repository"`
	Digest     object.Digest `cbor:"2,keyasint" json:"digest"`
	// ReceivedBytes is the size of the plan segments that this robot holds.
	ReceivedBytes int64 `cbor:"3,keyasint" json:"received_bytes"`
	// OutputBytes is the size of the files that the largest of those plans yields.
	OutputBytes int64 `cbor:"4,keyasint" json:"output_bytes"`
}

// ListProgress returns this robot's running updates.
func (u *Updater) ListProgress() []Progress {
	var updates []Progress
	for _, request := range u.coordinator.Snapshot().View[0].Requests {
		update := Progress{Repository: request.Target.Repository, Digest: request.Target.Version}
		for _, stored := range u.config.Transfers.List() {
			if plan := stored.Plan(); plan.Manifest == request.Target.Manifest {
				update.ReceivedBytes += stored.Progress().LocalBytes
				update.OutputBytes = max(update.OutputBytes, plan.OutputSize) // A plan that replaces another yields the same files.
			}
		}
		updates = append(updates, update)
	}
	return updates
}
