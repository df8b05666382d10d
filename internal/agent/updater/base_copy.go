package updater

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// basePollInterval is how often a waiting bundle looks for its next base. A notification for each file would wake all bundles.
const basePollInterval = 50 * time.Millisecond

// baseCopy obtains the bases of an update in the background, so that each bundle is decoded once its own have arrived.
// It is an object.Source of those bases.
type baseCopy struct {
	*workspace
	update *recipe.Update
	cancel context.CancelFunc
	// err is valid once finished is closed.
	finished chan struct{}
	err      error
}

// startBaseCopy starts to obtain the bases of update. The caller must call stop before it closes w.
func (w *workspace) startBaseCopy(ctx context.Context, update *recipe.Update) *baseCopy {
	ctx, cancel := context.WithCancel(ctx)
	c := &baseCopy{workspace: w, update: update, cancel: cancel, finished: make(chan struct{})}
	go func() {
		defer close(c.finished)
		c.err = w.obtainObjects(ctx, update.BaseObjects())
	}()
	return c
}

func (c *baseCopy) stop() {
	c.cancel()
	<-c.finished
}

// waitForEnd returns the error of the copy, unless that only reports lost bases. Apply then decodes the bundles that have theirs.
func (c *baseCopy) waitForEnd(ctx context.Context) error {
	select {
	case <-c.finished:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if errors.Is(c.err, errNotAtSite) {
		return nil
	}
	return c.err
}

// waitForBases returns once the bundles from firstIndex up to endIndex have their bases, or with the result of waitForEnd.
func (c *baseCopy) waitForBases(ctx context.Context, firstIndex, endIndex int) error {
	select {
	case <-c.finished:
		return c.waitForEnd(ctx)
	default:
	}
	for _, base := range c.update.ListBases(func(index int) bool { return index >= firstIndex && index < endIndex }) {
		for !hasObject(ctx, c, base.Digest) {
			select {
			case <-time.After(basePollInterval):
			case <-c.finished:
				return c.waitForEnd(ctx)
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

// OpenObject also reads the other workspaces while the copy runs, because it may be waiting for that of the leader's download.
func (c *baseCopy) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	select {
	case <-c.finished:
	default:
		if reader, err := c.objects.OpenObject(ctx, digest); err == nil {
			return reader, nil
		}
	}
	return c.workspace.OpenObject(ctx, digest)
}

// mayDecodeDuringCopy reports whether this robot lacks base images of plan, and has ample space. The exact estimate for a
// nearly full disk reads the bases.
func (i *installation) mayDecodeDuringCopy(plan protocol.Plan, update *recipe.Update) bool {
	if i.shortage != nil || slices.Contains(i.partialPlans, plan.ID) || i.coordinator.Snapshot().View[0].HasBaseImages(plan) {
		return false
	}
	space := computeObjectSpace(update.BaseObjects(), nil).Add(store.ComputeSpace(update.ListObjectSizes()))
	return i.store.CheckSpace(store.SpaceRequest{Required: space.Add(space)}) == nil
}
