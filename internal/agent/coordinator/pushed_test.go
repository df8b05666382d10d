package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestPushedPlanIncludesEarlyParts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		partCount int
		bases     []object.Digest
		isUsable  bool
	}{
		"all parts for other bases":  {3, []object.Digest{{1}}, true},
		"some parts":                 {4, nil, true},
		"some parts for other bases": {4, []object.Digest{{1}}, false},
	} {
		var c Coordinator
		plan := protocol.Signed[protocol.Plan]{Payload: protocol.Marshal(protocol.Plan{PartCount: test.partCount})}
		c.pushed.handleMessage(protocol.RegistryMessage{PromisedManifests: []object.Digest{{}}})
		c.pushed.handleMessage(protocol.RegistryMessage{Plan: &protocol.PushedPlan{EarlyParts: [][]byte{{1}}}})
		c.pushed.handleMessage(protocol.RegistryMessage{Plan: &protocol.PushedPlan{EarlyParts: [][]byte{{2}}}})
		c.pushed.handleMessage(protocol.RegistryMessage{Plan: &protocol.PushedPlan{Response: &protocol.PlanResponse{Plan: plan, Parts: [][]byte{{3}}}}})

		actual, isUsable := c.WaitForPushedPlan(t.Context(), protocol.PlanRequest{Bases: test.bases})
		require.Equal(t, [][]byte{{1}, {2}, {3}}, actual.Parts, name)
		require.Equal(t, test.isUsable, isUsable, name)
	}
}
