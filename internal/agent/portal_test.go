package agent_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/relay"
)

// startCaptivePortal sends the robot's connections to a server with a self-signed certificate while isCaptive is set.
func (r *testRobot) startCaptivePortal() (isCaptive *atomic.Bool) {
	portal := httptest.NewUnstartedServer(http.NotFoundHandler())
	portal.EnableHTTP2 = true
	portal.StartTLS()
	r.site.Cleanup(portal.Close)
	isCaptive = new(atomic.Bool)
	isCaptive.Store(true)

	var err error
	r.endpoint, err = relay.Listen(r.site.Context(), "127.0.0.1:0", func(connection net.Conn) {
		if isCaptive.Load() {
			relay.ForwardConnection(connection, portal.URL, r.forwardBytes, r.forwardBytes)
		} else {
			r.proxyConnection(connection)
		}
	})
	require.NoError(r.site, err)
	return isCaptive
}

func TestAgentRetriesEnrollmentBehindACaptivePortal(t *testing.T) {
	const expectedReason = "failed to verify certificate"
	s := startSite(t)
	robot := s.newRobot()
	isCaptive := robot.startCaptivePortal()
	_, err := robot.runCommand("pull", followedTag)
	require.ErrorContains(t, err, expectedReason)

	robot.startProcess("--follow", followedTag, "--name", "old")
	s.waitUntil("the log has the reason", func() bool {
		log, err := os.ReadFile(robot.logPath)
		return err == nil && strings.Contains(string(log), expectedReason)
	})
	s.waitUntil("the status has the reason", func() bool { return strings.Contains(robot.getStatus().StallReason, expectedReason) })
	isCaptive.Store(false)
	s.waitUntil("the robot has enrolled", func() bool { return robot.getStatus().Name == "old" })

	robot.stopAgent(syscall.SIGTERM)
	isCaptive.Store(true)
	require.Equal(t, "old", robot.startAgent("--follow", followedTag, "--name", "new").getStatus().Name)
	isCaptive.Store(false)
	s.waitUntil("the robot has enrolled again", func() bool { return robot.getStatus().Name == "new" })
}
