package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

// listNodesLostInTwoEpochs returns the lost nodes after both nodes have begun one epoch, and only "kept" the next.
func listNodesLostInTwoEpochs(t *testing.T, formatVersion int) []string {
	backend := metadatatest.StartBackend(t)
	kept, lost := metadatatest.OpenStore(t, backend, "kept"), metadatatest.OpenStore(t, backend, "lost")
	require.NoError(t, kept.Nodes.UpdateNodes(t.Context(), func([]metadata.Node) ([]metadata.Node, error) {
		return []metadata.Node{{Name: "kept", FormatVersion: metadata.FormatVersion}, {Name: "lost", FormatVersion: formatVersion}}, nil
	}))
	listLostNodes := func() []string {
		names, err := kept.Nodes.ListLostNodes(t.Context())
		require.NoError(t, err)
		return names
	}
	require.Empty(t, listLostNodes())
	require.NoError(t, kept.Counters.BeginEpoch(t.Context(), 1))
	require.NoError(t, lost.Counters.BeginEpoch(t.Context(), 1))
	require.Empty(t, listLostNodes())

	require.NoError(t, kept.Counters.BeginEpoch(t.Context(), 2))
	return listLostNodes()
}

func TestNodeIsLostUnlessItHasBegunTheLatestEpoch(t *testing.T) {
	t.Parallel()
	require.Equal(t, []string{"lost"}, listNodesLostInTwoEpochs(t, metadata.FormatVersion))
}

func TestKnownIssueNodeOfRelease4NeverCountsAsLost(t *testing.T) {
	t.Parallel()
	names := listNodesLostInTwoEpochs(t, metadata.Release4FormatVersion)
	testenv.ExpectFailure(t, len(names) == 1, "lost nodes:", names)
}
