package agent_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusalAppliesOnlyToItsOwnRequest(t *testing.T) {
	t.Parallel()
	const candidateTag = "ci/app:candidate"
	for name, test := range map[string]struct {
		reference  string
		robotIndex int
	}{
		"another repository on a peer":         {followedTag, 0},
		"another repository on the same robot": {followedTag, 1},
		"the same version on a peer":           {candidateTag, 0},
		"the same version on the same robot":   {candidateTag, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			robots := []*testRobot{s.newRobot().startAgent()}
			robots = append(robots, s.newRobot().startAgent("--follow", candidateTag, robots[0].formatPeersFlag()))
			directory := t.TempDir()
			writeTree(t, directory, firstBuild)
			s.runAdmin("uplink", "pause", "depot")
			digest := s.pushSource("rootfs:"+directory, candidateTag)
			robots[1].waitForStallReason("paused")
			s.runAdmin("tag", "delete", candidateTag)
			s.runAdmin("image", "delete", "ci/app@"+digest.String())
			s.runAdmin("uplink", "resume", "depot")
			robots[1].waitForStallReason("not found")

			require.Equal(t, digest, s.pushSource("rootfs:"+directory, test.reference))
			require.Equal(t, digest, robots[test.robotIndex].pullImage(test.reference).Digest)
		})
	}
}
