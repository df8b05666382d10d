package gc_test

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// blockingRoots blocks the first collection that expires it until that is canceled.
type blockingRoots struct{ callCount atomic.Int32 }

func (r *blockingRoots) ExpireRoots(ctx context.Context) error {
	if r.callCount.Add(1) == 1 {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (*blockingRoots) ListRoots(context.Context) (gc.Roots, error) { return gc.Roots{}, nil }

func TestCollectionJobContinuesOnAnotherNode(t *testing.T) {
	f := newFixture(t, 3)
	expired := f.pushImage(f.newImage(1))
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
	roots := &blockingRoots{}
	f.Nodes[0].Collector.AddRootProvider(roots)
	request := protocol.JobRequest[protocol.CollectionRequest]{ID: "first"}
	status, err := client.Call(t.Context(), f.newNodeClient(0), protocol.CollectionJob.Start, request)
	require.NoError(t, err)

	other, poll := f.newNodeClient(1), protocol.JobPoll{ID: request.ID, Node: status.Node}
	pollJob := func() protocol.JobStatus {
		status, err := client.Call(t.Context(), other, protocol.PollJob, poll)
		require.NoError(t, err)
		return status
	}
	testenv.WaitUntil(t, func() bool {
		status = pollJob()
		return status.Checkpoint != nil
	})
	require.Equal(t, protocol.JobRunning, status.State)
	f.StopNode(0)
	require.Contains(t, []protocol.JobState{protocol.JobUnreachable, protocol.JobLost}, pollJob().State)

	request.Checkpoint = status.Checkpoint
	testenv.WaitUntil(t, func() bool {
		request.ID = protocol.GenerateRequestID()
		status, err = client.Call(t.Context(), other, protocol.CollectionJob.Start, request)
		require.NoError(t, err)
		for poll = (protocol.JobPoll{ID: request.ID, Node: status.Node}); status.State == protocol.JobRunning; {
			status = pollJob()
		}
		return status.State == protocol.JobSucceeded
	})
	var report protocol.CollectionReport
	require.NoError(t, protocol.Unmarshal(status.Result, &report))
	require.Equal(t, []protocol.Reference{expired.Reference(testRepository)}, report.DeletedVersions)
	require.Equal(t, 1, report.RemovedPackCount)
}

func TestJobIsReleasedWithoutItsNode(t *testing.T) {
	f := newFixture(t, 3)
	f.Nodes[0].Collector.AddRootProvider(&blockingRoots{})
	status, err := client.Call(t.Context(), f.newNodeClient(0), protocol.CollectionJob.Start, protocol.JobRequest[protocol.CollectionRequest]{ID: "job"})
	require.NoError(t, err)
	other := f.newNodeClient(1)
	testenv.WaitUntil(t, func() bool {
		servertest.CallRoute(t, other, protocol.PollJob, protocol.JobPoll{ID: "job", IsReleased: true})
		return servertest.CallRoute(t, other, protocol.PollJob, protocol.JobPoll{ID: "job", Node: status.Node}).State == protocol.JobLost
	})
}

// failingRoots fails its first listing.
type failingRoots struct{ callCount atomic.Int32 }

func (*failingRoots) ExpireRoots(context.Context) error { return nil }

func (r *failingRoots) ListRoots(context.Context) (gc.Roots, error) {
	if r.callCount.Add(1) == 1 {
		return gc.Roots{}, protocol.Errorf(protocol.CodeUnavailable, "injected failure")
	}
	return gc.Roots{}, nil
}

func TestCheckJobKeepsItsResultsAfterAFailure(t *testing.T) {
	f := newFixture(t, 1)
	damaged := f.pushImage(f.newImage(1))
	path := f.listReplicaFiles()[0]
	f.pushImage(f.newImage(2, 3))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	roots := &failingRoots{}
	f.Nodes[0].Collector.AddRootProvider(roots)

	report, err := client.RunJob(t.Context(), f.admin, protocol.StorageCheckJob, protocol.Empty{}, func(protocol.JobProgress) {})
	require.NoError(t, err)
	require.EqualValues(t, 2, roots.callCount.Load())
	require.Equal(t, []int{2, 2, 1}, []int{report.VersionCount, report.ObjectCount, report.CorruptReplicaCount})
	require.Len(t, report.DamagedVersions, 1)
	require.Equal(t, damaged.Version, report.DamagedVersions[0].Reference.Digest)
}

func TestRobotsAreListedOnceForSeveralBatches(t *testing.T) {
	f := newFixture(t, 1)
	garbage, mixed := f.pushImage(f.newImage(1)), f.pushImage(f.newImage(2, 3))
	f.pushImage(f.newImage(3))
	f.deleteImage(garbage)
	f.deleteImage(mixed)
	listingCount, collector := 0, gc.NewService(f.Nodes[0].Metadata, f.Nodes[0].Packs, nil)
	collector.AddRootProvider(gc.ImageLister(func(context.Context) ([]object.Digest, error) {
		listingCount++
		return nil, nil
	}))
	report, err := collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.NoError(t, err)
	require.Equal(t, 2, report.RemovedPackCount)
	require.Equal(t, 1, listingCount)
}

func (f fixture) newNodeClient(index int) *client.Client {
	config := f.NewClientConfig(f.AdminToken)
	config.Endpoints, config.RetryTimeout = config.Endpoints[index:index+1], time.Minute
	created, err := client.New(config)
	require.NoError(f.t, err)
	f.t.Cleanup(created.Close)
	return created
}
