package transfer

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	maxRequestItems = 16
	// maxActiveRequests excludes stalled requests; maxRequests includes them.
	maxActiveRequests    = 4
	maxRequests          = 8
	maxRequestsPerSource = 2
	// maxScannedItems bounds the work of one step: the number of obtainable items that it considers.
	maxScannedItems = 256
	// minStallDelay is the least time without an arrival after which a request's items are requested elsewhere.
	minStallDelay = time.Second

	// A robot waits for its parent to supply an item. It turns to another peer after peerDelay, and to the
	// origin after originDelay plus rankDelay for each rank, so that few robots ask the origin at once.
	peerDelay      = 500 * time.Millisecond
	originDelay    = 500 * time.Millisecond
	rankDelay      = 150 * time.Millisecond
	maxOriginDelay = 5 * time.Second
)

// scheduler decides which items of a transfer to request from which peer. It performs no I/O.
type scheduler struct {
	tree     treePosition
	requests map[*request]bool
	sources  map[string]sourceHealth // by robot name
	// history has the recent announcements, oldest first, which show how long an item has been obtainable.
	history []snapshot
	// arrivalInterval is the moving average of the time between two items of one request.
	arrivalInterval time.Duration
}

// request is a running request for items.
type request struct {
	source       string
	items        []item
	lastProgress time.Time
	cancel       context.CancelFunc
}

// sourceHealth records the failures of a peer. The zero value is a healthy peer.
type sourceHealth struct {
	failureCount    int
	sentInvalidData bool      // the reason for ignoredUntil
	retryTime       time.Time // no request is sent before then
	demotedUntil    time.Time // other holders are preferred
	ignoredUntil    time.Time // the peer counts as holding nothing
}

type snapshot struct {
	time     time.Time
	replicas []replica
}

// scheduleLocked registers and returns the requests to start now.
func (t *Transfer) scheduleLocked(now time.Time, replicas []replica) []*request {
	t.recordHistory(now, replicas)
	if t.store.readFailure != "" || !t.writeFailure.IsZero() && now.Sub(t.writeFailure) < writeRetryDelay {
		return nil
	}
	round := t.newRoundLocked(now)
	if round.capacity <= 0 {
		return nil
	}
	replicas = slices.Clone(replicas)
	rand.Shuffle(len(replicas), func(a, b int) { replicas[a], replicas[b] = replicas[b], replicas[a] })
	scannedCount := 0
	for key, holders := range t.iterateObtainableLocked(replicas) {
		round.assignItem(key, holders)
		if scannedCount++; scannedCount == maxScannedItems {
			break
		}
	}
	for _, started := range round.started {
		t.requests[started] = true
	}
	return round.started
}

func (s *scheduler) recordHistory(now time.Time, replicas []replica) {
	if len(s.history) == 0 || now.Sub(s.history[len(s.history)-1].time) >= tickInterval/2 {
		s.history = append(s.history, snapshot{now, replicas})
	}
	for len(s.history) > 1 && now.Sub(s.history[1].time) >= maxOriginDelay {
		s.history = s.history[1:]
	}
}

// wasObtainable reports whether some peer had announced key at the given time.
func (s *scheduler) wasObtainable(key item, then time.Time) bool {
	for _, past := range slices.Backward(s.history) {
		if !past.time.After(then) {
			return slices.ContainsFunc(past.replicas, func(other replica) bool { return other.containsItem(key) })
		}
	}
	return false
}

// iterateObtainableLocked yields, in decoding order, each item that this robot lacks and a replica holds, with
// the names of its holders. A part's segments are obtainable once its descriptor is stored.
func (t *Transfer) iterateObtainableLocked(replicas []replica) iter.Seq2[item, []string] {
	return func(yield func(item, []string) bool) {
		for partIndex := range t.plan.PartCount {
			endIndex := 0
			if described := t.parts[partIndex]; described != nil && !described.isComplete(described.present) {
				endIndex = described.layout.SegmentCount()
			}
			for key := (item{Part: partIndex, Segment: descriptorSegment}); key.Segment < endIndex; key.Segment++ {
				if t.hasItemLocked(key) {
					continue
				}
				if holders := listHolders(replicas, key); len(holders) > 0 && !yield(key, holders) {
					return
				}
			}
		}
	}
}

