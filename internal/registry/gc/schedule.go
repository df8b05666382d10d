package gc

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	scheduleKey     = "schedule"
	defaultInterval = 24 * time.Hour
	// shortageInterval applies on a node whose updates stall for lack of space. A collection there also evicts cached plans.
	shortageInterval = 5 * time.Minute
	// schedulePollInterval is also the shortest interval between collections.
	schedulePollInterval = metadata.UptimeStep
	// failureDelay is how long a node whose last scheduled collection failed leaves the next to the other nodes.
	failureDelay = 3 * schedulePollInterval
	// heartbeatTimeout is the uptime without a heartbeat after which another node repeats a scheduled collection.
	heartbeatTimeout = 6 * schedulePollInterval
	// maxAttemptCount applies to each interval. It keeps a collection that crashes its node from stopping one node after another forever.
	maxAttemptCount = 3
)

// schedule is the stored form of protocol.CollectionSchedule, whose wall-clock times are only displayed.
type schedule struct {
	protocol.CollectionSchedule
	// StartUptime is when the current interval began.
	StartUptime time.Duration `cbor:"6,keyasint,omitempty"`
	// Attempt is zero once the latest scheduled collection has ended with a result.
	Attempt collectionAttempt `cbor:"7,keyasint,omitzero"`
	// CounterFloor is that of the cluster when it last restarted the interval.
	CounterFloor uint64 `cbor:"8,keyasint,omitempty"`
}

// collectionAttempt describes a scheduled collection that runs, or whose node has stopped.
type collectionAttempt struct {
	// ID is the revision of the schedule that the attempt has replaced.
	ID int64 `cbor:"1,keyasint"`
	// Number counts the attempts of one interval, from 1.
	Number          int           `cbor:"2,keyasint"`
	HeartbeatUptime time.Duration `cbor:"3,keyasint"`
}

func (a collectionAttempt) needsRepetition(uptime time.Duration) bool {
	return a.Number > 0 && a.Number < maxAttemptCount && uptime-a.HeartbeatUptime >= heartbeatTimeout
}

func (a collectionAttempt) isSameAttempt(other collectionAttempt) bool {
	return a.ID == other.ID && a.Number == other.Number
}

// getInterval returns defaultInterval until one is set.
func (s schedule) getInterval() time.Duration {
	if s.NextUnixTime == 0 {
		return defaultInterval
	}
	return s.Interval
}

