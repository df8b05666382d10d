package archive_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client/archive"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestRemoteDestinationIsRefused(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"s3://bucket/app", "user@host:app"} {
		_, err := archive.Saver{}.Save(t.Context(), protocol.Reference{Repository: "app", Tag: "stable"}, directory)
		require.ErrorContains(t, err, "is not a local path")
	}
}
