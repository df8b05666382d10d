package metadata

import (
	"context"
	"errors"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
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

func (s *Store) getUptimeTable() *Table[time.Duration] { return NewTable[time.Duration](s, "uptime") }

// GetUptime returns how long the cluster has had a quorum in total. It is the only time by which anything expires:
// it never advances faster than real time, whatever the nodes' wall clocks say. A restore continues that of its backup.
func (s *Store) GetUptime(ctx context.Context) (time.Duration, error) {
	record, err := s.getUptimeTable().Get(ctx, uptimeKey)
	return record.Value, err
}

func (s *Store) getInstant(ctx context.Context) (instant Instant, err error) {
	records, revision, err := s.getUptimeTable().List(ctx, uptimeKey)
	if len(records) > 0 {
		instant.Uptime = records[0].Value
	}
	instant.Revision = revision
	return instant, err
}

// StartUptimeCounter advances the uptime until the store closes. Every node does so, and no interval counts twice.
func (s *Store) StartUptimeCounter() {
	s.background.Go(func() {
		for s.lifetime.Err() == nil {
			err := s.countUptime(s.lifetime, func(ctx context.Context) (time.Duration, error) {
				startTime := time.Now()
				err := notify.Sleep(ctx, UptimeStep)
				return min(time.Since(startTime), maxUptimeStep), err
			})
			if err != nil {
				_ = notify.Sleep(s.lifetime, UptimeStep) // The loop checks the lifetime.
			}
		}
	})
}

// countUptime adds the duration that wait returns, unless another node advances the uptime meanwhile.
func (s *Store) countUptime(ctx context.Context, wait func(context.Context) (time.Duration, error)) error {
	record, err := s.getUptimeTable().Get(ctx, uptimeKey)
	if err != nil {
		return err
	}

	elapsed, err := wait(ctx)
	if err != nil {
		return err
	}

	_, err = s.getUptimeTable().CompareAndPut(ctx, uptimeKey, record.Revision, record.Value+elapsed)
	if errors.Is(err, ErrConflict) {
		return nil
	}
	return err
}
