package updater

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// The unfinished downloads that no robot requests are a cache. Every cause deletes them in the order of site.Plan.Sequence.

// evictWhile deletes plans, which are sorted newest first, from the oldest on for as long as needsSpace accepts the remaining ones.
func (u *Updater) evictWhile(plans []site.Plan, cause any, needsSpace func(remaining []site.Plan) bool) (planCount int) {
	u.evictionMutex.Lock()
	defer u.evictionMutex.Unlock()
	for ; len(plans) > 0 && needsSpace(plans); plans = plans[:len(plans)-1] {
		planID := plans[len(plans)-1].ID
		u.config.Logger.Info("deleting a stored download to free disk space", "plan", planID, "cause", cause)
		u.removePlan(planID)
		u.evictedPlanCount.Add(1)
		planCount++
	}
	return planCount
}

func acceptAll([]site.Plan) bool { return true }

// evictPlans frees disk space for the error cause, which an update of manifest has had. The plans of finished images and the
// replicas go first. The bytes of a cancelled plan may have to cross the uplink again, so those go only if that ends the shortage.
func (u *Updater) evictPlans(ctx context.Context, manifest object.Digest, cause error) (planCount int) {
	view, countBytes := u.coordinator.Snapshot().View, u.config.Transfers.CountStoredBytes
	evictable, cancelled := view.ListEvictablePlans(), view.ListCancelledPlans()
	shortage, _ := errors.AsType[store.ShortageError](cause)
	totalBytes, missingBytes := countBytes(evictable), shortage.MissingBytes
	if len(cancelled) > 0 && missingBytes > 0 && missingBytes <= totalBytes {
		missingBytes += u.describeRemainingParts(ctx, manifest)
	}

	planCount = u.evictWhile(slices.DeleteFunc(evictable, func(plan site.Plan) bool { return slices.Contains(cancelled, plan) }), cause, acceptAll)
	return planCount + u.evictWhile(cancelled, cause, func(remaining []site.Plan) bool {
		return missingBytes <= 0 || (missingBytes <= totalBytes && totalBytes-countBytes(remaining) < missingBytes)
	})
}

// describeRemainingParts makes a leader store all descriptors of its plans for manifest, and returns by how much that raises the
// size of their segments. A shortage counts only the described parts. After an error, the result is a lower bound.
func (u *Updater) describeRemainingParts(ctx context.Context, manifest object.Digest) (addedBytes int64) {
	const concurrency = 8
	self := u.coordinator.Snapshot().View[0]
	for _, stored := range u.config.Transfers.List() {
		if self.Lease.Role != site.RoleLeader || stored.Plan().Manifest != manifest {
			continue
		}
		addedBytes -= stored.CountMissingBytes() + stored.Progress().LocalBytes
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(concurrency)
		for index := range stored.Plan().PartCount {
			if _, isDescribed := stored.Descriptor(index); isDescribed {
				continue
			}
			group.Go(func() error {
				request := protocol.DescriptorRequest{Epoch: self.Lease.Epoch, Plan: stored.ID(), Index: index}
				signed, err := client.Call(ctx, u.config.Registry, protocol.GetDescriptor, request)
				if err != nil {
					return err
				}
				return stored.PutDescriptor(index, signed)
			})
		}
		_ = group.Wait()
		addedBytes += stored.CountMissingBytes() + stored.Progress().LocalBytes
	}
	return addedBytes
}

// listCachedPlans returns the cancelled plans, and then those of ended overrides, whose files another robot has.
func (u *Updater) listCachedPlans() []site.Plan {
	snapshot := u.coordinator.Snapshot()
	_, retained := u.partitionFinishedPlans(snapshot)
	return slices.Concat(snapshot.View.ListCancelledPlans(), retained)
}

// evictPlansBelowMinFree leaves the configured free space to other programs.
func (u *Updater) evictPlansBelowMinFree() {
	u.evictWhile(u.listCachedPlans(), "--min-free", func([]site.Plan) bool {
		return isDiskFull(u.store.CheckSpace(store.SpaceRequest{IgnoresReservations: true}))
	})
}

// evictPlansBeyondBudget deletes abandoned plans to meet a configured budget. It waits for running updates, which may use
// their files.
func (u *Updater) evictPlansBeyondBudget() {
	snapshot := u.coordinator.Snapshot()
	if slices.ContainsFunc(snapshot.View, func(member site.Member) bool { return len(member.Requests) > 0 }) {
		return
	}
	records := u.indexRecords()
	plans := slices.DeleteFunc(snapshot.View.ListCancelledPlans(), func(plan site.Plan) bool { return !isAbandoned(snapshot, plan.Manifest, records[plan.Manifest]) })
	u.evictWhile(plans, "the disk budget", func(remaining []site.Plan) bool {
		return u.store.ExceedsConfiguredBudget(u.config.Transfers.CountStoredBytes(remaining))
	})
}

// RemoveCancelledPlans deletes the plans that no robot requests.
func (u *Updater) RemoveCancelledPlans() {
	u.evictWhile(u.listCachedPlans(), "prune", acceptAll)
}
