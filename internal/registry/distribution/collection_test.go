package distribution_test

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/distribution"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

func TestBlobReportedPresentSurvivesCollection(t *testing.T) {
	f := newFixture(t, 3)
	shared := f.buildLayer("shared", 1)
	previous, next := f.buildImage("amd64", shared), f.buildImage("amd64", shared, ocitest.BuildLayer(t, ocitest.NewFile("small", "1")))
	f.pushImage("app", "previous", previous)
	f.pushChildren("app", next)
	f.sendRequest(http.MethodDelete, previous.getPath("app"), nil).requireStatus(http.StatusAccepted)
	require.Positive(t, f.collectGarbage().RemovedPackCount)
	f.collectGarbage()

	f.putManifest("app", "next", next).requireStatus(http.StatusCreated)
	f.collectGarbage()
	f.requireTagged("app", "next", next)
	require.Equal(t, map[string]string{"shared": generateText(1), "small": "1"}, f.readFiles("app:next", "amd64"))
}

func TestManifestReportedPresentSurvivesCollection(t *testing.T) {
	f := newFixture(t, 1)
	index := f.buildIndex(f.buildSimpleImage(1))
	f.pushImage("app", "", index.children[0])
	f.pushChildren("app", index)
	f.sendRequest(http.MethodDelete, index.children[0].getPath("app"), nil).requireStatus(http.StatusAccepted)
	f.collectGarbage()

	f.putManifest("app", "latest", index).requireStatus(http.StatusCreated)
	f.collectGarbage()
	f.requireTagged("app", "latest", index)
	require.Equal(t, map[string]string{"file": generateText(1)}, f.readFiles("app:latest", runtime.GOARCH))
}

func TestPinsAgeByUptime(t *testing.T) {
	f := newFixture(t, 1)
	store, image := f.Nodes[0].Metadata, f.buildSimpleImage(1)
	metadatatest.AdvanceUptime(t, store, 40*24*time.Hour)
	f.pushChildren("app", image)

	metadatatest.AdvanceUptime(t, store, 23*time.Hour)
	f.collectGarbage()
	require.Positive(t, f.getStoredSize())
	metadatatest.AdvanceUptime(t, store, time.Hour)
	f.collectGarbage()
	testenv.WaitUntil(t, func() bool { return f.getStoredSize() == 0 })
}

// waitForLayerScan returns once the background scan of an uploaded layer has ended, in a cluster of one node. A manifest
// waits for that scan, and this one is then refused.
func (f fixture) waitForLayerScan(repository string, layer content) {
	invalid := f.buildImage(runtime.GOARCH, ocitest.Layer{Archive: []byte("other"), Blob: layer.data, MediaType: layer.MediaType})
	f.pushChildren(repository, invalid)
	f.putManifest(repository, "invalid", invalid).requireError(ocihttp.ManifestInvalid, "expected diff ID")
}

func TestPushThatOutlivesItsPinsIsRefused(t *testing.T) {
	f := newFixture(t, 1)
	image, abandoned := f.buildSimpleImage(1), f.startUpload("app")
	f.pushChildren("app", image)
	f.waitForLayerScan("app", image.children[0])
	f.sendRequest(http.MethodPatch, abandoned, []byte("chunk")).requireStatus(http.StatusAccepted)
	require.NoError(t, distribution.ExpirePins(t.Context(), f.Nodes[0].Metadata))
	f.collectGarbage()
	require.Zero(t, f.getStoredSize())

	f.sendRequest(http.MethodGet, abandoned, nil).requireError(ocihttp.BlobUploadUnknown, "")
	f.putManifest("app", "latest", image).requireError(ocihttp.ManifestBlobUnknown, "")
	f.pushImage("app", "latest", image)
	f.requireTagged("app", "latest", image)
}

func TestCollectionReplacesLayersWithRecipes(t *testing.T) {
	f := newFixture(t, 1)
	var images []content
	for index := range 10 {
		// Only the layer needs the file, because the next layer deletes it.
		member := ocitest.NewFile("deleted", generateText(1))
		member.ModTime = member.ModTime.Add(time.Duration(index) * time.Hour)
		images = append(images, f.buildImage("amd64", ocitest.BuildLayer(t, member), ocitest.BuildLayer(t, ocitest.NewFile(".wh.deleted", ""))))
		f.pushImage("app", "latest", images[index])
	}
	originalSize := f.getStoredSize()
	f.collectGarbage()
	require.Less(t, f.getStoredSize(), originalSize/4)
	require.Empty(t, callRoute(f, protocol.CheckStorage, protocol.Empty{}).DamagedBlobs)

	for _, image := range images {
		f.requirePullable("app", image)
		actual := f.sendRequest(http.MethodGet, image.children[0].getPath("app"), nil, "Range", "bytes=5-20000").requireStatus(http.StatusPartialContent)
		require.Equal(t, image.children[0].data[5:20001], actual.body)
		f.sendRequest(http.MethodDelete, image.getPath("app"), nil).requireStatus(http.StatusAccepted)
		f.collectGarbage()
	}
	require.Zero(t, f.getStoredSize())
}

// Without pins, a push may be refused, but an acknowledged one must still be complete.
func TestPushesDuringCollections(t *testing.T) {
	t.Parallel()
	for _, hasPins := range []bool{true, false} {
		t.Run(fmt.Sprint("hasPins=", hasPins), func(t *testing.T) {
			f := newFixture(t, 3)
			pushing, stop := context.WithCancel(t.Context())
			var collectors errgroup.Group
			for _, node := range f.Nodes[:2] {
				collectors.Go(func() (err error) {
					for err == nil && pushing.Err() == nil {
						_, err = node.Collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
					}
					return err
				})
			}
			var pushers sync.WaitGroup
			for index := range uint64(3) {
				pushers.Go(func() {
					f.runSubtest(fmt.Sprint("pusher", index), func(f fixture) { f.pushAndDeleteRepeatedly(index, hasPins) })
				})
			}
			pushers.Wait()
			stop()
			require.NoError(t, collectors.Wait())
		})
	}
}

