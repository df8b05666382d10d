package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/testenv"
)

func TestKnownIssueReservationDoesNotBindAnotherProcess(t *testing.T) {
	t.Parallel()
	dataDirectory, request := t.TempDir(), store.SpaceRequest{Required: store.Space{Bytes: 1}}
	agentStore, adoptionStore := openStore(t, dataDirectory), openStore(t, dataDirectory)
	release, err := agentStore.ReserveSpace(request, func() store.Space { return store.Space{Bytes: 1 << 60} })
	require.NoError(t, err)
	defer release()
	require.ErrorIs(t, agentStore.CheckSpace(request), store.ErrInsufficientSpace)

	testenv.ExpectFailure(t, adoptionStore.CheckSpace(request) != nil, "a second Store was granted reserved space")
}
