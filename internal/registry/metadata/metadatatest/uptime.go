package metadatatest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// AdvanceUptime has the effect of running the cluster of store for duration.
func AdvanceUptime(t testing.TB, store *metadata.Store, duration time.Duration) {
	t.Helper()
	_, err := kv.NewTable[time.Duration](store.KV, "uptime").Update(t.Context(), "uptime", func(uptime time.Duration) time.Duration { return uptime + duration })
	require.NoError(t, err)
}
