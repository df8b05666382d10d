package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

// buildTrustChain returns a chain with one key change for each byte of signatures.
func buildTrustChain(signatures string) protocol.TrustChain {
	chain := make(protocol.TrustChain, len(signatures))
	for index := range chain {
		chain[index].Signature = []byte{signatures[index]}
	}
	return chain
}

func TestRobotTrustChainCountsWhileItExtendsThePublishedChain(t *testing.T) {
	t.Parallel()
	for published, expectedCount := range map[string]int{"a": 4, "ab": 4, "abcd": 0, "ax": 0} {
		t.Run(published, func(t *testing.T) {
			t.Parallel()
			backend := metadatatest.StartFaultyBackend(t)
			first, second := metadatatest.OpenStore(t, backend, "node1"), metadatatest.OpenStore(t, backend, "node2")
			require.NoError(t, first.Trust.PublishTrustChain(t.Context(), buildTrustChain("a")))
			require.NoError(t, first.Trust.RecordRobotTrustChain(t.Context(), buildTrustChain("abcd")))
			require.NoError(t, second.Trust.PublishTrustChain(t.Context(), buildTrustChain(published)))
			require.Len(t, second.Trust.GetRobotTrustSignatures(), expectedCount)

			require.NoError(t, second.Trust.RecordRobotTrustChain(t.Context(), buildTrustChain(published+"y")))
			require.Len(t, second.Trust.GetRobotTrustSignatures(), max(expectedCount, len(published)+1))
		})
	}
}
