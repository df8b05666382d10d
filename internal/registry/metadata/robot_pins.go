package metadata

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// namesRobots reports whether rollout selects or pins a single robot.
func namesRobots(rollout protocol.Rollout) bool {
	return len(rollout.Robots) > 0 || slices.ContainsFunc(slices.Collect(maps.Keys(rollout.Pins)), protocol.IsRobotID)
}

// computePinExpiry returns the rollout.Pin.ExpiryUptime of a pin that lasts for at least duration, or zero if that is zero.
func (s *TagStore) computePinExpiry(ctx context.Context, duration time.Duration) (time.Duration, error) {
	if duration == 0 {
		return 0, nil
	}
	uptime, err := s.store.Clock.GetUptime(ctx)
	return uptime + UptimeStep + duration, err // The stored uptime is up to one step old.
}

func (s *TagStore) observePinExpiry(record kv.Record[tagState]) {
	if record.Value.PinExpiry == 0 {
		s.pinExpiries.Delete(record.Key)
	} else {
		s.pinExpiries.Store(record.Key, record.Value.PinExpiry)
	}
}

// ListTagsWithExpiredPins returns, by this node's possibly stale records, the tags that have a pin whose expiry is at most
// uptime. It reads nothing while no pin has an expiry.
func (s *TagStore) ListTagsWithExpiredPins(ctx context.Context) (tags []protocol.Reference, uptime time.Duration, err error) {
	readUptime := sync.OnceValues(func() (time.Duration, error) { return s.store.Clock.GetUptime(ctx) })
	for name, expiry := range s.pinExpiries.Range {
		if uptime, err = readUptime(); err != nil {
			return nil, 0, err
		}
		if tag, err := protocol.ParseReference(name.(string)); err == nil && expiry.(time.Duration) <= uptime {
			tags = append(tags, tag)
		}
	}
	return tags, uptime, nil
}
