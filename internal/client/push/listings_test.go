package push

import (
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestListingsAreSharedOnlyWithinOneToken(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	owner, other := cluster.NewClient(cluster.CreateToken(protocol.ScopePush, "")), cluster.NewClient(cluster.AdminToken)
	location := ocitest.BuildSource(t, buildRandomLayer(t, 1, 3, minSharedLayerSize/2))
	source, err := ociimage.Open(t.Context(), location, "")
	require.NoError(t, err)
	key := source.Images[0].Layers[0].(*ociimage.BlobLayer).GetListingKey()
	ownerCache, otherCache := newSharedCache(owner, nil, source.Images), newSharedCache(other, nil, source.Images)

	expected := pushAndVerify(t, cluster, owner, location)
	_, err = cluster.Nodes[0].Collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.NoError(t, err)
	require.Len(t, ownerCache.GetListing(t.Context(), key).Changes, 3)
	require.Equal(t, Result{Digest: expected.Digest, Sequence: 2}, pushAndVerify(t, cluster, owner, location))

	// A push without new files shares a listing only once the layer recurs.
	require.Zero(t, pushAndVerify(t, cluster, other, location).UploadedBytes)
	require.Nil(t, otherCache.GetListing(t.Context(), key))
	require.Positive(t, pushAndVerify(t, cluster, other, location).UploadedBytes)
	require.NotNil(t, otherCache.GetListing(t.Context(), key))

	foreign, err := otherCache.sealListing(key, &ociimage.Listing{})
	require.NoError(t, err)
	_, err = client.Call(t.Context(), other, protocol.PutListings, protocol.PutListingsRequest{
		Listings: []protocol.NamedListing{{Name: ownerCache.deriveName(key), Content: foreign}},
	})
	require.NoError(t, err)
	require.Equal(t, expected.Digest, pushAndVerify(t, cluster, owner, location).Digest)
	require.Len(t, ownerCache.GetListing(t.Context(), key).Changes, 3)
}

func FuzzOpenListing(f *testing.F) {
	cache, key := &sharedCache{registry: &client.Client{}}, object.Digest{}
	entry := manifest.Entry{Path: "a/b", Type: manifest.TypeFIFO}
	encoded, err := (&ociimage.Listing{Changes: []ociimage.Change{{Operation: ociimage.OperationCreate, Entry: entry}}}).Encode()
	require.NoError(f, err)
	sealer, err := cache.newCipher(key)
	require.NoError(f, err)
	f.Add(zstd.EncodeTo(nil, encoded))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		_, err := cache.openListing(key, plaintext)
		require.Error(t, err, "unauthenticated content")
		expected, err := cache.openListing(key, sealer.Seal(nil, nil, plaintext, nil))
		if err != nil {
			return
		}
		sealed, err := cache.sealListing(key, expected)
		require.NoError(t, err)
		actual, err := cache.openListing(key, sealed)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestDownloadedListingDoesNotReachOtherTokensThroughLocalCache(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	owner, other := cluster.NewClient(cluster.CreateToken(protocol.ScopePush, "")), cluster.NewClient(cluster.AdminToken)
	layer := &ociimage.BlobLayer{Blob: object.Info{Digest: object.Digest{1}, Size: minSharedLayerSize}}
	images, key := []ociimage.Image{{Layers: []ociimage.Layer{layer}}}, layer.GetListingKey()
	writer := newSharedCache(owner, nil, images)
	writer.PutListing(t.Context(), key, &ociimage.Listing{})
	_, err := writer.uploadListings(t.Context(), 0)
	require.NoError(t, err)

	local, err := ociimage.OpenDiskCache(t.TempDir())
	require.NoError(t, err)
	reader := newSharedCache(owner, local, images)
	require.NotNil(t, reader.GetListing(t.Context(), key))
	require.Nil(t, newSharedCache(other, local, images).GetListing(t.Context(), key))
	reader.hasFailed.Store(true)
	require.NotNil(t, reader.GetListing(t.Context(), key), "expected the local copy")
}
