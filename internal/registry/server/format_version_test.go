package server_test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestNodeRefusesMetadataOfLaterVersion(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	_, err := kv.NewTable[int](cluster.Nodes[0].Metadata.KV, "format").Update(t.Context(), "version", func(int) int { return metadata.FormatVersion + 1 })
	require.NoError(t, err)
	cluster.StopNode(0)
	_, err = server.Start(t.Context(), cluster.Configs[0], cluster.DataDirectories[0], slog.Default())
	require.ErrorContains(t, err, "expected format version 5, actual format version 6")
}
