package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

func TestRefusedRolloutChangeIsRefusedAtItsRepetition(t *testing.T) {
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
	require.True(t, protocol.HasCode(err, protocol.CodeNotFound), err)

	change.RequestID = protocol.GenerateRequestID()
	expected, err := f.changeRollout(ctx, change)
	require.NoError(t, err)
	change.Robots[0].Robot = "removed" // The same request would name a robot that was removed meanwhile.
	actual, err := f.changeRollout(ctx, change)
	require.NoError(t, err)
	require.Equal(t, expected.Sequence, actual.Sequence)
}
