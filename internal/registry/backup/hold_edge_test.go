package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestHoldAppliesThroughAnEdge(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	tokens := []string{f.CreateToken(protocol.ScopePull, ""), f.EnrollRobot("depot", "picker").Token}
	f.createSnapshot()
	f.replaceCluster()
	f.restoreWithoutConfirmation(0)
	f.Endpoints[0] = f.AddEdge("edge").Endpoint

	for _, token := range tokens {
		for _, pattern := range []string{protocol.Resolve.Pattern(), protocol.StreamSegments.Pattern(), protocol.OpenChannel.Pattern()} {
			require.Contains(t, f.readResponse(token, pattern), "wisp backup confirm", pattern)
		}
	}
	require.True(t, f.confirmRestore())
	require.NoError(t, f.resolveTag(tokens[1]))
}
