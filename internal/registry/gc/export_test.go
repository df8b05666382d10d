package gc

import (
	"context"
	"time"
)

// CollectIfDue lets tests skip the poll interval.
var CollectIfDue = (*Service).collectIfDue

// ShortenHeartbeats returns a function that reports whether the running attempt has recorded the current uptime.
func ShortenHeartbeats(s *Service) (isHeartbeatCurrent func(context.Context) bool) {
	s.heartbeatInterval = time.Millisecond
	return func(ctx context.Context) bool {
		record, recordErr := s.schedules.Get(ctx, scheduleKey)
		uptime, uptimeErr := s.metadata.Clock.GetUptime(ctx)
		return recordErr == nil && uptimeErr == nil && record.Value.Attempt.HeartbeatUptime == uptime
	}
}
