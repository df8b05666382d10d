package updater

import (
	"context"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/object"
)

// minAwaitedSize is the least size of common objects for which a copy waits for another one.
const minAwaitedSize = 4 << 20

// copyTable holds the large copies from peers that run on this robot. A leader needs the bases of a plan in two workspaces at
// once: to open the plan and to install the image. The zero value is ready.
type copyTable struct {
	mutex   sync.Mutex
	running []*runningCopy
	// successors are the unfinished copies that have had to wait.
	successors []*runningCopy
}

type runningCopy struct {
	// owner receives the objects. awaitedOwners are those of the copies for which this one has waited.
	owner         *workspace
	awaitedOwners []*workspace
	isRequested   map[object.Digest]bool
	size          int64
	finished      chan struct{}
}

// beginCopy registers a copy of objects into owner. It first waits for a running copy that consists mostly of them, so that the caller
// finds those staged.
func (t *copyTable) beginCopy(ctx context.Context, owner *workspace, objects []object.Info) (finish func(), hasWaited bool, err error) {
	started := &runningCopy{owner: owner, finished: make(chan struct{})}
	for _, info := range objects {
		started.size += info.Size
	}
	if started.size < minAwaitedSize {
		return func() {}, false, nil
	}
	started.isRequested = newDigestSet(object.ListDigests(objects))

	finish = func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		isStarted := func(other *runningCopy) bool { return other == started }
		t.running, t.successors = slices.DeleteFunc(t.running, isStarted), slices.DeleteFunc(t.successors, isStarted)
		close(started.finished)
	}
	for awaited := t.addUnlessShared(started, objects); awaited != nil; awaited = t.addUnlessShared(started, objects) {
		select {
		case <-awaited.finished:
			hasWaited = true
		case <-ctx.Done():
			finish()
			return nil, false, context.Cause(ctx)
		}
	}
	return finish, hasWaited, nil
}

// listSuccessors returns the unfinished copies that have waited for one of owner.
func (t *copyTable) listSuccessors(owner *workspace) []*runningCopy {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(t.successors), func(other *runningCopy) bool { return !slices.Contains(other.awaitedOwners, owner) })
}

// waitForSuccessors returns when those copies no longer need the staged objects of owner.
func (t *copyTable) waitForSuccessors(owner *workspace) {
	for _, successor := range t.listSuccessors(owner) {
		<-successor.finished
	}
}

// addUnlessShared returns the copy for which started must wait, or adds started and returns nil.
func (t *copyTable) addUnlessShared(started *runningCopy, objects []object.Info) *runningCopy {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, other := range t.running {
		var commonSize int64
		for _, info := range objects {
			if other.isRequested[info.Digest] {
				commonSize += info.Size
			}
		}
		if commonSize >= max(minAwaitedSize, other.size/2) {
			t.successors, started.awaitedOwners = append(t.successors, started), append(started.awaitedOwners, other.owner)
			return other
		}
	}
	t.running = append(t.running, started)
	return nil
}
