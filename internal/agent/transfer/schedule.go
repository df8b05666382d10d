package transfer

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
)

const (
	maxRequestItems = 16
	// A robot runs up to maxRequests for each plan, or one while the LAN is congested.
	maxRequests, maxRequestsPerSource = 4, 2
	// maxScannedItems bounds the work of one step: the number of obtainable items that it considers.
	maxScannedItems = 256

	// The following durations are for an idle LAN. They grow with the measured round trip.
	//
	// stallDelay is the time without a byte after which a request moves to another holder.
	stallDelay = time.Second
	// A robot waits for its parent to supply an item. It turns to another peer after peerDelay, and to the
	// origin after originDelay plus rankDelay for each rank, so that few robots ask the origin at once.
	peerDelay   = 500 * time.Millisecond
	originDelay = 500 * time.Millisecond
	rankDelay   = 150 * time.Millisecond
	// historyPeriod limits those delays.
	historyPeriod = 10 * time.Second
)

// scheduler decides which items of a transfer to request from which peer. It performs no I/O. It requests each item
// from one peer at a time: on a shared medium, a second request would slow down the first.
type scheduler struct {
	tree     treePosition
	requests map[*request]bool
	// history has the recent announcements, oldest first, which show how long an item has been obtainable.
	history []snapshot
}

// request is a running request for items.
type request struct {
	source string
	items  []item
	cancel context.CancelCauseFunc
	// receivedBytes was countedBytes at progressTime.
	receivedBytes atomic.Int64
	countedBytes  int64
	progressTime  time.Time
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
	round := t.newRoundLocked(now, replicas)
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
	for len(s.history) > 1 && now.Sub(s.history[1].time) >= historyPeriod {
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

// iterateObtainableLocked yields, in decoding order, each item that this robot lacks and a replica holds, with its
// holders. A part's segments follow its descriptor, which gives their number.
func (t *Transfer) iterateObtainableLocked(replicas []replica) iter.Seq2[item, []replica] {
	return func(yield func(item, []replica) bool) {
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

func listHolders(replicas []replica, key item) (holders []replica) {
	for _, other := range replicas {
		if other.containsItem(key) {
			holders = append(holders, other)
		}
	}
	return holders
}

// round is the state of one call of scheduleLocked.
type round struct {
	*scheduler
	now           time.Time
	capacity      int            // the number of requests that may start
	requestCounts map[string]int // by source
	isRequested   map[item]bool
	started       []*request
	// lan is the member with the median round trip, which stands for the state of the LAN.
	lan peer.Member
}

// newRoundLocked summarizes the running requests, and cancels the stalled ones that another holder can take over.
func (t *Transfer) newRoundLocked(now time.Time, replicas []replica) *round {
	r := &round{scheduler: &t.scheduler, now: now, capacity: maxRequests, requestCounts: map[string]int{}, isRequested: map[item]bool{}, lan: t.store.findTypicalMemberLocked()}
	if r.lan.IsCongested() {
		r.capacity = 1
	}

	for running := range t.requests {
		r.capacity--
		r.requestCounts[running.source]++
		for _, key := range running.items {
			r.isRequested[key] = true
		}

		if receivedBytes := running.receivedBytes.Load(); receivedBytes != running.countedBytes {
			running.countedBytes, running.progressTime = receivedBytes, now
		}
		if now.Sub(running.progressTime) >= r.lan.ExtendTimeout(stallDelay) && t.hasOtherSourceLocked(running, replicas, now) {
			running.cancel(peer.ErrSlowMember)
		}
	}
	return r
}

func (t *Transfer) hasOtherSourceLocked(running *request, replicas []replica, now time.Time) bool {
	index := slices.IndexFunc(running.items, func(key item) bool { return !t.hasItemLocked(key) })
	return index < 0 || slices.ContainsFunc(listHolders(replicas, running.items[index]), func(holder replica) bool {
		return holder.Name != running.source && !now.Before(holder.DemotedUntil)
	})
}

// assignItem adds key to a request that starts in this round, if a suitable holder is available.
func (r *round) assignItem(key item, holders []replica) {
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
		r.started = append(r.started, &request{source: sources[index], items: []item{key}, progressTime: r.now})
	}
}

// selectSources returns the holders from which key may be requested now, the most suitable first. The origin
// and demoted peers are used only if no other peer holds key.
func (r *round) selectSources(key item, holders []replica) []string {
	var parent, peers, origin, demoted []string
	for _, holder := range holders {
		switch name := holder.Name; {
		case r.now.Before(holder.RetryTime):
		case r.now.Before(holder.DemotedUntil):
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
		delay = originDelay + time.Duration(r.tree.rank)*rankDelay
	}
	return r.wasObtainable(key, r.now.Add(-min(r.lan.ExtendTimeout(delay), historyPeriod)))
}
