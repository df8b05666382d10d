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
	schedulePollInterval = 10 * time.Second
)

// StartScheduler runs scheduled collections until the returned function, which waits for them, is called.
func (s *Service) StartScheduler() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var scheduler sync.WaitGroup
	scheduler.Go(func() {
		for notify.Sleep(ctx, schedulePollInterval) == nil {
			if err := s.collectIfDue(ctx, time.Now()); err != nil && ctx.Err() == nil {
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
func (s *Service) collectIfDue(ctx context.Context, now time.Time) error {
	record, err := s.schedules.Get(ctx, scheduleKey)
	if err == nil && !record.Exists() {
		_, err = s.updateSchedule(ctx, nil)
	}
	if err != nil || record.Value.Interval == 0 || now.Unix() < record.Value.NextUnixTime {
		return err
	}
	record.Value.NextUnixTime = now.Add(record.Value.Interval).Unix()
	if _, err := s.schedules.CompareAndPut(ctx, scheduleKey, record.Revision, record.Value); errors.Is(err, metadata.ErrConflict) {
		return nil
	} else if err != nil {
		return err
	}
	report, failure := s.CollectGarbage(ctx, protocol.CollectionRequest{MinGarbagePercent: protocol.DefaultMinGarbagePercent})
	_, err = s.schedules.Update(ctx, scheduleKey, func(schedule protocol.CollectionSchedule) protocol.CollectionSchedule {
		schedule.LastUnixTime, schedule.LastFreedBytes, schedule.LastError = time.Now().Unix(), report.FreedBytes, ""
		if failure != nil {
			schedule.LastError = failure.Error()
		}
		return schedule
	})
	return errors.Join(failure, err)
}

func (s *Service) updateSchedule(ctx context.Context, interval *time.Duration) (protocol.CollectionSchedule, error) {
	if interval != nil && *interval != 0 && *interval < schedulePollInterval {
		return protocol.CollectionSchedule{}, protocol.Errorf(protocol.CodeInvalid, "invalid interval %s: expected at least %s", *interval, schedulePollInterval)
	}
	return s.schedules.Update(ctx, scheduleKey, func(schedule protocol.CollectionSchedule) protocol.CollectionSchedule {
		switch {
		case interval != nil:
			schedule.Interval = *interval
		case schedule.NextUnixTime == 0:
			schedule.Interval = defaultInterval
		default:
			return schedule
		}
		schedule.NextUnixTime = time.Now().Add(schedule.Interval).Unix()
		return schedule
	})
}
