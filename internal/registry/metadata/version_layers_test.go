package metadata_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestLayersAreShortenedOnlyAfterAllNodesAreUpgraded(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	layers := []object.Info{{Digest: object.ComputeDigest([]byte("first")), Size: 1 << 40}, {Digest: object.ComputeDigest([]byte("second"))}}
	commitVersion := func(number int) metadata.Version {
		commit := metadata.VersionCommit{RequestID: protocol.GenerateRequestID(), Repository: "app", Content: fmt.Append(nil, number), Layers: layers}
		record, err := store.Versions.CommitVersion(t.Context(), commit)
		require.NoError(t, err)
		stored, err := store.Versions.Table().Get(t.Context(), "app@"+record.Version.String())
		require.NoError(t, err)
		return stored.Value
	}
	const versionCount = 101
	for number := range versionCount {
		require.Equal(t, layers, commitVersion(number).Layers)
	}
	expected := commitVersion(0).ListLayers()
	require.Equal(t, []int64{1 << 40, 0}, []int64{expected[0].Size, expected[1].Size})
	require.NotEqual(t, expected[0].Digest, expected[1].Digest)

	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	commitVersion(versionCount)
	records, _, err := store.Versions.Table().List(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, records, versionCount+1)
	for _, record := range records {
		require.Empty(t, record.Value.Layers)
		require.Equal(t, expected, record.Value.ListLayers())
	}
}
