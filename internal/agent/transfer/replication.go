package transfer

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/wisp-registry/wisp/internal/agent/site"
)

// MeasureReplication returns the input of the download window, except InFlightBytes. A peer that fails to supply
// its segments is omitted for holderTimeout. After that, or once it has sent invalid data, it holds nothing.
func (t *Transfer) MeasureReplication(holderTimeout time.Duration) site.Replication {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	progress, self := t.measureProgressLocked(), ""
	if t.store.mesh != nil {
		self = t.store.mesh.Name()
	}
	robots := map[string]site.Replica{self: {LagBytes: progress.UnsyncedBytes}}
	for _, member := range t.store.members {
		if health := t.sources[member.name]; !time.Now().Before(health.ignoredUntil) || time.Since(health.firstFailureTime) >= holderTimeout {
			robots[member.name] = site.Replica{LagBytes: progress.LocalBytes}
		}
	}
	replicas := t.listReplicasLocked()
	for _, other := range replicas {
		robots[other.name] = site.Replica{LagBytes: t.countUnreplicatedLocked(other), HasWriteFailure: other.HasWriteFailure}
	}
	return site.Replication{
		LocalBytes: progress.LocalBytes, UnreplicatedBytes: progress.UnreplicatedBytes, Robots: robots,
		IsCopied: func(peer string) bool {
			return !slices.ContainsFunc(replicas, func(other replica) bool {
				return other.name == peer && !t.hadSegments(other.Synced, progress.LocalBytes)
			})
		},
	}
}

// hadSegments reports whether this robot held every segment of other when it held localBytes. If a segment has
// arrived since then, the result is false, and Store.Changed has reported a change.
func (t *Transfer) hadSegments(other inventory, localBytes int64) bool {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	for index := range t.plan.PartCount {
		described := t.parts[index]
		if described == nil {
			if containsIndex(other.Complete, index) || len(other.Partial[index]) > 1 {
				return false
			}
			continue
		}
		localBytes -= described.countBytes(described.present)
		missing := bitset.New(uint(described.layout.SegmentCount())).SetAll().Difference(described.present)
		missingCount := missing.Count()
		if other.subtractFrom(missing, index); missing.Count() < missingCount {
			return false
		}
	}
	return localBytes == 0
}
