package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestDamagedConditionChangesNoAnswer(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		comparedValue, expected string
		elseWrites              []clientv3.Op
	}{
		"rejected only by the damaged member":  {"intact-0", "new", []clientv3.Op{clientv3.OpPut("outcome", "rejected")}},
		"skipped only by the damaged member":   {"intact-0", "new", nil},
		"committed only by the damaged member": {"intact-1", "old", []clientv3.Op{clientv3.OpPut("outcome", "rejected")}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3)
			c.execute(0, clientv3.OpPut("condition", "intact-0"))
			c.waitForStoredChecksums()
			c.execute(0, clientv3.OpPut("tag", "old")) // This also evicts the condition from etcd's read buffer.
			c.waitForStoredChecksums()

			flipMatches(t, c.findFile(2, databasePattern), "intact-0")
			condition := clientv3.Compare(clientv3.Value("condition"), "=", test.comparedValue)
			c.execute(0, clientv3.OpTxn([]clientv3.Cmp{condition}, []clientv3.Op{clientv3.OpPut("tag", "new")}, test.elseWrites))
			require.Equal(t, test.expected, string(c.execute(2, clientv3.OpGet("tag")).Get().Kvs[0].Value))
		})
	}
}

func TestMemberWithoutConfirmationsLeavesClientsToOthers(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	reconnect := c.disconnectMember(2)
	c.execute(0, clientv3.OpPut("key", "value"))
	require.Eventually(t, func() bool { return c.members[2].WatchSpeed().Err() != nil }, testTimeout, stepInterval)

	reconnect()
	require.Eventually(t, func() bool { return c.members[2].WatchSpeed().Err() == nil }, testTimeout, stepInterval)
}
