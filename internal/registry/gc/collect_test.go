package gc_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestCollectionFreesOnlyUnsharedFiles(t *testing.T) {
	f := newFixture(t, 3)
	deleted := f.pushImage(f.newImage(1, 2, 3))
	kept := f.pushImage(f.newImage(3, 4))
	require.Zero(t, f.collectGarbage().RemovedPackCount)
	f.deleteImage(deleted)

	require.Zero(t, callRoute(f, protocol.CollectGarbage, protocol.CollectionRequest{MinGarbagePercent: 90}).RemovedPackCount)
	predicted := callRoute(f, protocol.CollectGarbage, protocol.CollectionRequest{IsDryRun: true})
	actual := f.collectGarbage()
	require.InEpsilon(t, 2*fileSize, actual.FreedBytes, 0.02)
	require.Equal(t, predicted.FreedBytes, actual.FreedBytes)
	testenv.WaitUntil(f.t, func() bool { return f.measureReplicaBytes() < 3*2.1*fileSize })
	f.requireIntact(1)

	f.deleteImage(kept)
	f.collectGarbage()
	testenv.WaitUntil(f.t, func() bool { return len(f.listReplicaFiles()) == 0 })
}

func TestChunksOfLargeFilesAndConfigsSurvive(t *testing.T) {
	f := newFixture(t, 1)
	config, large := testenv.GenerateContent(1, 2*pack.ChunkSize+1), testenv.GenerateContent(2, 20*pack.ChunkSize)
	deleted := f.pushImage(gctest.NewImage(t, config, large))
	f.pushImage(gctest.NewImage(t, config, large[:5*pack.ChunkSize+1]))
	f.deleteImage(deleted)
	require.InEpsilon(t, 15*pack.ChunkSize, f.collectGarbage().FreedBytes, 0.01)
	f.requireIntact(1)
}

func TestDuplicatesAreFreed(t *testing.T) {
	f := newFixture(t, 1)
	image := f.pushImage(f.newImage(1))
	require.NoError(t, image.StoreObjects(t.Context(), f.Nodes[0].Packs, image.Digests))
	report := f.collectGarbage()
	require.Equal(t, 1, report.RemovedPackCount)
	require.Zero(t, report.CopiedBytes)
	f.requireIntact(1)
}

func TestCollectionFinishesInterruptedOneWithNodeDown(t *testing.T) {
	f := newFixture(t, 3)
	f.pushImage(f.newImage(1))
	f.waitForReplication()
	original := f.listReplicaFiles()
	f.retryOperation(func() error {
		records, err := f.Nodes[2].Packs.ListPacks(t.Context())
		return errors.Join(err, f.Nodes[2].Packs.Catalog().Condemn(t.Context(), catalog.ListIDs(records)))
	})
	f.StopNode(2)
	f.collectGarbage()
	f.requireIntact(1)
	f.StartStoppedNodes()
	f.waitForReplication()
	testenv.WaitUntil(f.t, func() bool {
		return !slices.ContainsFunc(f.listReplicaFiles(), func(path string) bool { return slices.Contains(original, path) })
	})
}

func (f fixture) uploadImage(pusher *client.Client, image gctest.Image) {
	var body bytes.Buffer
	encoder, err := zstd.NewWriter(&body)
	require.NoError(f.t, err)
	require.NoError(f.t, errors.Join(object.WriteStream(f.t.Context(), encoder, image.Objects, image.Digests...), encoder.Close()))
	openBody := func() io.Reader { return bytes.NewReader(body.Bytes()) }
	require.NoError(f.t, pusher.Do(f.t.Context(), protocol.UploadObjects.Path, openBody, func(io.Reader) error { return nil }))
}

func TestUploadIsKeptUntilItsConnectionCloses(t *testing.T) {
	f := newFixture(t, 1)
	pusher := f.NewClient(f.AdminToken)
	f.uploadImage(pusher, f.newImage(1))
	require.Zero(t, f.collectGarbage().RemovedPackCount)
	pusher.Close()
	testenv.WaitUntil(f.t, func() bool { return f.collectGarbage().RemovedPackCount == 1 })
}

func TestUploadThroughAnEdgeIsKeptUntilItsOwnConnectionCloses(t *testing.T) {
	f := newFixture(t, 1)
	edge, committed := f.AddEdge("edge"), f.newImage(2)
	pusher, other := edge.NewClient(t, f.AdminToken), edge.NewClient(t, f.AdminToken)
	f.uploadImage(pusher, f.newImage(1))
	f.uploadImage(other, committed)
	servertest.CallRoute(t, other, protocol.CommitVersion,
		protocol.CommitRequest{RequestID: protocol.GenerateRequestID(), Target: committed.Reference(testRepository), Version: committed.Version})
	require.Less(t, f.collectGarbage().FreedBytes, int64(fileSize))

	pusher.Close()
	testenv.WaitUntil(f.t, func() bool {
		servertest.CallRoute(t, other, protocol.GetTrust, protocol.Empty{}) // The edge's own connection stays open.
		return f.collectGarbage().FreedBytes >= fileSize
	})
}

