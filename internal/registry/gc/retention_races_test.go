package gc_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// runAfterRetentionReads calls action whenever a collection has read everything that retention decides from.
func (f fixture) runAfterRetentionReads(action func() error) {
	f.Nodes[0].Collector.AddRootProvider(gc.ImageLister(func(context.Context) ([]object.Digest, error) { return nil, action() }))
}

// pushSmallImages returns count images, oldest first.
func (f fixture) pushSmallImages(count int) (images []gctest.Image) {
	for index := range count {
		images = append(images, f.pushImage(gctest.NewImage(f.t, nil, fmt.Append(nil, index))))
	}
	return images
}

func TestRetentionKeepsVersionThatMovesIntoKeepLast(t *testing.T) {
	t.Parallel()
	// The larger count exceeds the conditions of one transaction.
	for _, keepLast := range []int{1, 65} {
		for _, isDeletion := range []bool{true, false} {
			t.Run(fmt.Sprintf("keep_last=%d,is_deletion=%t", keepLast, isDeletion), func(t *testing.T) {
				f := newFixture(t, 1)
				images := f.pushSmallImages(keepLast + 2)
				callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*", KeepLast: uint32(keepLast)})
				newest := images[len(images)-1].Reference(testRepository)
				f.runAfterRetentionReads(sync.OnceValue(func() (err error) {
					if isDeletion {
						_, err = client.Call(t.Context(), f.admin, protocol.DeleteImage, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: newest})
						return err
					}
					tag := protocol.Reference{Repository: testRepository, Tag: "stable"}
					_, err = client.Call(t.Context(), f.admin, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: newest, Target: tag})
					return err
				}))
				require.Equal(t, []protocol.Reference{images[0].Reference(testRepository)}, f.collectGarbage().DeletedVersions)
			})
		}
	}
}

func TestRetentionKeepsVersionWhoseDownloadStartsDuringCollection(t *testing.T) {
	f := newFixture(t, 1)
	images := f.pushSmallImages(2)
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
	table := kv.NewTable[object.Digest](f.Nodes[0].Metadata.KV, "test-downloads")
	f.Nodes[0].Collector.AddRootProvider(gc.DownloadLister{
		ImageLister:      func(ctx context.Context) ([]object.Digest, error) { return kv.ListValues(ctx, table, "") },
		IfUnchangedSince: func(revision int64) kv.Condition { return table.IfNoPutAfter("", revision) },
	})
	f.runAfterRetentionReads(func() error {
		_, err := f.Nodes[0].Metadata.KV.Commit(t.Context(), kv.Transaction{Then: []kv.Operation{table.Put("depot", images[0].Reference(testRepository).Digest)}})
		return err
	})
	require.Equal(t, []protocol.Reference{images[1].Reference(testRepository)}, f.collectGarbage().DeletedVersions)
}

func TestVersionThatKeepsChangingDelaysNoOther(t *testing.T) {
	f := newFixture(t, 1)
	images := f.pushSmallImages(3)
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
	f.runAfterRetentionReads(func() error { return f.tryPush(images[0], images[0].Reference(testRepository)) })
	require.Len(t, f.collectGarbage().DeletedVersions, 2)
	f.requireIntact(1)
}
