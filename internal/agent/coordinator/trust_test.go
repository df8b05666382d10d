package coordinator

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
)

// A revoked leader with modified software publishes the same state as a healthy leader of an idle site.
func TestFollowersAskTheRegistryForRevocationsDaily(t *testing.T) {
	t.Parallel()
	for followerCount, expectedCount := range map[int]int{1: 30, 5: 6} {
		synctest.Test(t, func(t *testing.T) {
			c := &Coordinator{config: Config{Logger: slog.Default()}, snapshot: Snapshot{View: make(site.View, 1+followerCount)}}
			ctx, cancel := context.WithTimeout(t.Context(), 30*24*time.Hour+time.Minute)
			defer cancel()
			checkCount := 0
			c.runTrustChecks(ctx, func(context.Context) error { checkCount++; return nil })
			require.Equal(t, expectedCount, checkCount)
		})
	}
}
