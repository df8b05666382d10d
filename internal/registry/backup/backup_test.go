package backup_test

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// blobService keeps one object alive through a table that package backup does not know.
type blobService struct {
	node *server.Node
	// afterListing runs once, at the end of the next ListRoots.
	afterListing atomic.Pointer[func() error]
}

func (s *blobService) getTable() *kv.Table[object.Digest] {
	return kv.NewTable[object.Digest](s.node.Metadata.KV, "test-blobs")
}

func (s *blobService) setBlob(ctx context.Context, content string) error {
	writer := s.node.Packs.NewWriter()
	defer writer.Close()
	info, err := writer.PutObject(ctx, strings.NewReader(content))
	if err = errors.Join(err, writer.Commit(ctx)); err == nil {
		_, err = s.getTable().Update(ctx, "blob", func(object.Digest) object.Digest { return info.Digest })
	}
	return err
}

func (*blobService) ExpireRoots(context.Context) error { return nil }

func (s *blobService) ListRoots(ctx context.Context) (gc.Roots, error) {
	record, err := s.getTable().Get(ctx, "blob")
	if run := s.afterListing.Swap(nil); run != nil {
		err = errors.Join(err, (*run)())
	}
	return gc.Roots{Objects: []object.Digest{record.Value}}, err
}

func TestBackupContinuesAfterItsRootIsCollected(t *testing.T) {
	t.Parallel()
	cluster, directory, ctx := servertest.Start(t, 1), backup.OpenDirectory(t.TempDir()), t.Context()
	service := &blobService{node: cluster.Nodes[0]}
	require.NoError(t, service.setBlob(ctx, "first"))
	service.node.Collector.AddRootProvider(service)
	service.afterListing.Store(new(func() error {
		setErr := service.setBlob(ctx, "second")
		_, collectErr := service.node.Collector.CollectGarbage(ctx, protocol.CollectionRequest{})
		return errors.Join(setErr, collectErr)
	}))
	_, err := directory.CreateSnapshot(ctx, cluster.NewClient(cluster.AdminToken))
	require.NoError(t, err)

	cluster.StopNode(0)
	cluster.DataDirectories[0] += "-restored"
	cluster.StartEmpty()
	_, err = directory.Restore(ctx, cluster.NewClientConfig(cluster.AdminToken), backup.RestoreOptions{})
	require.NoError(t, err)
	roots, err := (&blobService{node: cluster.Nodes[0]}).ListRoots(ctx)
	require.NoError(t, err)
	actual, err := object.ReadAll(ctx, cluster.Nodes[0].Packs, roots.Objects[0], 100)
	require.NoError(t, err)
	require.Equal(t, "second", string(actual))
}

func TestBackupFinishesAlthoughEachExportIsCollected(t *testing.T) {
	t.Parallel()
	cluster, directory, ctx := servertest.Start(t, 1), backup.OpenDirectory(t.TempDir()), t.Context()
	service := &blobService{node: cluster.Nodes[0]}
	require.NoError(t, service.setBlob(ctx, "0"))
	service.node.Collector.AddRootProvider(service)
	var exportCount atomic.Int64
	var replaceAndCollect func() error
	replaceAndCollect = func() error {
		setErr := service.setBlob(ctx, strconv.FormatInt(exportCount.Add(1), 10))
		_, collectErr := service.node.Collector.CollectGarbage(ctx, protocol.CollectionRequest{})
		service.afterListing.Store(&replaceAndCollect)
		return errors.Join(setErr, collectErr)
	}
	service.afterListing.Store(&replaceAndCollect)

	result, err := directory.CreateSnapshot(ctx, cluster.NewClient(cluster.AdminToken))
	require.NoError(t, err)
	require.EqualValues(t, 2, exportCount.Load())
	objects, err := directory.OpenLatestObjects(ctx)
	require.NoError(t, err)
	defer objects.Close()
	_, err = object.ReadAll(ctx, objects, object.ComputeDigest([]byte("1")), 100)
	require.NoError(t, err, "snapshot %d lacks the blob of the second export", result.Number)
}
