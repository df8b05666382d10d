package datadirectory_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/agent/updater"
)

func (f *fixture) getDataDirectory() string {
	return filepath.Dir(filepath.Dir(f.store.LayerDirectory()))
}

func TestFirstImageStartsOnlyWithItsFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	first := storetest.NewImage("first").MakeReady(t, f.store, f.Reference.String(), 1)
	_, err := f.store.ResolveImage(first.Reference)
	require.ErrorIs(t, err, store.ErrUnprepared)

	require.NoError(t, f.Publish(t.Context(), f.store, first))
	_, err = f.store.ResolveImage(first.Reference)
	require.NoError(t, err)
}

func TestFirstImageWithoutItsFilesFailsTheStartCheckAndHidesNoWait(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	first := storetest.NewImage("first").MakeReady(t, f.store, f.Reference.String(), 1)
	lock, err := f.store.LockUpdates()
	require.NoError(t, err)
	defer lock.Close()
	second := storetest.NewImage("second").MakeReady(t, f.store, f.Reference.String(), 2)
	view := store.NewMemberView(f.store, nil)
	pointers, err := view.ListPointers(t.Context())
	require.NoError(t, err)
	require.ErrorIs(t, view.CheckActiveVersions(pointers), store.ErrUnprepared)

	statuses, err := f.store.ListReferences()
	require.NoError(t, err)
	image, err := updater.DescribeImage(f.store, second, statuses[second.Reference])
	require.NoError(t, err)
	require.Equal(t, first.Version, image.Status.ActiveDigest)
}

func TestImageDoesNotStartBesideTheFilesOfALostVersion(t *testing.T) {
	t.Parallel()
	losses := map[string]func(*fixture) error{
		"wipe": func(f *fixture) error { return f.store.RemoveAll() },
		"state": func(f *fixture) error {
			directory := store.GetDirectory(f.getDataDirectory())
			require.NoError(f.t, os.Remove(filepath.Join(directory, "state.json")))
			return os.Remove(filepath.Join(directory, "state-copy.json"))
		},
	}
	for name, loseVersion := range losses {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, t.TempDir())
			f.publishMap("first")
			err := loseVersion(f)
			require.NoError(t, err)
			f.store, err = store.Open(f.getDataDirectory())
			require.NoError(t, err)

			second := f.storeMap("second")
			_, err = f.store.ResolveImage(second.Reference)
			require.ErrorIs(t, err, store.ErrUnprepared)
			require.NoError(t, f.Publish(t.Context(), f.store, second))
			actual, err := f.store.ResolveImage(second.Reference)
			require.NoError(t, err)
			require.Equal(t, second, actual)
		})
	}
}
