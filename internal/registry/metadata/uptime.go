package metadata

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// UptimeStep is the interval at which the uptime advances.
	UptimeStep = 10 * time.Second
	// maxUptimeStep keeps a jump of one node's monotonic clock out of the uptime.
	maxUptimeStep = 2 * UptimeStep
	uptimeKey     = "uptime"
)

// Instant is a point in the cluster's history that depends on no wall clock. The zero value precedes all others.
type Instant struct {
	_ struct{} `cbor:",toarray"`
	// Uptime is as in Store.GetUptime.
	Uptime time.Duration
	// Revision orders the instants within one UptimeStep.
	Revision int64
}

// Clock provides the cluster's uptime, and the wall time by which tokens expire.
type Clock struct {
	subject
	// clock is nil until SetClock.
	clock atomic.Pointer[func() time.Time]
}

func (s *Clock) getUptimeTable() *kv.Table[time.Duration] {
	return kv.NewTable[time.Duration](s.db, "uptime")
}

// GetUptime returns how long the cluster has had a quorum in total. It is the only time by which anything expires:
// it never advances faster than real time, whatever the nodes' wall clocks say. A restore continues that of its backup.
func (s *Clock) GetUptime(ctx context.Context) (time.Duration, error) {
	record, err := s.getUptimeTable().Get(ctx, uptimeKey)
	return record.Value, err
}

func (s *Clock) getInstant(ctx context.Context) (instant Instant, err error) {
	records, revision, err := s.getUptimeTable().List(ctx, uptimeKey)
	if len(records) > 0 {
		instant.Uptime = records[0].Value
	}
	instant.Revision = revision
	return instant, err
}

// StartUptimeCounter advances the uptime until the store closes. Every node does so, and no interval counts twice.
func (s *Clock) StartUptimeCounter() {
	s.db.StartTask(func(ctx context.Context) {
		for ctx.Err() == nil {
			err := s.countUptime(ctx, func(ctx context.Context) (time.Duration, error) {
				startTime := time.Now()
				err := notify.Sleep(ctx, UptimeStep)
				return min(time.Since(startTime), maxUptimeStep), err
			})
			if err != nil {
				_ = notify.Sleep(ctx, UptimeStep) // The loop checks the lifetime.
			}
		}
	})
}

// countUptime adds the duration that wait returns, unless another node advances the uptime meanwhile.
func (s *Clock) countUptime(ctx context.Context, wait func(context.Context) (time.Duration, error)) error {
	record, err := s.getUptimeTable().Get(ctx, uptimeKey)
	if err != nil {
		return err
	}

	elapsed, err := wait(ctx)
	if err != nil {
		return err
	}

	_, err = s.getUptimeTable().CompareAndPut(ctx, uptimeKey, record.Revision, record.Value+elapsed)
	if errors.Is(err, kv.ErrConflict) {
		return nil
	}
	return err
}

// SetClock replaces this node's clock for the expiry of tokens.
func (s *Clock) SetClock(getTime func() time.Time) { s.clock.Store(&getTime) }

func (s *Clock) getTime() time.Time {
	if getTime := s.clock.Load(); getTime != nil {
		return (*getTime)()
	}
	return time.Now()
}