func (f fixture) pushAndDeleteRepeatedly(seed uint64, hasPins bool) {
	repository := fmt.Sprint("app", seed)
	image := f.buildImage("amd64", f.buildLayer("base", 100), f.buildLayer("file", seed))
	for attempt, acknowledgedCount := 0, 0; acknowledgedCount < 6; attempt++ {
		f.pushChildren(repository, image)
		if !hasPins && attempt%2 == 0 {
			require.NoError(f.t, distribution.ExpirePins(f.t.Context(), f.Nodes[0].Metadata, image.children[1].Digest))
		}
		result := f.putManifest(repository, "latest", image)
		if !hasPins && result.status != http.StatusCreated {
			result.requireError(ocihttp.ManifestBlobUnknown, "")
			continue
		}
		result.requireStatus(http.StatusCreated)
		acknowledgedCount++
		f.collectGarbage()
		f.requireTagged(repository, "latest", image)
		require.Equal(f.t, map[string]string{"base": generateText(100), "file": generateText(seed)}, f.readFiles(repository+":latest", "amd64"))
		f.sendRequest(http.MethodDelete, image.getPath(repository), nil).requireStatus(http.StatusAccepted)
	}
}

func (f fixture) listPacks(excluded ...uuid.UUID) []uuid.UUID {
	records, err := f.Nodes[0].Packs.ListPacks(f.t.Context())
	require.NoError(f.t, err)
	return slices.DeleteFunc(catalog.ListIDs(records), func(id uuid.UUID) bool { return slices.Contains(excluded, id) })
}

// condemnPacks leaves packs as a collection does that is interrupted before it has copied their objects.
func (f fixture) condemnPacks(ids ...uuid.UUID) {
	require.NoError(f.t, f.Nodes[0].Packs.Catalog().Condemn(f.t.Context(), ids))
}

func (f fixture) removePacks(ids ...uuid.UUID) {
	f.condemnPacks(ids...)
	require.NoError(f.t, f.Nodes[0].Packs.Catalog().RemoveCondemned(f.t.Context(), ids))
}

func TestImageInCondemnedPacksIsPresent(t *testing.T) {
	f := newFixture(t, 3)
	image := f.buildSimpleImage(1)
	f.pushImage("app", "latest", image)
	for _, repository := range []string{"original", "converted"} {
		f.condemnPacks(f.listPacks()...)
		for _, named := range append([]content{image}, image.children...) {
			f.sendRequest(http.MethodHead, named.getPath("app"), nil).requireStatus(http.StatusOK)
		}
		f.putManifest(repository, "latest", f.buildIndex(image)).requireStatus(http.StatusCreated)
		f.collectGarbage()
		f.requireTagged(repository, "latest", f.buildIndex(image))
	}
}

func TestDryRunCountsConvertedAndDeletedLayers(t *testing.T) {
	f := newFixture(t, 1)
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
	f.pushImage("app", "latest", f.buildSimpleImage(1))
	f.pushImage("other", "latest", f.buildSimpleImage(2))
	f.sendRequest(http.MethodDelete, "/v2/other/manifests/latest", nil).requireStatus(http.StatusAccepted)
	estimate := callRoute(f, protocol.CollectGarbage, protocol.CollectionRequest{IsDryRun: true})
	actual := f.collectGarbage()
	require.InEpsilon(t, actual.FreedBytes, estimate.FreedBytes, 0.1, "estimate %+v, actual %+v", estimate, actual)
}

func TestPinsHoldWhileReleasesDiffer(t *testing.T) {
	const wallClockField, uptimeField = 11, 13
	f := newFixture(t, 1)
	store, image := f.Nodes[0].Metadata, f.buildSimpleImage(1)
	metadatatest.AdvanceUptime(t, store, 48*time.Hour)
	f.pushChildren("app", image)

	// Release 1 reads only the first field, and drops the second.
	records, _, err := f.getRecordTable().List(t.Context(), "blob/")
	require.NoError(t, err)
	for _, stored := range records {
		var unixTime int64
		require.NoError(t, protocol.Unmarshal(stored.Value[wallClockField], &unixTime))
		require.WithinDuration(t, time.Now(), time.Unix(unixTime, 0), time.Hour)
		f.deleteField(stored.Key, uptimeField)
	}

	f.collectGarbage()
	require.Positive(t, f.getStoredSize())
	metadatatest.AdvanceUptime(t, store, 24*time.Hour)
	f.collectGarbage()
	testenv.WaitUntil(t, func() bool { return f.getStoredSize() == 0 })
}

func TestGeneratedImageUsesNoGarbage(t *testing.T) {
	f := newFixture(t, 1)
	f.pushNatively(ocitest.BuildSource(t, f.buildLayer("file", 1)), "app:latest")
	versionPacks := f.listPacks()
	f.pullManifest("app", "latest")
	garbage := f.listPacks(versionPacks...)
	records, _, err := f.getRecordTable().List(t.Context(), "")
	require.NoError(t, err)
	for _, dead := range records {
		f.deleteRecord(dead.Key)
	}

	// A collection may remove those packs at any time before the new image is recorded.
	generated := f.pullManifest("app", "latest")
	f.removePacks(garbage...)
	f.requirePullable("app", generated)
}