func listHolders(replicas []replica, key item) (names []string) {
	for _, other := range replicas {
		if other.containsItem(key) {
			names = append(names, other.name)
		}
	}
	return names
}

// round is the state of one call of scheduleLocked.
type round struct {
	*scheduler
	now           time.Time
	capacity      int            // the number of requests that may start
	requestCounts map[string]int // by source
	isStalled     map[string]bool
	isRequested   map[item]bool
	started       []*request
}

// newRoundLocked summarizes the running requests, and cancels the stalled ones that have become redundant.
func (t *Transfer) newRoundLocked(now time.Time) *round {
	r := &round{
		scheduler: &t.scheduler, now: now, capacity: maxActiveRequests,
		requestCounts: map[string]int{}, isStalled: map[string]bool{}, isRequested: map[item]bool{},
	}
	// On a congested LAN every request is slow, and duplicates would make that worse.
	stallDelay := max(minStallDelay, 4*t.arrivalInterval)
	for running := range t.requests {
		r.requestCounts[running.source]++
		if now.Sub(running.lastProgress) < stallDelay {
			r.capacity--
			for _, key := range running.items {
				r.isRequested[key] = true
			}
			continue
		}
		r.isStalled[running.source] = true
		if !slices.ContainsFunc(running.items, func(key item) bool { return !t.hasItemLocked(key) }) {
			running.cancel()
		}
	}
	r.capacity = min(r.capacity, maxRequests-len(t.requests))
	return r
}

// assignItem adds key to a request that starts in this round, if a suitable holder is available.
func (r *round) assignItem(key item, holders []string) {
	if r.isRequested[key] {
		return
	}
	sources := r.selectSources(key, holders)
	for _, started := range r.started {
		if len(started.items) < maxRequestItems && slices.Contains(sources, started.source) {
			started.items = append(started.items, key)
			return
		}
	}
	index := slices.IndexFunc(sources, func(name string) bool { return r.requestCounts[name] < maxRequestsPerSource })
	if index >= 0 && len(r.started) < r.capacity {
		r.requestCounts[sources[index]]++
		r.started = append(r.started, &request{source: sources[index], items: []item{key}, lastProgress: r.now})
	}
}

// selectSources returns the holders from which key may be requested now, the most suitable first. The origin
// and demoted peers are used only if no other peer holds key.
func (r *round) selectSources(key item, holders []string) []string {
	var parent, peers, origin, demoted []string
	for _, name := range holders {
		switch health := r.sources[name]; {
		case r.isStalled[name] || r.now.Before(health.retryTime):
		case r.now.Before(health.demotedUntil):
			demoted = append(demoted, name)
		case name == r.tree.parent:
			parent = append(parent, name)
		case name == r.tree.origin:
			origin = append(origin, name)
		default:
			peers = append(peers, name)
		}
	}
	sources := slices.Concat(parent, peers)
	if len(sources) == 0 {
		sources = slices.Concat(origin, demoted)
	}
	return slices.DeleteFunc(sources, func(name string) bool { return !r.isDue(key, name) })
}

// isDue reports whether this robot has waited long enough for its parent to request key from source.
func (r *round) isDue(key item, source string) bool {
	delay := peerDelay
	switch {
	case r.tree.parent == "" || source == r.tree.parent:
		return true
	case source == r.tree.origin:
		delay = min(originDelay+time.Duration(r.tree.rank)*rankDelay, maxOriginDelay)
	}
	return r.wasObtainable(key, r.now.Add(-delay))
}
