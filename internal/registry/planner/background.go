package planner

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var errRoundEnded = errors.New("a site has requested the last deferred bundle")

// startDeferredBundles encodes the deferred bundles of stored in the background until round ends, unless this node is
// doing so. The result is ready once that has ended.
func (s *Service) startDeferredBundles(stored *storedPlan, round int) <-chan singleflight.Result {
	checkRound := func(ctx context.Context) error {
		if s.isChosen(ctx, stored, round, slices.Max(stored.listDeferredIndexes())) {
			return errRoundEnded
		}
		return nil
	}
	return s.deferredRuns.DoChan(fmt.Sprint(stored.Plan.ID, round), func() (any, error) {
		return s.tasks.runTask(func(ctx context.Context) (any, error) {
			s.encodeDeferredBundles(ctx, stored, round, checkRound)
			return nil, ctx.Err()
		})
	})
}

// orderDeferredBundles yields zero-based indexes from both ends in turn. The front lets the background overtake a site,
// and the back is of use to one that it cannot overtake. Bundles that a site has reached, or soon will, come last.
func orderDeferredBundles(bundles []bundle.Spec, isChosen func(index int) bool) iter.Seq[int] {
	// A site advances by about siteMargin bundles while one is modelled.
	const siteMargin = 2
	return func(yield func(int) bool) {
		var passed []int
		for front, back, isFront := 0, len(bundles)-1, true; front <= back; {
			index := front
			if isFront {
				front++
			} else {
				index, back = back, back-1
			}

			switch {
			case !bundles[index].IsDeferred():
			case isChosen(index) || isChosen(max(index-siteMargin, 0)):
				passed = append(passed, index)
			case !yield(index):
				return
			default:
				isFront = !isFront
			}
		}
		slices.Values(passed)(yield)
	}
}

// encodeDeferredBundles calls admit before each attempt at a bundle, and stops if that fails.
func (s *Service) encodeDeferredBundles(ctx context.Context, stored *storedPlan, round int, admit func(context.Context) error) {
	// A short queue lets the order follow the site.
	const concurrency = 8
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := range orderDeferredBundles(stored.Bundles, func(index int) bool { return s.isChosen(ctx, stored, round, index) }) {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error { return s.encodeDeferredBundle(ctx, stored.newBundleJob(index+1), admit) })
	}

	err := group.Wait()
	if err != nil && s.tasks.lifetime.Err() == nil && !errors.Is(err, errRoundEnded) && !protocol.HasCode(err, protocol.CodeNotFound) {
		s.config.Logger.Warn("encode deferred bundles", "plan", stored.Plan.ID, "error", err)
	}
}

// encodeDeferredBundle repeats bundleJob while updates preempt it.
func (s *Service) encodeDeferredBundle(ctx context.Context, bundleJob job, admit func(context.Context) error) error {
	bundleJob.IsPrecomputed, bundleJob.IsDeferred = true, true
	return s.computeInBackground(ctx, bundleJob, s.deferredSlots, admit)
}

// computeInBackground holds one of slots during each attempt at job, and repeats it after protocol.CodeOverloaded.
func (s *Service) computeInBackground(ctx context.Context, job job, slots *semaphore.Weighted, admit func(context.Context) error) error {
	for {
		if err := admit(ctx); err != nil {
			return err
		}
		// The slots keep the jobs of all plans well below the length of a queue.
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		_, err := s.findOrAssign(ctx, job)
		slots.Release(1)

		if !protocol.HasCode(err, protocol.CodeOverloaded) || notify.Sleep(ctx, overloadRetryDelay) != nil {
			return err
		}
	}
}
