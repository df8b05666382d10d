package scenario

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestSeededStoresHoldOneImageAndFailVerificationWhenDamaged(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	pulledDirectory, seedDirectory := t.TempDir(), t.TempDir()
	pulled, err := store.Open(pulledDirectory)
	require.NoError(t, err)
	expected := storetest.NewImage("shared").MakeReady(t, pulled, "app:seed", 1)
	storetest.NewImage("shared", "other").MakeReady(t, pulled, "app:other", 1)
	image, err := readStoredImage(t.Context(), pulledDirectory, expected.Reference)
	require.NoError(t, err)
	require.NoError(t, image.linkToNewStore(t.Context(), seedDirectory))

	digest := object.ComputeDigest([]byte("shared"))
	var verifier storeVerifier
	for _, damageStore := range []func(*store.Store){
		func(target *store.Store) { storetest.CorruptObject(t, target, digest, true) },
		func(target *store.Store) { require.NoError(t, os.Remove(target.GetObjectPath(digest))) },
	} {
		var disks robotDisks
		dataDirectory := filepath.Join(t.TempDir(), "robot")
		t.Cleanup(func() { require.NoError(t, disks.unmountAll()) })
		require.NoError(t, disks.mountSeededDisk(dataDirectory, seedDirectory))
		robotStore, err := store.OpenExisting(dataDirectory)
		require.NoError(t, err)
		require.NoFileExists(t, robotStore.GetObjectPath(object.ComputeDigest([]byte("other"))))
		actual, err := verifier.verifyImage(t.Context(), dataDirectory, expected.Reference)
		require.NoError(t, err)
		require.Equal(t, expected.Manifest, actual)

		damageStore(robotStore)
		_, err = verifier.verifyImage(t.Context(), dataDirectory, expected.Reference)
		require.ErrorContains(t, err, digest.Hex())
	}

	// This store lacks an object that was hashed in the seed, and has no upper layer to record that.
	require.NoError(t, os.Remove(pulled.GetObjectPath(digest)))
	_, err = verifier.verifyImage(t.Context(), pulledDirectory, expected.Reference)
	require.ErrorIs(t, err, os.ErrNotExist)
}
