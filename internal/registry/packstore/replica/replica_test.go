package replica

import (
	"bytes"
	"context"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

func TestPausedNodeDelaysCallersOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isPaused atomic.Bool
		sendRequest := func(ctx context.Context) error {
			if isPaused.Load() {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		detector := newFailureDetector(t.Context(), sendRequest)
		isPaused.Store(true)
		startTime := time.Now()
		require.ErrorIs(t, detector.RunRequest(t.Context(), time.Hour, sendRequest), ErrUnresponsive)
		require.Less(t, time.Since(startTime), 2*time.Second)
		for range 100 {
			time.Sleep(time.Second)
			startTime = time.Now()
			require.ErrorIs(t, detector.RunRequest(t.Context(), time.Hour, sendRequest), ErrUnresponsive)
			require.Zero(t, time.Since(startTime))
		}
		isPaused.Store(false)
		time.Sleep(2 * time.Second)
		require.NoError(t, detector.RunRequest(t.Context(), time.Hour, sendRequest))
	})
}

func TestSlowRequestToResponsiveNodeRunsUntilItsTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		detector := newFailureDetector(t.Context(), func(context.Context) error { return nil })
		sendRequest := func(ctx context.Context) error { return notify.Sleep(ctx, time.Minute) }
		require.NoError(t, detector.RunRequest(t.Context(), time.Hour, sendRequest))
		require.ErrorIs(t, detector.RunRequest(t.Context(), time.Second, sendRequest), context.DeadlineExceeded)
		require.True(t, detector.IsResponsive())
	})
}

func TestOnlyCompleteFileIsPresent(t *testing.T) {
	t.Parallel()
	directory := OpenDirectory(t.TempDir())
	content := new(pack.Builder).Build()
	summary, err := pack.Summarize(content)
	require.NoError(t, err)
	file := File{PackID: uuid.New(), ReplicaID: uuid.New(), Size: summary.Size}
	requirePresence := func(expected bool) {
		actual, err := directory.CheckFiles(t.Context(), []File{file})
		require.NoError(t, err)
		require.Equal(t, []bool{expected}, actual)
	}
	for _, damaged := range [][]byte{content[:20], make([]byte, len(content)), bytes.Repeat(content, 2)} {
		require.ErrorContains(t, directory.WriteFile(t.Context(), WriteRequest{File: file, Summary: summary}, bytes.NewReader(damaged)), "expected pack size")
		requirePresence(false)
	}
	require.NoError(t, directory.WriteFile(t.Context(), WriteRequest{File: file, Summary: summary}, bytes.NewReader(content)))
	requirePresence(true)

	require.NoError(t, os.Truncate(directory.getPath(file), 20))
	requirePresence(false)
	_, err = directory.ReadRange(t.Context(), Range{File: file, Length: file.Size})
	require.True(t, protocol.HasCode(err, protocol.CodeNotFound))
	_, err = directory.ReadRange(t.Context(), Range{File: file, Length: MaxRangeLength + 1})
	require.True(t, protocol.HasCode(err, protocol.CodeInvalid))
}

func TestReadsOfAnIdleRequestExpire(t *testing.T) {
	t.Parallel()
	directory, content := OpenDirectory(t.TempDir()), new(pack.Builder).Build()
	summary, err := pack.Summarize(content)
	require.NoError(t, err)
	file, ctx := File{PackID: uuid.New(), ReplicaID: uuid.New(), Size: summary.Size}, WithRequestID(t.Context(), "push")
	require.NoError(t, directory.WriteFile(ctx, WriteRequest{File: file, Summary: summary}, bytes.NewReader(content)))
	checkAfter := func(idleTime time.Duration) bool {
		progress := directory.progress.getProgress(requestCheck{getRequestDigest(ctx), file}, Selection{})
		progress.useTime = progress.useTime.Add(-idleTime)
		isIntact, err := directory.CheckContent(ctx, file, summary, Selection{})
		require.NoError(t, err)
		return isIntact
	}
	require.True(t, checkAfter(0))

	require.NoError(t, os.WriteFile(directory.getPath(file), make([]byte, len(content)), 0o600))
	require.True(t, checkAfter(3*time.Minute))
	require.True(t, checkAfter(3*time.Minute), "a request that repeats its checks keeps its progress")
	require.False(t, checkAfter(6*time.Minute))
}
