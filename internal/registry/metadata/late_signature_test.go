package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestSignatureAddedToABuildAfterItsPromotionReachesThatRepository(t *testing.T) {
	t.Parallel()
	store, build, promoted := newUpgradedStore(t), getVersionReference("one"), protocol.Reference{Repository: "production", Tag: "stable"}
	commitVersion(t, store, "one", "")
	_, err := store.Tags.SetTag(t.Context(), protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: build, Target: promoted})
	require.NoError(t, err)

	_, err = addSignature(t, store, build, promoted.Repository)
	require.NoError(t, err)
	resolution, err := store.Tags.Resolve(t.Context(), protocol.Reference{Repository: promoted.Repository, Digest: build.Digest})
	require.NoError(t, err)
	require.Len(t, resolution.Signatures, 1)
}
