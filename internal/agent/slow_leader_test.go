package agent_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlowLeaderYieldsWithoutRepeatingBytes(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(2)
	robots[0].isRadioWeak.Store(true)
	s.requireImage(followedTag, s.pushImage(followedTag, largeBuild), largeBuild, robots...)
	s.requireUplinkBytes(18 * mebibyte)
	require.True(t, robots[1].getStatus().IsSiteLeader)
}
