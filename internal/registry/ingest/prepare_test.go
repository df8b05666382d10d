package ingest_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestPreparationAnnouncesAVersionOnlyOnceItsFilesAreStored(t *testing.T) {
	f := newFixture(t)
	var announcementCount atomic.Int32
	f.ObserveUpload = func(protocol.Reference, *manifest.Version) { announcementCount.Add(1) }
	request := protocol.PrepareRequest{Target: testTarget, Version: f.storeVersion(testFile)}
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := f.PrepareCommit(ctx, request)
	require.NoError(t, err)
	require.Zero(t, announcementCount.Load())

	results, manifestTags := make(chan error), make(chan protocol.Reference, 1)
	f.ObserveManifests = func(tag protocol.Reference, _ *manifest.Version) { manifestTags <- tag }
	go func() {
		_, err := f.PrepareCommit(t.Context(), request)
		results <- err
	}()
	require.Equal(t, testTarget, <-manifestTags, "the manifests are announced before the file is stored")
	require.NoError(t, f.uploadTestFile())
	require.NoError(t, <-results)
	require.EqualValues(t, 1, announcementCount.Load())
	f.requireNoVersion()
}

func TestPreparationAnnouncesNoAbsentOrInvalidVersion(t *testing.T) {
	f := newFixture(t)
	f.ObserveUpload = func(protocol.Reference, *manifest.Version) { t.Error("unexpected announcement") }
	f.ObserveManifests = f.ObserveUpload
	require.NoError(t, f.uploadTestFile())
	for _, version := range []object.Digest{{1}, testFile.Digest} {
		_, err := f.PrepareCommit(t.Context(), protocol.PrepareRequest{Target: testTarget, Version: version})
		require.NoError(t, err)
	}
}
