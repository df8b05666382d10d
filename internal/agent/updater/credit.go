package updater

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const rateInterval = 3 * time.Second

func (u *Updater) fetchDescriptor(ctx context.Context, operation site.FetchDescriptor) error {
	current := u.config.Transfers.FindTransfer(operation.Plan)
	if current == nil {
		return markUnusable(transfer.ErrRemoved)
	}

	if current.HasRetiredSignature() {
		if err := u.downloadPlan(ctx, operation.Epoch, operation.Plan); err != nil {
			return err
		}
	}

	request := protocol.DescriptorRequest{Epoch: operation.Epoch, Plan: operation.Plan, Index: operation.Index, MaxPartSize: operation.MaxPartSize}
	signed, err := client.Call(ctx, u.config.Registry, protocol.GetDescriptor, request)
	if isTooLarge := operation.MaxPartSize > 0 && len(signed.Payload) == 0; err == nil && !isTooLarge {
		err = current.PutDescriptor(operation.Index, signed)
	}
	if err != nil {
		return markUnusable(err)
	}
	return u.ensureSegmentSpace(ctx, current)
}

// downloadPlan stores a plan with a signature of the current key, unless it has expired.
func (u *Updater) downloadPlan(ctx context.Context, epoch uint64, planID object.Digest) error {
	signed, err := client.Call(ctx, u.config.Registry, protocol.GetPlan, protocol.DescriptorRequest{Epoch: epoch, Plan: planID})
	if err == nil {
		_, err = u.config.Transfers.Add(signed)
	} else if classifyError(err) == site.RegistryRefused {
		return nil
	}
	return err
}

// startCredit divides a credit into the requests that suit the client's connections.
func (e *executor) startCredit(ctx context.Context, action site.Action, credit site.Credit) {
	maxCount := e.config.Registry.PrepareDownload(credit.RemainingBytes, credit.Segments.SegmentCount)
	leaseContext, withdrawn := e.getLeaseContext(ctx, credit.Epoch), make(chan struct{})
	e.withdrawals.Store(action.ID, withdrawn)

	e.runInBackground(ctx, action, func(*site.Result) error {
		defer e.withdrawals.Delete(action.ID)
		var group errgroup.Group
		for remaining := credit.Segments; remaining.SegmentCount > 0; {
			next := credit
			next.Segments, next.Segments.SegmentCount = remaining, min(maxCount, remaining.SegmentCount)
			remaining.FirstSegment += maxCount
			remaining.SegmentCount -= maxCount
			group.Go(func() error { return markUnusable(e.readSegments(leaseContext, next, withdrawn)) })
		}
		return group.Wait()
	})
}

// getLeaseContext returns a context that ends with the lease of epoch.
func (e *executor) getLeaseContext(ctx context.Context, epoch uint64) context.Context {
	if e.leaseContext == nil || e.leaseContext.Err() != nil || e.leaseEpoch != epoch {
		e.leaseContext, _ = e.coordinator.WatchLease(ctx, epoch) // The end of the lease releases it.
		e.leaseEpoch = epoch
	}
	return e.leaseContext
}

func (u *Updater) readSegments(ctx context.Context, credit site.Credit, withdrawn <-chan struct{}) error {
	current, segments := u.config.Transfers.FindTransfer(credit.Plan), credit.Segments
	if current == nil {
		return transfer.ErrRemoved
	}
	descriptor, found := current.Descriptor(segments.Part)
	if !found {
		return transfer.ErrRemoved
	}

	request := client.Credit{
		Epoch: credit.Epoch, Descriptor: descriptor, FirstSegment: segments.FirstSegment, SegmentCount: segments.SegmentCount, Priority: credit.Priority,
		UnrequestedBytes: credit.UnrequestedBytes, Withdrawn: withdrawn,
	}
	return u.config.Registry.ReadCredit(ctx, request, func(index int, data []byte) error {
		if credit.IsRepeated {
			u.repeatedBytes.Add(int64(len(data)))
			repeatedBytesCounter.Add(float64(len(data)))
		}
		if err := current.PutSegment(segments.Part, index, data); err != nil {
			return err
		}
		u.downloadedBytes.Add(int64(len(data)))
		return nil
	})
}

// publishRate lets the next connection, of this robot or its successor, start at the current rate.
func (u *Updater) publishRate(ctx context.Context) {
	for {
		// Sleep reports the end of ctx.
		_, _ = u.coordinator.WaitUntil(ctx, func(snapshot coordinator.Snapshot) bool { return snapshot.Decision.IsDownloading })
		previousBytes, wasUnmetered := u.downloadedBytes.Load(), u.config.Registry.GetTransport().IsUnmetered
		if notify.Sleep(ctx, rateInterval) != nil {
			return
		}

		// A lower rate takes effect gradually, because the outage that precedes a reconnection is one.
		rate := (u.downloadedBytes.Load() - previousBytes) / int64(rateInterval/time.Second)
		if !u.coordinator.Snapshot().Decision.IsDownloading || wasUnmetered != u.config.Registry.GetTransport().IsUnmetered {
			continue
		}
		u.coordinator.Publish(func(self *site.Member) {
			published := &self.DownloadRate
			if wasUnmetered {
				published = &self.UnmeteredDownloadRate
			}
			*published = max(rate, *published*9/10)
		})
	}
}
