package updater

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

func TestBundleIsReadyOnceAnyWorkspaceHasItsBaseOrTheCopyHasEnded(t *testing.T) {
	t.Parallel()
	registry, content := &object.MemoryStore{}, testenv.GenerateContent("base", minAwaitedSize)
	bases := []*manifest.Manifest{manifesttest.NewManifest(t, manifesttest.NewFile("file", registry.Add(content)))}
	target := manifesttest.NewManifest(t, manifesttest.NewFile("file", registry.Add(slices.Concat(content, []byte("added")))))
	built, err := recipe.Build(t.Context(), registry, target, bases, nil, bundle.SupportedCodecs())
	require.NoError(t, err)
	encoded, err := built.Encode()
	require.NoError(t, err)
	update, err := recipe.Decode(encoded, object.Digest{}, bases)
	require.NoError(t, err)

	objectStore, err := store.Open(t.TempDir())
	require.NoError(t, err)
	u := &Updater{config: Config{Objects: NewObjects(objectStore)}}
	own, err := u.openWorkspace()
	require.NoError(t, err)
	defer own.Close()
	lost := own.startBaseCopy(t.Context(), update)
	require.NoError(t, lost.waitForBases(t.Context(), 0, update.BundleCount()), "no robot has the base")
	lost.stop()

	// The leader's download copies the same base, so the installation's copy waits.
	download, err := u.openWorkspace()
	require.NoError(t, err)
	defer download.Close()
	finishCopy, _, err := u.config.Objects.copies.beginCopy(t.Context(), download, update.BaseObjects())
	require.NoError(t, err)
	defer finishCopy()
	copying := own.startBaseCopy(t.Context(), update)
	defer copying.stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	require.ErrorIs(t, copying.waitForBases(ctx, 0, update.BundleCount()), context.DeadlineExceeded)

	base, err := download.PutObject(t.Context(), bytes.NewReader(content))
	require.NoError(t, err)
	require.NoError(t, copying.waitForBases(t.Context(), 0, update.BundleCount()))
	require.True(t, hasObject(t.Context(), copying, base.Digest))
}
