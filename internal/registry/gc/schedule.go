package gc

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	scheduleKey     = "schedule"
	defaultInterval = 24 * time.Hour
	// schedulePollInterval is also the shortest interval between collections.
	schedulePollInterval = metadata.UptimeStep
)

// schedule is the stored form of protocol.CollectionSchedule. Keys 2 and 3 held wall-clock times in release 1.
type schedule struct {
	// Interval is nil for defaultInterval.
	Interval       *time.Duration `cbor:"1,keyasint,omitempty"`
	LastFreedBytes int64          `cbor:"4,keyasint,omitempty"`
	LastError      string         `cbor:"5,keyasint,omitempty"`
	// StartUptime is when the current interval began. LastUptime is when the last collection ended, or zero.
	StartUptime time.Duration `cbor:"6,keyasint,omitempty"`
	LastUptime  time.Duration `cbor:"7,keyasint,omitempty"`
}

func (s schedule) getInterval() time.Duration {
	if s.Interval == nil {
		return defaultInterval
	}
	return *s.Interval
}

// describe converts uptimes to this node's wall clock.
func (s schedule) describe(uptime time.Duration) protocol.CollectionSchedule {
	convertUptime := func(other time.Duration) int64 { return time.Now().Add(other - uptime).Unix() }
	described := protocol.CollectionSchedule{
		Interval: s.getInterval(), NextUnixTime: convertUptime(s.StartUptime + s.getInterval()), LastFreedBytes: s.LastFreedBytes, LastError: s.LastError,
	}
	if s.LastUptime != 0 {
		described.LastUnixTime = convertUptime(s.LastUptime)
	}
	return described
}

// StartScheduler runs scheduled collections until the returned function, which waits for them, is called.
func (s *Service) StartScheduler() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var scheduler sync.WaitGroup
	scheduler.Go(func() {
		for notify.Sleep(ctx, schedulePollInterval) == nil {
			if err := s.collectIfDue(ctx); err != nil && ctx.Err() == nil {
				s.logger.Warn("scheduled collection failed", "error", err)
			}
		}
	})
	return func() {
		cancel()
		scheduler.Wait()
	}
}

// collectIfDue runs a collection if one is due and this node is the one that advances the schedule.
func (s *Service) collectIfDue(ctx context.Context) error {
	record, recordErr := s.schedules.Get(ctx, scheduleKey)
	uptime, uptimeErr := s.metadata.GetUptime(ctx)
	interval := record.Value.getInterval()
	if err := errors.Join(recordErr, uptimeErr); err != nil || interval == 0 || uptime-record.Value.StartUptime < interval {
		return err
	}

	record.Value.StartUptime = uptime
	if _, err := s.schedules.CompareAndPut(ctx, scheduleKey, record.Revision, record.Value); errors.Is(err, metadata.ErrConflict) {
		return nil
	} else if err != nil {
		return err
	}

	startTime := time.Now()
	report, failure := s.CollectGarbage(ctx, protocol.CollectionRequest{MinGarbagePercent: protocol.DefaultMinGarbagePercent})
	_, err := s.schedules.Update(ctx, scheduleKey, func(current schedule) schedule {
		current.LastUptime, current.LastFreedBytes, current.LastError = uptime+time.Since(startTime), report.FreedBytes, ""
		if failure != nil {
			current.LastError = failure.Error()
		}
		return current
	})
	return errors.Join(failure, err)
}

func (s *Service) updateSchedule(ctx context.Context, interval *time.Duration) (protocol.CollectionSchedule, error) {
	if interval != nil && *interval != 0 && *interval < schedulePollInterval {
		return protocol.CollectionSchedule{}, protocol.Errorf(protocol.CodeInvalid, "invalid interval %s: expected at least %s", *interval, schedulePollInterval)
	}
	uptime, err := s.metadata.GetUptime(ctx)
	if err != nil {
		return protocol.CollectionSchedule{}, err
	}

	updated, err := s.schedules.Update(ctx, scheduleKey, func(current schedule) schedule {
		if interval != nil {
			current.Interval, current.StartUptime = interval, uptime
		}
		return current
	})
	return updated.describe(uptime), err
}
