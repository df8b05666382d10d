package fleet

import (
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// maxClockDifference is how far an activation window can shift while only two nodes run.
const maxClockDifference = time.Minute

// listClocks returns the sorted times of this node and of the others that have answered, and whether a first answer is due.
func (t *activityTable) listClocks() (times []time.Time, isAwaited bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()

	times = append(make([]time.Time, 0, metadata.MaxNodeCount), time.Now().Round(0))
	for _, node := range t.nodes {
		if node.endpoint != "" && !node.pollTime.IsZero() {
			times = append(times, node.nodeTime.Add(time.Since(node.pollTime)))
		} else if node.endpoint != "" {
			isAwaited = time.Since(t.startTime) < nodeTimeout
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times, isAwaited
}

// Now returns the median of the nodes' clocks, or the earlier of two, so that one wrong clock makes nothing expire.
func (s *Service) Now() time.Time {
	times, _ := s.activity.listClocks()
	return times[(len(times)-1)/2]
}

// CheckClocks fails if Now may be the time of one wrong clock, although the cluster has others.
func (s *Service) CheckClocks() error {
	switch times, isAwaited := s.activity.listClocks(); {
	case len(times) == 1 && isAwaited:
		return protocol.Errorf(protocol.CodeConflict, "the node has not yet compared its clock with another")
	case len(times) == 2 && times[1].Sub(times[0]) > maxClockDifference:
		return protocol.Errorf(protocol.CodeConflict, "the clocks of the two running nodes differ by %s: correct the wrong one", times[1].Sub(times[0]).Round(time.Second))
	default:
		return nil
	}
}
