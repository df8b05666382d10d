package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

func TestKnownIssueRefusedRolloutChangeTakesEffectAtItsRepetition(t *testing.T) {
	f := newSelectionFleet(t)
	ctx := access.WithPrincipal(t.Context(), access.Principal{Scope: protocol.ScopeAdmin})
	change := protocol.RolloutChange{
		RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutPin, Tag: stableTag, Robots: []protocol.RobotRequest{{Site: "depot", Robot: "sorter"}},
	}
	_, err := f.changeRollout(ctx, change)
	require.True(t, protocol.HasCode(err, protocol.CodeNotFound), err)

	f.robots["sorter"] = f.addRobot("sorter")
	f.reportOwnVersions()
	_, err = f.changeRollout(ctx, change)
	testenv.ExpectFailure(t, protocol.HasCode(err, protocol.CodeNotFound), "error of the repetition:", err)
}
