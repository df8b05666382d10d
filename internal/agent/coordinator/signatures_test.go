package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestLeaderReadsMissingSignaturesAtGrowingIntervals(t *testing.T) {
	var cache signatureCache
	start := time.Now()
	readCount, latestRead := 0, time.Duration(0)
	for elapsed := time.Duration(0); elapsed < 24*time.Hour; elapsed += time.Second {
		if _, isDue := cache.beginRead(protocol.Reference{Repository: "app"}, start.Add(elapsed)); isDue {
			require.LessOrEqual(t, elapsed-latestRead, min(elapsed/8+time.Second, 5*time.Minute))
			readCount, latestRead = readCount+1, elapsed
		}
	}
	require.InDelta(t, 335, readCount, 15)
}
