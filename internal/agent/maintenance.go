package agent

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	maintenanceInterval = 2 * time.Second
	// futileCollectionDelay follows a collection that found all older images in use.
	futileCollectionDelay = time.Minute
	// minSealingInterval limits the passes over all objects while another process keeps changing the store.
	minSealingInterval = time.Minute
	// maxRepairInterval separates the attempts to repair an image whose content is unavailable.
	maxRepairInterval = 5 * time.Minute
	// maxRepairDelay is how long running updates postpone a repair from the registry.
	maxRepairDelay = time.Minute
)

// maintainStore repairs the damage that any process detects, until ctx ends. Local repairs continue while a repair
// waits for the uplink, because the disk may recover first.
func (r *robot) maintainStore(ctx context.Context, logger *slog.Logger) {
	var stopRepair func()
	for lastFailure := ""; notify.Sleep(ctx, maintenanceInterval) == nil; {
		isDamaged, err := r.store.RepairLocally(ctx)
		if err != nil && err.Error() != lastFailure && ctx.Err() == nil {
			lastFailure = err.Error()
			logger.Warn("repair the store", "error", err)
		}

		if isDamaged && stopRepair == nil {
			stopRepair = startTask(ctx, func(ctx context.Context) { r.repairImages(ctx, logger) })
		} else if !isDamaged && stopRepair != nil {
			stopRepair()
			stopRepair = nil
		}
	}
	if stopRepair != nil {
		stopRepair()
	}
}

// repairImages repeats the repair of damaged images, from peers or the registry, until ctx ends.
func (r *robot) repairImages(ctx context.Context, logger *slog.Logger) {
	stopPeerRepair := startTask(ctx, func(ctx context.Context) { repeatRepair(ctx, logger, r.updater.RepairDuringUpdates) })
	defer stopPeerRepair()

	// A running update may replace the damaged image, and then the repair would waste the uplink. But that update
	// may be waiting for the space of a collection.
	delayRepair(ctx, func() bool { return len(r.updater.ListProgress()) > 0 && !r.store.IsCollectionBlocked() })
	repeatRepair(ctx, logger, r.updater.RepairImages)
}

// delayRepair waits while shouldWait holds, for at most maxRepairDelay.
func delayRepair(ctx context.Context, shouldWait func() bool) {
	ctx, cancel := context.WithTimeout(ctx, maxRepairDelay)
	defer cancel()
	for ctx.Err() == nil && shouldWait() {
		_ = notify.Sleep(ctx, maintenanceInterval) // The loop checks ctx.
	}
}

func repeatRepair(ctx context.Context, logger *slog.Logger, repair func(context.Context) error) {
	delays := &backoff.ExponentialBackOff{InitialInterval: 2 * maintenanceInterval, Multiplier: 2, MaxInterval: maxRepairInterval}
	for ctx.Err() == nil {
		if err := repair(ctx); err != nil && !errors.Is(err, ctx.Err()) {
			logger.Warn("repair damaged images", "error", err)
		}
		_ = notify.Sleep(ctx, delays.NextBackOff()) // The loop checks ctx.
	}
}

// keepSpaceFree removes older images when other programs use up the disk, until ctx ends.
func (r *robot) keepSpaceFree(ctx context.Context, logger *slog.Logger) {
	for delay := time.Duration(0); notify.Sleep(ctx, delay) == nil; {
		delay = maintenanceInterval
		if shouldFree, _ := r.store.ShouldFreeSpace(); !shouldFree { // maintainStore reports an unreadable state.
			continue
		}

		result, err := r.store.EnforceLimits(ctx)
		if result.ImageCount == 0 {
			delay = futileCollectionDelay
		}
		if result.ImageCount > 0 || err != nil {
			logger.Info("removed older images to keep disk space free", "image_count", result.ImageCount, "freed_bytes", result.FreedBytes, "error", err)
		}
	}
}

// keepStoreSealed spares updates the lookup of each file, also after another process has changed the store. After a boot it
// first verifies every file. With verifiesOnAccess, applications start meanwhile, and get the disk first.
func (r *robot) keepStoreSealed(ctx context.Context, verifiesOnAccess bool) {
	if verifiesOnAccess {
		if notify.Sleep(ctx, store.BackgroundVerificationDelay) != nil {
			return
		}
		if _, err := r.store.CheckImages(ctx); err != nil && ctx.Err() == nil { // newRobot has omitted that.
			r.logger.Warn("check the images", "error", err)
		}
	}
	if r.sealStore(ctx); verifiesOnAccess && ctx.Err() == nil {
		r.logger.Info("the background verification of the store has ended")
	}
	for delay := maintenanceInterval; notify.Sleep(ctx, delay) == nil; {
		if delay = maintenanceInterval; r.store.NeedsSealing() {
			r.sealStore(ctx)
			delay = minSealingInterval
		}
	}
}

// runSealed is keepStoreSealed for a command, which no agent may follow.
func (r *robot) runSealed(ctx context.Context, task func()) {
	if r.store.NeedsSealing() {
		r.sealStore(ctx)
	}
	if task(); r.store.NeedsSealing() {
		r.sealStore(ctx)
	}
}

func (r *robot) sealStore(ctx context.Context) {
	if err := r.store.SealObjects(ctx); errors.Is(err, store.ErrUnsealable) {
		r.logger.Debug("updates will look up every file", "cause", err)
	} else if err != nil && ctx.Err() == nil {
		r.logger.Warn("seal the store", "error", err)
	}
}

// startTask runs task in the background. stop cancels it and waits for it.
func startTask(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		task(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}
