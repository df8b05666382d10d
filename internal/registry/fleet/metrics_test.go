package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestRobotThatStartsAWithdrawnVersionIsNotUpToDate(t *testing.T) {
	f := newRolloutFleet(t, "push v1", "push v2")
	withdrawn := f.getStatus().Tags[0].Digest
	f.runCommands("rollback")
	event := f.getStatus().Tags[0].Event
	image := protocol.ImageStatus{Reference: stableTag, Digest: event.Version, Sequence: event.Sequence, ActiveDigest: withdrawn}
	f.openSession(f.robots["lab"], 0).HandleMessage(buildReport(protocol.RobotState{Images: []protocol.ImageStatus{image}}, f.robots["lab"]))

	tag := f.getStatus().Tags[0]
	require.Equal(t, []int{1, 1, 1, 0}, []int{tag.ReadyCount, tag.InactiveCount, tag.WithdrawnCount, tag.UpToDateCount})
}
