package localcluster_test

import (
	"encoding/json"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestRaftListenerSurvivesTheDescriptorLimit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	var status protocol.ClusterStatus
	require.NoError(t, json.Unmarshal([]byte(cluster.requireSuccess("cluster", "status", "--json")), &status))

	var limit unix.Rlimit
	require.NoError(t, unix.Prlimit(cluster.Nodes[0].PID, unix.RLIMIT_NOFILE, nil, &limit))
	require.NoError(t, unix.Prlimit(cluster.Nodes[0].PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}, nil))
	connection, err := net.Dial("tcp", status.Nodes[0].RaftAddress)
	require.NoError(t, err)
	defer connection.Close()
	time.Sleep(time.Second) // accept(2) fails with EMFILE meanwhile.
	require.NoError(t, unix.Prlimit(cluster.Nodes[0].PID, unix.RLIMIT_NOFILE, &limit, nil))

	for _, node := range []int{1, 2, 0} {
		cluster.stopNode(cluster.Nodes[node])
		cluster.startNode(cluster.Nodes[node])
		cluster.waitUntilHealthy()
	}
}
