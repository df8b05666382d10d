package planner

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestPlanOfAnUpdatePreemptsDeferredJobsIfASiteWaits(t *testing.T) {
	t.Parallel()
	s := newBoundedService(metadatatest.NewStore(t), "node1", map[string]string{})
	s.planners = s.workers
	isPreemptedBy := func(bases ...object.Digest) bool {
		listTiers(t, s, boundedTask{job: job{Key: object.Digest{1}, Request: &protocol.PlanRequest{Bases: bases}}, timeLimit: time.Hour}, succeed)
		return !s.updates.lastTime.IsZero()
	}

	require.False(t, isPreemptedBy(object.Digest{2}), "no site waits")
	defer s.planners.addDemand(object.Digest{1})()
	require.False(t, isPreemptedBy(), "the plan is for a first pull")
	require.True(t, isPreemptedBy(object.Digest{2}))
}

func TestLongJobOfAnUpdateSuspendsDeferredJobsUntilAfterItsEnd(t *testing.T) {
	t.Parallel()
	s, deferred := newBoundedService(metadatatest.NewStore(t), "node1", map[string]string{}), job{IsDeferred: true}
	listTiers(t, s, boundedTask{timeLimit: time.Hour}, func(context.Context, encodingTier, func(int64) error) error {
		s.updates.mutex.Lock()
		s.updates.lastTime = time.Now().Add(-time.Hour)
		s.updates.mutex.Unlock()
		require.True(t, s.shouldPreempt(deferred))
		return nil
	})
	require.Less(t, s.updates.measureIdleTime(), time.Hour)
	require.Zero(t, s.updates.jobCount)
}
