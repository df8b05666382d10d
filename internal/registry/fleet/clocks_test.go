package fleet

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockThatNoOtherConfirmsIsReported(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		service := &Service{activity: newActivityTable("a")}
		require.NoError(t, service.CheckClocks(), "the cluster has one node")
		second, third := service.activity.getNodeLocked("b"), service.activity.getNodeLocked("c")
		second.endpoint, third.endpoint = "b", "c"
		require.ErrorContains(t, service.CheckClocks(), "not yet compared")
		time.Sleep(nodeTimeout)
		require.NoError(t, service.CheckClocks(), "a forced quorum has one node")

		second.nodeTime, second.pollTime = time.Now().Add(time.Second), time.Now()
		require.NoError(t, service.CheckClocks())
		second.nodeTime = time.Now().Add(6 * time.Hour)
		require.ErrorContains(t, service.CheckClocks(), "differ by 6h")
		third.nodeTime, third.pollTime = second.nodeTime, time.Now()
		require.NoError(t, service.CheckClocks())
		require.Equal(t, second.nodeTime, service.Now())
	})
}
