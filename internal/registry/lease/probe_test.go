package lease

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

func TestProbeRequestKeepsEveryFieldOnTheWire(t *testing.T) {
	t.Parallel()
	expected := probeRequest{ChallengerAddresses: []string{"address"}, Timeout: time.Second, Elapsed: time.Minute}
	var actual probeRequest
	require.NoError(t, protocol.Unmarshal(protocol.Marshal(expected), &actual))
	require.Equal(t, expected, actual)
}

func TestProbeIsShortestAfterDownloadRequestsStop(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var activity downloadActivity
		require.Equal(t, idleProbeTimeout-minProbeTimeout, activity.abortIfSilent(minProbeTimeout))
		require.Zero(t, activity.abortIfSilent(idleProbeTimeout))
		activity.recordRequest(t.Context())
		require.Equal(t, requestTimeout, activity.abortIfSilent(idleProbeTimeout))
		time.Sleep(requestTimeout)
		require.Zero(t, activity.abortIfSilent(minProbeTimeout))
	})
}

func TestLateRequestsOnParallelConnectionsDoNotExtendProbe(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var activity downloadActivity
		recordRequests := func(requestCount int) {
			for range requestCount {
				activity.sockets.Store(&transport.Socket{TCPConn: &net.TCPConn{}}, true)
				activity.recordRequest(t.Context())
			}
		}
		recordRequests(5)
		time.Sleep(requestTimeout)
		recordRequests(maxLateRequestCount)
		require.Equal(t, requestTimeout, activity.measureSilenceLocked())
		recordRequests(1)
		require.Zero(t, activity.measureSilenceLocked())
	})
}

func TestIdleDownloadActivityIsDeleted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var service Sender
		robot := robotID{"site", "robot"}
		for range 3 {
			service.getDownloadActivity(robot).recordRequest(t.Context())
			time.Sleep(activityIdleTimeout - time.Second)
			_, found := service.downloads.Load(robot)
			require.True(t, found)
		}
		time.Sleep(2 * activityIdleTimeout)
		_, found := service.downloads.Load(robot)
		require.False(t, found)
	})
}
