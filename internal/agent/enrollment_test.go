package agent_test

import (
	"crypto/tls"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// requireRollout pushes a new build, and requires that "wisp rollout wait" counts exactly robots, which then hold it.
func (s *testSite) requireRollout(build string, robots ...*testRobot) {
	s.Helper()
	digest := s.pushImage(followedTag, fileSizes{build: 100})
	status := decodeJSON[protocol.RolloutStatus](s, s.runAdmin("rollout", "wait", followedTag, "--active", "--json"))
	require.Equal(s, len(robots), status.RobotCount)
	for _, robot := range robots {
		require.Equal(s, digest, robot.getStatus().Images[0].Digest)
	}
}

func (s *testSite) waitForRobotCount(expected int) {
	s.Helper()
	s.waitUntil("the robots are listed", func() bool { return len(s.getFleetStatus().Robots) == expected })
}

func TestRenamedMovedWipedAndRemovedRobotsBlockNoRollout(t *testing.T) {
	s := startSite(t)
	peer, robot := s.startAgents(1)[0], s.newRobot().startAgent("--follow", followedTag, "--name", "old")
	s.requireRollout("first", peer, robot)
	restart := func(change func()) {
		robot.stopAgent(syscall.SIGTERM)
		change()
		robot.startAgent("--follow", followedTag, "--name", "new")
	}

	restart(func() {})
	s.requireRollout("renamed", peer, robot)
	restart(func() { require.NoError(t, os.RemoveAll(filepath.Join(robot.directory, "agent"))) })
	s.requireRollout("wiped", peer, robot)
	restart(func() { robot.token = strings.TrimSpace(s.runAdmin("token", "create", "--site", "harbor")) })
	s.requireRollout("moved", peer, robot)

	restart(func() {
		s.pushImage(followedTag, fileSizes{"missed": 100})
		s.waitUntil("the rollout names the robot and the reason", func() bool {
			return strings.Contains(s.runAdmin("rollout", "status", followedTag), "new at harbor: offline")
		})
		s.requireAdminError("new at harbor: offline", "rollout", "wait", followedTag, "--timeout", "3s")
		s.runAdmin("robot", "remove", "new", "--site", "harbor")
		s.requireRollout("removed", peer)
		robot.token = ""
	})
	s.waitForRobotCount(2)
	s.requireRollout("returned", peer, robot)
	require.Equal(t, "development", s.getFleetStatus().Robots[1].AgentVersion)
}

func TestCopiesOfADataDirectoryEnrollSeparately(t *testing.T) {
	t.Parallel()
	for _, detection := range []string{"at the start", "by a peer", "by the registry", "without a site token"} {
		t.Run(detection, func(t *testing.T) {
			s := startSite(t)
			original, clone := s.newRobot().startAgent("--follow", followedTag), s.newRobot()
			s.requireRollout("first", original)
			original.stopAgent(syscall.SIGTERM)
			require.NoError(t, exec.Command("cp", "-aT", original.directory, clone.directory).Run())
			if detection != "at the start" { // With both directories at new paths, each looks as if it had been moved.
				require.NoError(t, os.Rename(original.directory, original.directory+"-moved"))
				original.directory += "-moved"
			}
			if detection == "without a site token" {
				original.token, clone.token = "", ""
			}

			arguments := []string{"--follow", followedTag}
			if original.startAgent(arguments...); detection == "by a peer" {
				arguments = append(arguments, original.formatPeersFlag())
			}
			clone.startAgent(arguments...)
			if detection == "without a site token" {
				s.waitUntil("the duplicate is reported", func() bool { return strings.Contains(s.getFleetStatus().Robots[0].Warning, "duplicate identity") })
				time.Sleep(5 * time.Second)
				log, err := os.ReadFile(s.cluster.Nodes[0].LogFile)
				require.NoError(t, err)
				require.Less(t, strings.Count(string(log), "site session started"), 14, "the copies take the lease from each other")
				return
			}
			s.waitForRobotCount(2)
			s.requireRollout("second", original, clone)
		})
	}
}

func TestEnrolledRobotStartsWithARevokedSiteToken(t *testing.T) {
	s := startSite(t)
	robot := s.newRobot().startAgent("--follow", followedTag)
	robot.stopAgent(syscall.SIGTERM)
	robot.token = strings.TrimSpace(s.runAdmin("token", "create", "--site", "depot"))
	s.runAdmin("token", "revoke", protocol.ComputeTokenID(protocol.HashToken(robot.token)))
	s.requireRollout("first", robot.startAgent("--follow", followedTag))
}

// startLoadBalancer returns the flags that send a robot through an HTTP proxy with one connection to the registry.
func (s *testSite) startLoadBalancer() []string {
	target, err := url.Parse(s.cluster.Nodes[0].Endpoint)
	require.NoError(s, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: s.cluster.ClientConfig.Roots}, ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	proxy.FlushInterval = -1
	server := httptest.NewUnstartedServer(proxy)
	server.EnableHTTP2 = true
	server.StartTLS()
	s.Cleanup(server.Close)

	caPath := filepath.Join(s.TempDir(), "ca.pem")
	require.NoError(s, os.WriteFile(caPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return []string{"--registry", server.URL, "--ca-file", caPath}
}

func TestSitesThatShareAConnectionAreMeteredSeparately(t *testing.T) {
	s := startSite(t)
	flags := s.startLoadBalancer()
	s.pushImage("app:small", fileSizes{"small": 100})
	s.pushImage(followedTag, fileSizes{"map": 2 * mebibyte})
	s.newRobot().startAgent(slices.Concat(flags, []string{"--follow", "app:small"})...)
	s.runAdmin("rollout", "wait", "app:small")
	harbor := s.newRobot()
	harbor.token = strings.TrimSpace(s.runAdmin("token", "create", "--site", "harbor"))
	harbor.startAgent(slices.Concat(flags, []string{"--follow", followedTag})...)
	s.runAdmin("rollout", "wait", followedTag)

	s.waitUntil("the download is metered", func() bool { return s.getFleetStatus().Sites[1].UplinkBytes > 2*mebibyte })
	sites := s.getFleetStatus().Sites
	require.Less(t, sites[0].UplinkBytes, int64(controlBytes))
	require.False(t, sites[0].IsOffline || sites[1].IsOffline)
}

func TestRefusedAgentStatesTheCauseAndEnrollsWithANewToken(t *testing.T) {
	s := startSite(t)
	robot, tokenPath := s.newRobot(), filepath.Join(t.TempDir(), "token")
	revoked := s.createToken("--scope", "site", "--site", "depot")
	s.runAdmin("token", "revoke", protocol.ComputeTokenID(protocol.HashToken(revoked)))
	require.NoError(t, os.WriteFile(tokenPath, []byte(revoked), 0o600))
	robot.startProcess("--follow", followedTag, "--token-file", tokenPath)
	robot.waitForStallReason("enroll with a site token")
	_, err := robot.runCommand("pull", followedTag)
	require.ErrorContains(t, err, "token")

	require.NoError(t, os.WriteFile(tokenPath, []byte(s.siteToken), 0o600))
	s.waitUntil("the agent has enrolled", func() bool { return robot.getStatus().Name != "" })
}
