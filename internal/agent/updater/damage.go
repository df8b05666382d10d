package updater

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/object"
)

// watchSuspectObjects withdraws an image that has lost an object that the site needs. The leader downloads nothing
// for a manifest that a robot lists as complete.
func (u *Updater) watchSuspectObjects(ctx context.Context) {
	for suspects := []object.Digest(nil); ctx.Err() == nil; {
		if slices.ContainsFunc(suspects, func(digest object.Digest) bool { return !u.config.Objects.HasObject(digest) }) {
			u.withdrawDamagedImages(ctx)
		}
		waitContext, cancel := context.WithTimeout(ctx, maxRetryInterval)
		// A timeout repeats the check, because an object may have been lost since.
		_, _ = u.coordinator.WaitUntil(waitContext, func(snapshot coordinator.Snapshot) bool {
			return !slices.Equal(suspects, snapshot.View.ListSuspectObjects())
		})
		cancel()
		suspects = u.coordinator.Snapshot().View.ListSuspectObjects()
	}
}

// withdrawDamagedImages looks up the files of all stored images and publishes any damage.
func (u *Updater) withdrawDamagedImages(ctx context.Context) {
	damaged, err := u.store.CheckImages(ctx)
	if len(damaged) > 0 {
		err = u.publishInventory(ctx, true)
	}
	if err != nil && ctx.Err() == nil {
		u.config.Logger.Warn("check the stored images", "error", err)
	}
}
