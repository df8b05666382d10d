package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestFleetStatusNeedsOneLinearizableReadAndStreamsHaveNoBarrier(t *testing.T) {
	t.Parallel()
	node := &Node{Metadata: metadatatest.NewStore(t)}
	for path, expected := range map[string]bool{protocol.GetFleetStatus.Path: true, protocol.StreamSegments.Path: false} {
		ctx, end := node.withReadBarrier(t.Context(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, nil))
		_, err := node.Metadata.KV.ReadRevision(ctx)
		require.NoError(t, err)
		require.Equal(t, expected, node.Metadata.KV.HasPassedBarrier(ctx), path)
		end()
	}
}
