package gc_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

func TestTagWithoutVersionRecordIsReportedAndMovable(t *testing.T) {
	f := newFixture(t, 1)
	store, tag, lost := f.Nodes[0].Metadata, protocol.Reference{Repository: testRepository, Tag: "stable"}, f.newImage(1)
	require.NoError(t, f.tryPush(lost, tag))
	_, err := store.KV.Commit(t.Context(), kv.Transaction{Then: []kv.Operation{store.Versions.Table().Delete(lost.Reference(testRepository).String())}})
	require.NoError(t, err)
	f.collectGarbage()

	damaged := callRoute(f, protocol.CheckStorage, protocol.Empty{}).DamagedVersions
	require.Len(t, damaged, 1)
	require.Equal(t, lost.Reference(testRepository), damaged[0].Reference)
	require.Contains(t, damaged[0].Error, tag.String())
	_, err = client.Call(t.Context(), f.admin, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: tag, Target: tag})
	require.ErrorContains(t, err, "names the deleted version")

	callRoute(f, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: f.pushImage(f.newImage(2)).Reference(testRepository), Target: tag})
	f.requireIntact(1)
}

func TestRetentionFollowsPolicyThatChangesDuringCollection(t *testing.T) {
	f := newFixture(t, 1)
	f.pushImage(f.newImage(1))
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
	changePolicy := sync.OnceValue(func() error {
		_, err := client.Call(t.Context(), f.admin, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: testRepository, KeepLast: 1})
		return err
	})
	// A collection lists the roots after it has read the policies.
	f.Nodes[0].Collector.AddRootProvider(gc.ImageLister(func(context.Context) ([]object.Digest, error) { return nil, changePolicy() }))
	require.Empty(t, f.collectGarbage().DeletedVersions)
	f.requireIntact(1)
}

func TestRetentionDeletesNothingWhileAReportIsUnsaved(t *testing.T) {
	f := newFixture(t, 1)
	f.pushImage(f.newImage(1))
	f.Nodes[0].Collector.AddRootProvider(gc.ImageLister(func(context.Context) ([]object.Digest, error) { return nil, metadata.ErrUnsavedReport }))
	f.collectGarbage()

	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
	_, err := client.Call(t.Context(), f.admin, protocol.CollectGarbage, protocol.CollectionRequest{})
	require.ErrorContains(t, err, "retention cannot tell which versions are in use")
	f.requireIntact(1)
}
