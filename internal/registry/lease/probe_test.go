package lease

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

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
