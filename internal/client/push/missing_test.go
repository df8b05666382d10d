package push

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestSmallImageNeedsOneLookupAndLargeImageTwo(t *testing.T) {
	t.Parallel()
	for fileCount, expectedRequestCount := range map[int]int32{10: 1, maxSingleLookupCount: 2} {
		cluster := servertest.Start(t, 1)
		base := buildRandomLayer(t, 1, fileCount, 20)
		pushAndVerify(t, cluster, cluster.NewClient(cluster.AdminToken), ocitest.BuildSource(t, base))

		var requestCount atomic.Int32
		registry := interceptRoute(t, cluster, protocol.FindMissing.Path, func(_ int32, writer http.ResponseWriter, forward func(http.ResponseWriter)) {
			requestCount.Add(1)
			forward(writer)
		})
		source, err := ociimage.Open(t.Context(), ocitest.BuildSource(t, base, ocitest.BuildLayer(t, ocitest.NewFile("added", "content"))), "")
		require.NoError(t, err)
		t.Cleanup(func() { source.Close() })
		s := &session{registry: registry, target: testTarget}
		s.imported, err = (&ociimage.Importer{}).Import(t.Context(), source.Images, &s.pages)
		require.NoError(t, err)

		missing, err := s.findMissingByPage(t.Context())
		require.NoError(t, err)
		require.Equal(t, expectedRequestCount, requestCount.Load())
		require.Contains(t, missing, s.imported.Version)
		isMissing := map[object.Digest]bool{}
		for _, digest := range missing {
			isMissing[digest] = true
		}
		missingFiles, _ := takePendingObjects(s.imported.Files, isMissing)
		require.Equal(t, []object.Digest{object.ComputeDigest([]byte("content"))}, missingFiles)
	}
}
