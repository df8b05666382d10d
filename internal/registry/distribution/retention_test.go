package distribution_test

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
)

// collectAround runs a collection, and calls action once after its retention has read all records.
func (f fixture) collectAround(action func()) protocol.CollectionReport {
	isPaused, isResumed, isDone := make(chan struct{}), make(chan struct{}), make(chan struct{})
	var pause sync.Once
	f.Nodes[0].Collector.AddRootProvider(gc.ImageLister(func(context.Context) ([]object.Digest, error) {
		pause.Do(func() {
			close(isPaused)
			<-isResumed
		})
		return nil, nil
	}))
	var report protocol.CollectionReport
	var err error
	go func() {
		defer close(isDone)
		report, err = f.Nodes[0].Collector.CollectGarbage(f.t.Context(), protocol.CollectionRequest{})
	}()
	select {
	case <-isPaused:
		func() {
			defer close(isResumed)
			action()
		}()
	case <-isDone:
	}
	<-isDone
	require.NoError(f.t, err)
	return report
}

func TestRetentionKeepsVersionThatBecomesADependentDuringCollection(t *testing.T) {
	t.Parallel()
	pushUntagged := func(f fixture, image content) {
		f.pushImage("app", "temporary", image)
		f.sendRequest(http.MethodDelete, "/v2/app/manifests/temporary", nil).requireStatus(http.StatusAccepted)
	}
	for name, prepare := range map[string]func(fixture, content) (action func()){
		"child of a new index": func(f fixture, image content) func() {
			pushUntagged(f, image)
			return func() { f.putManifest("app", "multi", f.buildIndex(image)).requireStatus(http.StatusCreated) }
		},
		"pinned manifest": func(f fixture, image content) func() {
			pushUntagged(f, image)
			return func() { f.sendRequest(http.MethodHead, image.getPath("app"), nil).requireStatus(http.StatusOK) }
		},
		"referrer of a new subject": func(f fixture, image content) func() {
			pushUntagged(f, f.buildReferrer(image, "application/sbom", ""))
			return func() { f.pushImage("app", "signed", image) }
		},
		"referrer of a version without a manifest": func(f fixture, image content) func() {
			pushUntagged(f, f.buildReferrer(image, "application/sbom", ""))
			return func() { f.pushNatively("rootfs:"+f.t.TempDir(), "app:v1") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			action := prepare(f, f.buildSimpleImage(1))
			callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
			require.Len(t, callRoute(f, protocol.CollectGarbage, protocol.CollectionRequest{IsDryRun: true}).DeletedVersions, 1)
			require.Empty(t, f.collectAround(action).DeletedVersions)
		})
	}
}

func TestChildrenOfADeletedIndexDisplaceNoImage(t *testing.T) {
	f := newFixture(t, 1)
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*", KeepLast: 2})
	pushRelease := func(number uint64) content {
		index := f.buildIndex(f.buildImage("amd64", f.buildLayer("file", 2*number)), f.buildImage("arm64", f.buildLayer("file", 2*number+1)))
		f.pushImage("app", "stable", index)
		return index
	}
	first, second, deleted := pushRelease(1), pushRelease(2), pushRelease(3)
	f.putManifest("app", "stable", second).requireStatus(http.StatusCreated)
	f.sendRequest(http.MethodDelete, deleted.getPath("app"), nil).requireStatus(http.StatusAccepted)
	for range 2 { // The first collection deletes the records of the index.
		require.Empty(t, f.collectGarbage().DeletedVersions)
	}
	f.requirePullable("app", first)

	// Newer images displace them, and the children of the indexes that expire.
	for number := range uint64(3) {
		pushRelease(4 + number)
	}
	require.Len(t, f.collectGarbage().DeletedVersions, 4)
	require.Len(t, f.collectGarbage().DeletedVersions, 4)
}
