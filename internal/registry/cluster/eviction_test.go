package cluster

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovedMemberDoesNotUseItsClosedDatabase(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	member := c.members[2]
	member.stop() // As for a removed node, no join replaces the instance.
	member.background.Wait()
	removed := member.instance.Load()
	require.Eventually(t, func() bool {
		instance := c.members[0].instance.Load()
		_ = changeMembership(t.Context(), instance, instance.RemoveMember, uint64(removed.MemberID()))
		return isClosed(removed.StopNotify())
	}, testTimeout, stepInterval)

	_, err := callEtcd(t.Context(), removed, func(context.Context) (struct{}, error) { return struct{}{}, nil })
	require.ErrorIs(t, err, errNoQuorum)
	require.ErrorIs(t, removed.scrubFiles(t.Context()), errNoQuorum)
}
