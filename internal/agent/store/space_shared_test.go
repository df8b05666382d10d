package store

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestReservationOfAStoppedProcessExpires(t *testing.T) {
	t.Parallel()
	dataDirectory, request := t.TempDir(), SpaceRequest{Required: Space{Bytes: 1}}
	var now atomic.Int64
	openWithClock := func() *Store {
		s, err := Open(dataDirectory)
		require.NoError(t, err)
		s.reservations.readClock = func() time.Duration { return time.Duration(now.Load()) }
		return s
	}
	agentStore, stoppedStore := openWithClock(), openWithClock()
	batch, err := stoppedStore.NewBatch()
	require.NoError(t, err)
	defer batch.Close()
	var stopMutex sync.Mutex
	release, err := stoppedStore.ReserveSpace(request, func() Space {
		stopMutex.Lock()
		defer stopMutex.Unlock()
		return Space{Bytes: 1 << 60}
	})
	require.NoError(t, err)
	defer release()
	require.ErrorIs(t, agentStore.CheckSpace(request), ErrInsufficientSpace)
	_, err = batch.PutObject(t.Context(), strings.NewReader("before"))
	require.NoError(t, err)

	func() {
		stopMutex.Lock()
		defer stopMutex.Unlock()
		now.Add(int64(time.Hour))
		require.NoError(t, agentStore.CheckSpace(request))
	}()

	testenv.WaitUntil(t, func() bool { return agentStore.CheckSpace(request) != nil })
	_, err = batch.PutObject(t.Context(), strings.NewReader("after"))
	require.ErrorIs(t, err, ErrInsufficientSpace, "the resumed process must check its space again")
}
