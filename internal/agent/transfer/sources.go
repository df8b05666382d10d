package transfer

import (
	"context"
	"iter"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
)

// A robot waits for its parent to supply an item. It turns to another peer after peerDelay, and to the origin after
// another rankDelay for each rank, so that few robots ask the origin at once.
const peerDelay, rankDelay = 500 * time.Millisecond, 150 * time.Millisecond

// fetchItems copies the items that peers announce, until t is complete or ctx ends.
func (t *Transfer) fetchItems(ctx context.Context) {
	s := t.store
	var replicas []replica
	peer.Fetch(ctx, s.mesh, peer.Demand[item]{
		Mutex: &s.mutex, Changed: &s.announced, Receive: t.receiveItems,
		ListSources: func(key item) []peer.Source { return t.tree.listSources(replicas, key) },
		ListMissing: func() iter.Seq2[item, int64] {
			if t.isCompleteLocked() {
				return nil
			}
			s.refreshMembersLocked()
			t.updateTreeLocked()
			replicas = t.listReplicasLocked()
			return t.iterateMissingLocked
		},
	})
}

// iterateMissingLocked yields, in decoding order, the items that this robot lacks and can store, with their sizes. A
// part's segments follow its descriptor, which gives their number.
func (t *Transfer) iterateMissingLocked(yield func(item, int64) bool) {
	if t.store.readFailure != "" || time.Since(t.writeFailure) < writeRetryDelay {
		return
	}

	for partIndex := range t.plan.PartCount {
		described := t.parts[partIndex]
		if described == nil && !yield(item{Part: partIndex, Segment: descriptorSegment}, 0) {
			return
		}
		if described == nil || described.isComplete(described.present) {
			continue
		}
		for key := (item{Part: partIndex}); key.Segment < described.layout.SegmentCount(); key.Segment++ {
			if _, size := described.layout.SegmentRange(key.Segment); !t.hasItemLocked(key) && !yield(key, size) {
				return
			}
		}
	}
}

// listSources returns the replicas that hold key. The origin supplies only its children, unless no other peer can.
func (p treePosition) listSources(replicas []replica, key item) (sources []peer.Source) {
	for _, other := range replicas {
		source := peer.Source{Member: other.Member}
		switch {
		case !other.containsItem(key):
			continue
		case p.parent == "" || other.Name == p.parent:
		case other.Name == p.origin:
			source.Delay, source.IsFallback = peerDelay+time.Duration(p.rank)*rankDelay, true
		default:
			source.Delay = peerDelay
		}
		sources = append(sources, source)
	}
	return sources
}

// SetSpaceCheck suspends the replication of each transfer while checkSpace fails for it. Call it before Run.
func (s *Store) SetSpaceCheck(checkSpace func(*Transfer) error) { s.checkSpace = checkSpace }

// hasSpace treats a lack of space as a failed write, so that the leader does not wait for this robot.
func (t *Transfer) hasSpace() bool {
	err := t.store.checkSpace(t)
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	return err == nil || t.recordWriteLocked(err) == nil
}
