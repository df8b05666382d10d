package ociimage

import (
	"errors"
	"testing"

	"github.com/rogpeppe/go-internal/cache"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestCacheIgnoresListingsOfWritersWithoutItsSecret(t *testing.T) {
	t.Parallel()
	directory, key, otherKey := t.TempDir(), object.Digest{1}, object.Digest{2}
	trusted, trustedErr := OpenDiskCache(directory, "trusted")
	untrusted, untrustedErr := OpenDiskCache(directory, "untrusted")
	require.NoError(t, errors.Join(trustedErr, untrustedErr))
	forged := &Listing{Changes: []Change{{OperationWhiteout, manifest.Entry{Path: "file"}}}}
	untrusted.PutListing(t.Context(), key, forged)
	trusted.PutListing(t.Context(), otherKey, forged)
	require.Nil(t, trusted.GetListing(t.Context(), key))

	target := trusted.(diskCache)
	for _, source := range []cache.ActionID{untrusted.(diskCache).getEntryID(key), target.getEntryID(otherKey)} {
		entry, _, err := target.entries.GetBytes(source)
		require.NoError(t, err)
		require.NoError(t, target.entries.PutBytes(target.getEntryID(key), entry))
		require.Nil(t, trusted.GetListing(t.Context(), key))
	}
	require.NotNil(t, trusted.GetListing(t.Context(), otherKey))
}
