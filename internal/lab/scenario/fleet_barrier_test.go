package scenario

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBarrierFailsWhenAShardExits(t *testing.T) {
	t.Parallel()
	b := newBarrier(2)
	server := httptest.NewServer(b.newHandler())
	defer server.Close()
	presence, err := announcePresence(t.Context(), server.Listener.Addr().String(), 1)
	require.NoError(t, err)

	require.NoError(t, presence.Close())
	_, err = b.waitForShards(t.Context())

	require.ErrorContains(t, err, "shard 1 has exited")
}