func TestPushesThatReuseDeletedFilesSurviveTwoCollectors(t *testing.T) {
	f := newFixture(t, 3)
	ctx, stopCollectors := context.WithCancel(t.Context())
	var collectors errgroup.Group
	for _, node := range f.Nodes[1:] {
		collectors.Go(func() error {
			for ctx.Err() == nil {
				if _, err := node.Collector.CollectGarbage(t.Context(), protocol.CollectionRequest{}); err != nil && !protocol.IsRetryable(err) {
					return err
				}
			}
			return nil
		})
	}
	previous := f.pushImage(f.newImage(0))
	for round := range 12 {
		next := f.newImage(round%4, (round+1)%4, 100+round)
		testenv.WaitUntil(f.t, func() bool { return f.tryPush(next, next.Reference(testRepository)) == nil })
		f.deleteImage(previous)
		f.requireIntact(1)
		previous = next
	}
	stopCollectors()
	require.NoError(t, collectors.Wait())
	f.requireIntact(1)
}

func TestLostPageStopsCollectionUntilVersionIsPushedAgain(t *testing.T) {
	f := newFixture(t, 1)
	image := f.pushImage(f.newImage(1))
	require.NoError(t, os.Remove(f.listReplicaFiles()[0]))
	_, err := f.Nodes[0].Collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.ErrorContains(t, err, "run wisp fsck")

	f.pushImage(image)
	require.Equal(t, 1, f.collectGarbage().RemovedPackCount)
	f.waitForReplication()
	f.requireIntact(1)
}

func TestCheckNamesEveryVersionWithCorruptFile(t *testing.T) {
	f := newFixture(t, 1)
	first := f.pushImage(f.newImage(1))
	path := f.listReplicaFiles()[0]
	second := f.pushImage(f.newImage(1, 2))
	f.pushImage(f.newImage(2))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))

	report := callRoute(f, protocol.CheckStorage, protocol.Empty{})
	require.Equal(t, 1, report.CorruptReplicaCount)
	var damaged []object.Digest
	for _, version := range report.DamagedVersions {
		damaged = append(damaged, version.Reference.Digest)
	}
	require.ElementsMatch(t, []object.Digest{first.Version, second.Version}, damaged)

	f.pushImage(first)
	f.requireIntact(3)
	f.collectGarbage()
	f.waitForReplication()
	f.requireIntact(3)
}

type fixedRoots gc.Roots

func (*fixedRoots) ExpireRoots(context.Context) error { return nil }

func (r *fixedRoots) ListRoots(context.Context) (gc.Roots, error) { return gc.Roots(*r), nil }

func TestProviderRootsAreKeptAndChecked(t *testing.T) {
	f := newFixture(t, 1)
	node, image := f.Nodes[0], gctest.NewImage(t, nil, testenv.GenerateContent(1, 3*pack.ChunkSize))
	require.NoError(t, image.StoreObjects(t.Context(), node.Packs, image.Digests))
	roots := &fixedRoots{Objects: []object.Digest{image.Digests[0]}, CachedObjects: []object.Digest{object.ComputeDigest([]byte("absent"))}}
	collector := gc.NewService(node.Metadata, node.Packs, nil)
	collector.AddRootProvider(roots)
	_, err := collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.NoError(t, err)

	roots.Objects = append(roots.Objects, image.Version)
	report, err := collector.CheckStorage(t.Context(), protocol.Empty{})
	require.NoError(t, err)
	require.Equal(t, []object.Digest{image.Version}, report.DamagedBlobs)
}

func TestRetentionKeepsReportedVersionAndOneTaggedDuringTheRun(t *testing.T) {
	f := newFixture(t, 1)
	node := f.Nodes[0]
	expired, reported, tagged := f.pushImage(f.newImage(1)), f.pushImage(f.newImage(2)), f.pushImage(f.newImage(3))
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
	collector := gc.NewService(node.Metadata, node.Packs, nil)
	collector.AddRootProvider(gc.ImageLister(func(ctx context.Context) ([]object.Digest, error) {
		_, err := node.Metadata.Tags.SetTag(ctx, protocol.SetTagRequest{
			RequestID: protocol.GenerateRequestID(), Source: tagged.Reference(testRepository), Target: protocol.Reference{Repository: testRepository, Tag: "stable"},
		})
		return []object.Digest{reported.Version}, err
	}))
	report, err := collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.NoError(t, err)
	require.Equal(t, []protocol.Reference{expired.Reference(testRepository)}, report.DeletedVersions)
	f.requireIntact(2)
}

func TestCollectionDeletesTheLayerListingsOfRelease1(t *testing.T) {
	f := newFixture(t, 1)
	table := kv.NewTable[map[int]object.Digest](f.Nodes[0].Metadata.KV, "listings")
	_, err := table.CompareAndPut(t.Context(), "name", 0, map[int]object.Digest{1: {1}})
	require.NoError(t, err)

	f.collectGarbage()
	records, _, err := table.List(t.Context(), "")
	require.NoError(t, err)
	require.Empty(t, records)
}
