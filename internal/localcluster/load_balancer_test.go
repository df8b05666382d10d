package localcluster_test

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/relay"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestSiteBehindALoadBalancerLeavesAHungNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir())
	var connectionCount atomic.Int32
	endpoint, err := relay.Listen(t.Context(), "127.0.0.1:0", func(connection net.Conn) {
		node := c.Nodes[0]
		if connectionCount.Add(1) > 3 {
			node = c.Nodes[1]
		}
		copyBytes := func(output io.Writer, input io.Reader) { _, _ = io.Copy(output, input) }
		relay.ForwardConnection(connection, node.Endpoint, copyBytes, copyBytes)
	})
	require.NoError(t, err)
	robot := c.newRobot("robot", strings.TrimSpace(c.requireSuccess("token", "create", "--site", "depot")), endpoint)
	robot.startAgent()
	waitForImage(c.pushFile("first", "app:stable"), robot)
	testenv.WaitUntil(t, func() bool { return connectionCount.Load() > 3 })

	require.NoError(t, syscall.Kill(c.Nodes[0].PID, syscall.SIGSTOP))
	defer func() { require.NoError(t, syscall.Kill(c.Nodes[0].PID, syscall.SIGCONT)) }()
	testenv.WaitUntil(t, func() bool { return connectionCount.Load() > 4 }) // It ends before the next heartbeat.
	waitForImage(c.pushFile("second", "app:stable"), robot)
}
