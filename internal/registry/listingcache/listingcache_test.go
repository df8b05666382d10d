package listingcache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestOnlyUnusedEntriesExpire(t *testing.T) {
	t.Parallel()
	s := newService(metadatatest.NewStore(t), nil)
	metadatatest.AdvanceUptime(t, s.metadata, 2*entryLifetime)
	recent, unused, requested := object.Digest{1}, object.Digest{2}, object.Digest{3}
	for name, value := range map[object.Digest]entry{recent: {recent, 2 * entryLifetime}, unused: {unused, 0}, requested: {}} {
		_, err := s.entries.CompareAndPut(t.Context(), name.Hex(), 0, value)
		require.NoError(t, err)
	}
	for range 2 {
		response, err := s.getListing(t.Context(), protocol.GetListingRequest{Name: requested})
		require.NoError(t, err)
		require.True(t, response.WasRequested)
		require.NoError(t, s.ExpireRoots(t.Context()))
	}
	roots, err := s.ListRoots(t.Context())
	require.NoError(t, err)
	require.Equal(t, []object.Digest{recent}, roots.CachedObjects)
}

func TestPutListingsRefusesTooManyListings(t *testing.T) {
	t.Parallel()
	_, err := new(Service).putListings(t.Context(), protocol.PutListingsRequest{Listings: make([]protocol.NamedListing, protocol.MaxListingCount+1)})
	require.True(t, protocol.HasCode(err, protocol.CodeInvalid), "actual error: %v", err)
}
