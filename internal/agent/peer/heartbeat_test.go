package peer

import (
	"net/netip"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
)

func TestUpdateRateOfOneFollowerIsIndependentOfSiteSize(t *testing.T) {
	t.Parallel()
	for siteSize := 2; siteSize <= 100; siteSize++ {
		toLeader, toFollower := selectHeartbeat(siteSize, true, true), selectHeartbeat(siteSize, true, false)
		require.Equal(t, activeHeartbeat, toLeader)
		require.Less(t, float64(siteSize-2)/toFollower.interval.Seconds(), 4.0)
		require.Greater(t, toFollower.timeout*suspectStepCount/stepCount, toFollower.interval)
	}
}

func TestTimeoutFollowsRoundTrip(t *testing.T) {
	t.Parallel()
	require.Equal(t, leaderHeartbeat.timeout, extendTimeout(leaderHeartbeat.timeout, 20*time.Millisecond))
	require.Greater(t, extendTimeout(leaderHeartbeat.timeout, 400*time.Millisecond), 5*time.Second)
	require.Less(t, extendTimeout(leaderHeartbeat.timeout, time.Hour), 15*time.Second)
}

func FuzzBuildReply(f *testing.F) {
	const service, expected = "_wisp-0123456789._tcp.local.", "10.1.0.1:7420"
	query, err := new(dns.Msg).SetQuestion(service, dns.TypePTR).Pack()
	require.NoError(f, err)
	require.NotNil(f, buildReply(query, service, netip.MustParseAddrPort(expected)))
	f.Add(query)
	f.Fuzz(func(t *testing.T, packet []byte) {
		if encoded := buildReply(packet, service, netip.MustParseAddrPort(expected)); encoded != nil {
			var reply dns.Msg
			require.NoError(t, reply.Unpack(encoded))
			require.Equal(t, expected, findAddress(reply.Answer))
		}
	})
}

func TestRepeatedLossesCountAsCongestionUntilTheyEnd(t *testing.T) {
	t.Parallel()
	var losses lossEstimator
	startTime := time.Now()
	require.Zero(t, losses.updateDelay(startTime, 5))
	losses.updateDelay(startTime.Add(time.Second), 6)
	require.Greater(t, losses.updateDelay(startTime.Add(2*time.Second), 7), idleRoundTrip)
	require.Zero(t, losses.updateDelay(startTime.Add(20*time.Second), 7))
}
