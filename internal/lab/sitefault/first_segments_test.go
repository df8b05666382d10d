package sitefault_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestFirstSegmentsNeedNoCreditAndCrossOnce(t *testing.T) {
	t.Parallel()
	const addedBytes = 200_000
	s := newSiteWithUplink(t, testenv.BuildWisp, link.Conditions{BitsPerSecond: 16e6, Delay: 100 * time.Millisecond}, testTimeout)
	leader := s.startRobot("")
	s.installOldBuild()
	require.NoError(t, s.site.WaitForIdleUplink(s.lifetime, 3*time.Second))

	initial, nodes := s.site.Uplink().Traffic(), s.testbed.Network.DataCenter().Hosts()
	s.testbed.Network.SetBlocked([]*link.Host{leader.Host}, nodes, true)
	s.releaseImage(fileSizes{"library": 4 * mebibyte, "model": addedBytes})
	require.Eventually(t, func() bool { return s.site.Uplink().Traffic().Sub(initial).Down.DatagramBytes > protocol.SegmentSize }, time.Minute, pollInterval)
	s.testbed.Network.HealPartitions()

	s.requireImage(leader)
	require.Less(t, s.countPayload(), int64(addedBytes+protocol.SegmentSize))
}
