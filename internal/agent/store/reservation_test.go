package store_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestReservationBindsAnotherProcess(t *testing.T) {
	t.Parallel()
	dataDirectory, request := t.TempDir(), store.SpaceRequest{Required: store.Space{Bytes: 1}}
	agentStore, adoptionStore := openStore(t, dataDirectory), openStore(t, dataDirectory)
	var remainingBytes atomic.Int64
	remainingBytes.Store(1 << 60)
	release, err := agentStore.ReserveSpace(request, func() store.Space { return store.Space{Bytes: remainingBytes.Load()} })
	require.NoError(t, err)
	require.ErrorIs(t, agentStore.CheckSpace(request), store.ErrInsufficientSpace)
	require.ErrorIs(t, adoptionStore.CheckSpace(request), store.ErrInsufficientSpace)

	for _, byteCount := range []int64{1, 1 << 60} {
		remainingBytes.Store(byteCount)
		testenv.WaitUntil(t, func() bool { return (adoptionStore.CheckSpace(request) == nil) == (byteCount == 1) })
	}
	release()
	require.NoError(t, adoptionStore.CheckSpace(request))
}
