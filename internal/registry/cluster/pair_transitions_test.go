package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPairAdmitsNoNodeThatItCannotReach(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, excludeQuickly)
	c.stopMembers(2)
	c.waitForPair()
	member, err := NewMember(c.configs[2])
	require.NoError(t, err)
	member.startBackgroundTasks(t.Context())
	c.members[2] = member
	require.Never(t, func() bool { return member.instance.Load() != nil }, refusalTimeout, stepInterval)

	c.serveRoutes(2, member)
	c.waitUntilEqual()
}
