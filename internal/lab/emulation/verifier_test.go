package emulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

func TestVerifierRefusesDownloadThatOmitsAFileOutsideOfItsBases(t *testing.T) {
	t.Parallel()
	source, err := store.Open(t.TempDir())
	require.NoError(t, err)
	var verifier Verifier
	addImage := func(reference string, contents ...string) (object.Digest, *manifest.Manifest) {
		root := storetest.NewImage(contents...).MakeReady(t, source, reference, 1).Manifest
		require.NoError(t, verifier.AddImage(t.Context(), source, root))
		image, err := manifest.Loader{Source: source}.Load(t.Context(), root)
		require.NoError(t, err)
		return root, image
	}
	targetRoot, target := addImage("app:target", "shared", "added")
	verifyWithoutBundles := func(baseRoot object.Digest, base *manifest.Manifest) error {
		encoded, err := recipe.BuildManifestOnly(target, []*manifest.Manifest{base}).Encode()
		require.NoError(t, err)
		return verifier.verifyDownload(t.Context(), &download{plan: protocol.Plan{Manifest: targetRoot, Bases: []object.Digest{baseRoot}}, parts: [][]byte{encoded}})
	}

	require.NoError(t, verifyWithoutBundles(addImage("app:superset", "shared", "added", "other")))
	require.ErrorIs(t, verifyWithoutBundles(addImage("app:subset", "shared")), object.ErrNotFound)
}