// convertToWallClock converts the uptime of the next collection to this node's wall clock.
func (s schedule) convertToWallClock(uptime time.Duration) protocol.CollectionSchedule {
	if s.Interval = s.getInterval(); s.Interval != 0 {
		s.NextUnixTime = time.Now().Add(s.StartUptime + s.Interval - uptime).Unix()
	}
	return s.CollectionSchedule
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

// collectIfDue runs a collection if one is due, or was interrupted, and this node is the one that advances the schedule.
func (s *Service) collectIfDue(ctx context.Context) error {
	if isReady := s.packs.CheckReadiness() == nil; !isReady {
		return nil
	}
	record, recordErr := s.schedules.Get(ctx, scheduleKey)
	uptime, uptimeErr := s.metadata.Clock.GetUptime(ctx)
	floor, floorErr := s.metadata.Counters.GetCounterFloor(ctx)
	interval := record.Value.getInterval()
	if s.packs.LacksSpaceForUpdates() {
		interval = min(interval, shortageInterval)
	}
	if err := errors.Join(recordErr, uptimeErr, floorErr); err != nil || interval == 0 {
		return err
	}
	if err := s.metadata.Backups.CheckConfirmed(ctx); errors.Is(err, metadata.ErrUnconfirmed) {
		return nil
	} else if err != nil {
		return err
	}
	if record.Value.CounterFloor != floor {
		return s.restartInterval(ctx, record, uptime, floor)
	}
	if s.hasFailedCollection.Load() {
		interval += failureDelay
	}

	attempt := collectionAttempt{ID: record.Revision, Number: 1, HeartbeatUptime: uptime}
	switch {
	case uptime-record.Value.StartUptime >= interval:
		record.Value.StartUptime = uptime
	case record.Value.Attempt.needsRepetition(uptime):
		attempt.Number = record.Value.Attempt.Number + 1
	default:
		return nil
	}
	record.Value.Attempt = attempt
	if _, err := s.schedules.CompareAndPut(ctx, scheduleKey, record.Revision, record.Value); errors.Is(err, kv.ErrConflict) {
		return nil
	} else if err != nil {
		return err
	}
	return s.runAttempt(ctx, attempt)
}

// restartInterval follows a loss of writes. Those may include reports, so the robots get one interval to report what they run.
func (s *Service) restartInterval(ctx context.Context, record kv.Record[schedule], uptime time.Duration, floor uint64) error {
	record.Value.StartUptime, record.Value.CounterFloor, record.Value.Attempt = uptime, floor, collectionAttempt{}
	if _, err := s.schedules.CompareAndPut(ctx, scheduleKey, record.Revision, record.Value); !errors.Is(err, kv.ErrConflict) {
		return err
	}
	return nil
}

// runAttempt leaves attempt in the schedule if ctx ends, so that another node repeats it.
func (s *Service) runAttempt(ctx context.Context, attempt collectionAttempt) error {
	heartbeatContext, stopHeartbeats := context.WithCancel(ctx)
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() {
		for notify.Sleep(heartbeatContext, s.heartbeatInterval) == nil {
			_ = s.recordHeartbeat(heartbeatContext, attempt) // At worst a second collection runs, which is safe.
		}
	})
	report, failure := s.CollectGarbage(ctx, protocol.CollectionRequest{MinGarbagePercent: protocol.DefaultMinGarbagePercent})
	stopHeartbeats()
	heartbeats.Wait()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}

	s.hasFailedCollection.Store(failure != nil)
	_, err := s.schedules.Update(ctx, scheduleKey, func(current schedule) schedule {
		current.LastUnixTime, current.LastFreedBytes, current.LastError = time.Now().Unix(), report.FreedBytes, ""
		if failure != nil {
			current.LastError = failure.Error()
		}
		// A collection also fails if its node loses the quorum or its index, which is no reason against a repetition on another.
		if current.Attempt.isSameAttempt(attempt) && !errors.Is(failure, kv.ErrUnavailable) && s.packs.CheckReadiness() == nil {
			current.Attempt = collectionAttempt{}
		}
		return current
	})
	return errors.Join(failure, err)
}

func (s *Service) recordHeartbeat(ctx context.Context, attempt collectionAttempt) error {
	uptime, err := s.metadata.Clock.GetUptime(ctx)
	if err != nil {
		return err
	}
	_, err = s.schedules.Update(ctx, scheduleKey, func(current schedule) schedule {
		if current.Attempt.isSameAttempt(attempt) {
			current.Attempt.HeartbeatUptime = uptime
		}
		return current
	})
	return err
}

func (s *Service) updateSchedule(ctx context.Context, interval *time.Duration) (protocol.CollectionSchedule, error) {
	if interval != nil && *interval != 0 && *interval < schedulePollInterval {
		return protocol.CollectionSchedule{}, protocol.Errorf(protocol.CodeInvalid, "invalid interval %s: expected at least %s", *interval, schedulePollInterval)
	}
	uptime, err := s.metadata.Clock.GetUptime(ctx)
	if err != nil {
		return protocol.CollectionSchedule{}, err
	}

	if interval == nil {
		record, err := s.schedules.Get(ctx, scheduleKey)
		return record.Value.convertToWallClock(uptime), err
	}
	updated, err := s.schedules.UpdateOnce(ctx, scheduleKey, func(current schedule) (schedule, error) {
		current.Interval, current.NextUnixTime, current.StartUptime = *interval, time.Now().Add(*interval).Unix(), uptime
		return current, nil
	})
	return updated.convertToWallClock(uptime), err
}
