package cluster

import (
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// A defragmentation renames its result to the database file, and so does the installation of a leader's snapshot.
// Only the lock behind EtcdServer.Backend keeps the former from replacing the latter.
func TestDefragmentationLocksBackend(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	member, err := NewMember(Config{
		Directory: directory, Self: metadata.Node{Name: "member", RaftAddress: "127.0.0.1:0"}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.NoError(t, member.Start(t.Context()))
	defer member.Close()
	var tasks sync.WaitGroup
	defer tasks.Wait()

	instance := member.instance.Load()
	defer instance.Backend().Snapshot().Close() // The defragmentation waits for this read transaction.
	tasks.Go(func() { assert.NoError(t, instance.defragmentDatabase(-1)) })
	require.Eventually(t, func() bool {
		temporaryPaths, _ := filepath.Glob(filepath.Join(directory, "*/member/snap/db.tmp.*"))
		return len(temporaryPaths) > 0
	}, time.Minute, time.Millisecond)

	lockAcquired := make(chan struct{})
	tasks.Go(func() { instance.Backend(); close(lockAcquired) })
	require.Never(t, func() bool { return isClosed(lockAcquired) }, 100*time.Millisecond, time.Millisecond)
}

func TestDefragmentationDoesNotWaitForACopy(t *testing.T) {
	t.Parallel()
	instance := startTestCluster(t, 1).members[0].instance.Load()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	reader, writer := io.Pipe()
	defer reader.Close()
	tasks.Go(func() { _, _ = instance.copyDatabase(writer) }) // It fails when reader closes.
	_, err := reader.Read(make([]byte, 1))
	require.NoError(t, err)

	finished := make(chan struct{})
	tasks.Go(func() { assert.NoError(t, instance.defragmentDatabase(-1)); close(finished) })
	require.Eventually(t, func() bool { return isClosed(finished) }, time.Minute, time.Millisecond)
}

func TestDefragmentationNeedsASpareVoter(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	canDefragment := func() bool {
		instance := c.members[0].instance.Load()
		return instance.isServing() && instance.canDefragment(c.members[0].ListNodes())
	}
	require.Eventually(t, canDefragment, testTimeout, stepInterval)
	c.stopMembers(2)
	require.Eventually(t, func() bool { return c.members[0].instance.Load().isServing() && !canDefragment() }, testTimeout, stepInterval)
}
