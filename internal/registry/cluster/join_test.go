package cluster

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

func startSingleMember(t *testing.T) *Member {
	member, err := NewMember(Config{
		Directory: t.TempDir(), Self: metadata.Node{Name: "member", RaftAddress: "127.0.0.1:0"}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.NoError(t, member.Start(t.Context()))
	return member
}

func TestStopAfterSlowFenceDoesNotDeadlockWithMaintenance(t *testing.T) {
	t.Parallel()
	member, stopped := startSingleMember(t), make(chan struct{})
	go func() {
		defer close(stopped)
		member.mutex.Lock()
		defer member.mutex.Unlock()
		time.Sleep(3 * maintenanceInterval) // Simulates a slow saveState in fenceMember.
		member.stopInstance()
	}()
	require.Eventually(t, func() bool { return isClosed(stopped) }, 2*time.Minute, stepInterval)
	member.Close()
}

// The test is not parallel, because its busy loops would make the requests of other tests time out.
func TestDatabaseCopyDoesNotDeadlockWithWritesAndProgressRequests(t *testing.T) {
	member := startSingleMember(t)
	instance := member.instance.Load()
	responses := instance.client.Watch(t.Context(), "key", clientv3.WithCreatedNotify())
	require.True(t, (<-responses).Created)

	var group errgroup.Group
	written, finished := make(chan struct{}), make(chan error, 1)
	group.Go(func() (err error) {
		defer close(written)
		for index := 0; index < 300 && err == nil; index++ {
			_, err = instance.client.Put(t.Context(), "key", "value")
		}
		return err
	})
	group.Go(func() (err error) {
		for err == nil && !isClosed(written) {
			err = instance.client.RequestProgress(t.Context())
		}
		return err
	})
	group.Go(func() (err error) {
		for err == nil && !isClosed(written) {
			_, err = instance.copyDatabase(io.Discard)
		}
		return err
	})
	go func() { finished <- group.Wait() }()
	<-written // After a deadlock, a write fails with etcd's request timeout.
	select {
	case err := <-finished:
		member.Close() // After a deadlock, Close would block too.
		require.NoError(t, err)
	case <-time.After(2 * time.Minute):
		t.Fatal("the writes, progress requests and database copies did not finish")
	}
}

func TestNodeAtAnotherAddressDoesNotEvictARunningNodeOfItsName(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.waitUntilEqual()
	duplicate := c.configs[2].Self
	duplicate.RaftAddress = findRaftAddress(t)
	router := newNodeRouter()
	server := httptest.NewServer(router)
	defer server.Close()
	duplicate.Endpoint = server.URL
	access.Register(router, getMemberState, func(context.Context, callerInfo) (memberState, error) {
		return memberState{Node: duplicate, HasLineage: true}, nil
	})
	previousID := uint64(c.members[2].instance.Load().MemberID())

	var err error
	require.Eventually(t, func() bool {
		c.members[0].recordCaller(callerInfo{Node: duplicate})
		err = c.members[0].replaceMember(t.Context(), c.members[0].instance.Load(), previousID, newRaftMember(duplicate, generateMemberID(), true))
		return !errors.Is(err, kv.ErrUnavailable)
	}, testTimeout, stepInterval)
	require.ErrorContains(t, err, "another node with the name c")
}
