package lease

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestRefusedAgentOfRelease3RarelyReconnects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusals release3Refusals
		connectionCount := 0
		for startTime := time.Now(); time.Since(startTime) < 24*time.Hour; {
			answer := protocol.ConvertError(refusals.deferRefusal(protocol.NewRelease3Refusal("depot")))
			require.Contains(t, answer.Message, "activation policy")
			if time.Sleep(answer.RetryAfter); answer.Code == protocol.CodeForbidden {
				connectionCount++
				time.Sleep(10 * time.Second)
			}
		}
		require.InDelta(t, 300, connectionCount, 50)
	})
}
