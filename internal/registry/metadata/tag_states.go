package metadata

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// maxCachedTagCount limits the tags whose rollout.State a node keeps. Any other is read again from its log.
const maxCachedTagCount = 4096

// tagPosition identifies a rollout.State. Each entry of the tag's log is a list of rollout.Change values.
type tagPosition struct {
	Changes logPosition `cbor:"1,keyasint"`
	// Sites includes every site that those changes mention.
	Sites logPosition `cbor:"2,keyasint,omitzero"`
}

// loadedState is the state of a tag at position. It is immutable.
type loadedState struct {
	position tagPosition
	state    *rollout.State
	// getLists returns a rollout that has only the sites, pins and failures of state.
	getLists func() protocol.Rollout
}

func newLoadedState(position tagPosition, state *rollout.State) *loadedState {
	return &loadedState{position, state, sync.OnceValue(func() protocol.Rollout { return state.ExpandRollout(protocol.Rollout{}) })}
}

var emptyLoadedState = newLoadedState(tagPosition{}, rollout.NewState(&rollout.Directory{}))

// expandEvent returns event with the sites, pins and failures of l.
func (l *loadedState) expandEvent(event protocol.TagEvent) protocol.TagEvent {
	lists, expanded := l.getLists(), &event.Rollout
	expanded.Sites, expanded.ReachedSites, expanded.Pins, expanded.FailedKeys = lists.Sites, lists.ReachedSites, lists.Pins, lists.FailedKeys
	expanded.Robots, expanded.ReachedRobots = lists.Robots, lists.ReachedRobots
	return event
}

// tagCache has the states of one tag that were loaded last. It has several, because the mirror's record can lag behind a read.
type tagCache struct {
	states [3]atomic.Pointer[loadedState]
	// loading lets the callers that miss a state share one read. It also guards the fields below.
	loading   *semaphore.Weighted
	nextIndex int
	replay    historyReplay
}

func (c *tagCache) findState(position tagPosition) *loadedState {
	for index := range c.states {
		if cached := c.states[index].Load(); cached.position == position {
			return cached
		}
	}
	return nil
}

// selectBase returns the state from which the fewest entries lead to position.
func (c *tagCache) selectBase(position tagPosition) *loadedState {
	base := emptyLoadedState
	for index := range c.states {
		cached := c.states[index].Load()
		if length := cached.position.Changes.Length; length > base.position.Changes.Length && length <= position.Changes.Length {
			base = cached
		}
	}
	return base
}

// stateLoader reads the rollout.State of tags from their logs.
type stateLoader struct {
	logs  logTable
	sites *siteDirectoryStore
	// siteDataCaches keeps the many small states of site data from evicting the large ones of rollouts from caches.
	caches, siteDataCaches *lru.Cache[string, *tagCache]
}

func (l stateLoader) getCache(name string) *tagCache {
	caches := l.caches
	if protocol.IsSiteData(name) {
		caches = l.siteDataCaches
	}
	if cache, found := caches.Get(name); found {
		return cache
	}
	cache := &tagCache{loading: semaphore.NewWeighted(1)}
	for index := range cache.states {
		cache.states[index].Store(emptyLoadedState)
	}
	if concurrent, found, _ := caches.PeekOrAdd(name, cache); found {
		return concurrent
	}
	return cache
}

// loadState returns the state of the tag with the given name at position.
func (l stateLoader) loadState(ctx context.Context, name string, position tagPosition) (*loadedState, error) {
	cache := l.getCache(name)
	if cached := cache.findState(position); cached != nil {
		return cached, nil
	}
	if err := cache.loading.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer cache.loading.Release(1)
	if cached := cache.findState(position); cached != nil {
		return cached, nil
	}

	loaded, err := l.advanceState(ctx, name, cache.selectBase(position), position)
	if err == nil {
		cache.states[cache.nextIndex].Store(loaded)
		cache.nextIndex = (cache.nextIndex + 1) % len(cache.states)
	}
	return loaded, err
}

// advanceState reads only the changes after base, if position descends from that.
func (l stateLoader) advanceState(ctx context.Context, name string, base *loadedState, position tagPosition) (*loadedState, error) {
	if base.position == position {
		return base, nil
	}
	entries, _, err := readEntries[[]rollout.Change](ctx, l.logs, name, base.position.Changes, position.Changes)
	if errors.Is(err, errLogDiverged) && base != emptyLoadedState {
		return l.advanceState(ctx, name, emptyLoadedState, position)
	} else if err != nil {
		return nil, err
	}
	directory, err := l.sites.loadDirectory(ctx, position.Sites)
	if err != nil {
		return nil, err
	}

	state := base.state.Clone(directory.Directory)
	for _, change := range slices.Concat(entries...) {
		state.ApplyChange(change)
	}
	return newLoadedState(position, state), nil
}
