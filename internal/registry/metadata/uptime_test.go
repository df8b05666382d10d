package metadata_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestIntervalThatTwoNodesMeasureCountsOnce(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartBackend(t)
	first, second := metadatatest.OpenStore(t, backend, "node1"), metadatatest.OpenStore(t, backend, "node2")

	require.NoError(t, metadata.CountUptime(first.Clock, t.Context(), func(ctx context.Context) (time.Duration, error) {
		return time.Hour, metadata.CountUptime(second.Clock, ctx, func(context.Context) (time.Duration, error) { return time.Second, nil })
	}))

	actual, err := first.Clock.GetUptime(t.Context())
	require.NoError(t, err)
	require.Equal(t, time.Second, actual)
}
