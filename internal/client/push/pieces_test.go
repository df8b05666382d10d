package push

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestPiecesYieldTheObjectsOfTheirBatch(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	registry := cluster.NewClient(cluster.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopePush, Repositories: []string{"robot/*"}}))
	contents := [][]byte{testenv.GenerateContent(1, 10), testenv.GenerateContent(2, 2*minBatchSize+1), testenv.GenerateContent(3, protocol.UploadChunkSize)}
	uploader := newUploader(t.Context(), registry, 1<<30, func(int64) {}, new(atomic.Int64))
	uploader.sendsPieces.Store(true)
	var digests []object.Digest
	require.NoError(t, uploader.runProducer(func(context.Context) (err error) {
		for _, content := range contents {
			digests = append(digests, object.ComputeDigest(content))
			err = errors.Join(err, uploader.addObject(object.ComputeInfo(content), bytes.NewReader(content)))
		}
		return err
	}))

	require.Empty(t, servertest.CallRoute(t, registry, protocol.FindMissing, protocol.MissingRequest{Digests: digests}).Digests)
	for index, digest := range digests {
		actual, err := object.ReadAll(t.Context(), cluster.Nodes[0].Packs, digest, object.MaxSize)
		require.NoError(t, err)
		require.Equal(t, contents[index], actual)
	}
	for _, chunk := range digests[:2] {
		_, err := client.Call(t.Context(), registry, protocol.JoinChunks, protocol.JoinRequest{Object: object.Info{Digest: object.Digest{1}, Size: 10}, Chunks: []object.Digest{chunk}})
		require.True(t, protocol.HasCode(err, protocol.CodeInvalid), "actual error: %v", err)
	}
}

func TestPushPassesALimitOnTheDurationOfRequests(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	// The first attempts stand for any request that has the whole file.
	config := newInterceptedConfig(t, cluster, protocol.UploadObjects.Path, func(requestNumber int32, writer http.ResponseWriter, forward func(http.ResponseWriter)) {
		if requestNumber <= maxBatchInterruptionCount {
			time.Sleep(1100 * time.Millisecond)
			panic(http.ErrAbortHandler)
		}
		forward(writer)
	})
	config.IsCommand = true
	registry, err := client.New(config)
	require.NoError(t, err)
	defer registry.Close()
	content := testenv.GenerateContent(1, 3*protocol.UploadChunkSize)
	uploader := newUploader(t.Context(), registry, 0, func(int64) {}, new(atomic.Int64))
	require.NoError(t, uploader.runProducer(func(context.Context) error {
		return uploader.addObject(object.ComputeInfo(content), bytes.NewReader(content))
	}))
	require.True(t, uploader.sendsPieces.Load())
	require.NoError(t, cluster.Nodes[0].Packs.VerifyObject(t.Context(), object.ComputeDigest(content)))
}
