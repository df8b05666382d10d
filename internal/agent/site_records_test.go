package agent_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
)

// requireUnchangedImage requires that expected stays ready for long enough that a wrong record would have been installed.
func (r *testRobot) requireUnchangedImage(expected object.Digest) {
	r.site.Helper()
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		require.Equal(r.site, expected, r.getStatus().Images[0].Digest)
	}
}

// restartWithoutUplink returns once the agent is connected to peers.
func (r *testRobot) restartWithoutUplink(peers ...*testRobot) {
	r.stopAgent(syscall.SIGTERM)
	r.isUplinkDown.Store(true)
	arguments := []string{"--follow", followedTag}
	for _, peer := range peers {
		arguments = append(arguments, peer.formatPeersFlag())
	}
	r.startAgent(arguments...)
	r.site.waitUntil("the agents are connected", func() bool { return r.getStatus().PeerCount == len(peers) })
}

// moveToSite enrolls the robot at a site without reading a tag there, and leaves its agent stopped.
func (r *testRobot) moveToSite(name string) {
	r.stopAgent(syscall.SIGTERM)
	r.token = strings.TrimSpace(r.site.runAdmin("token", "create", "--site", name))
	r.startAgent().stopAgent(syscall.SIGTERM)
}

// startPinnedAgents returns two agents that have the pin of their site, and the pinned version.
func (s *testSite) startPinnedAgents() (first, second *testRobot, pinned object.Digest) {
	pinned = s.pushImage(followedTag, firstBuild)
	s.runAdmin("rollout", "pin", followedTag, "--site", "depot")
	robots := s.startAgents(2)
	s.requireImage(followedTag, pinned, firstBuild, robots...)
	return robots[0], robots[1], pinned
}

func TestArchiveOnWipedRobotDoesNotUnpinItsPeers(t *testing.T) {
	s := startSite(t)
	untouched, wiped, pinned := s.startPinnedAgents()
	untouched.stopAgent(syscall.SIGTERM)
	wiped.stopAgent(syscall.SIGTERM)
	newer := s.pushImage(followedTag, secondBuild)
	directory, _ := s.saveArchive()

	wiped.isUplinkDown.Store(true)
	s.runAdmin("wipe", "--data-dir", wiped.directory)
	_, err := wiped.runCommand("archive", "load", directory)
	require.NoError(t, err)
	wiped.restartWithoutUplink()
	untouched.restartWithoutUplink(wiped)
	untouched.requireUnchangedImage(pinned)

	wiped.isUplinkDown.Store(false)
	s.requireImage(followedTag, pinned, firstBuild, wiped)
	s.runAdmin("rollout", "unpin", followedTag, "--site", "depot")
	s.requireImage(followedTag, newer, secondBuild, untouched, wiped)
}

func TestArchiveLoadAsksTheRegistryForAPin(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, firstBuild)
	s.runAdmin("rollout", "pin", followedTag, "--site", "depot")
	s.pushImage(followedTag, secondBuild)
	directory, _ := s.saveArchive()

	robot := s.newRobot()
	_, err := robot.runCommand("archive", "load", directory)
	require.NoError(t, err)
	require.Empty(t, robot.getStatus().Images)
}

func TestUnpinReachesRobotWhoseLeaderHasTheRecordOfAnArchive(t *testing.T) {
	s := startSite(t)
	follower, leader, _ := s.startPinnedAgents()
	follower.stopAgent(syscall.SIGTERM)
	leader.stopAgent(syscall.SIGTERM)
	s.runAdmin("rollout", "unpin", followedTag, "--site", "depot")
	expected := s.pushImage(followedTag, secondBuild)
	directory, _ := s.saveArchive()

	leader.isUplinkDown.Store(true)
	s.runAdmin("wipe", "--data-dir", leader.directory)
	_, err := leader.runCommand("archive", "load", directory)
	require.NoError(t, err)
	leader.isUplinkDown.Store(false)
	follower.restartWithoutUplink(leader.startAgent("--follow", followedTag))
	s.requireImage(followedTag, expected, secondBuild, leader, follower)
}

func TestDirectPullKeepsThePinOfAnEnrolledRobot(t *testing.T) {
	s := startSite(t)
	untouched, serviced, pinned := s.startPinnedAgents()
	serviced.stopAgent(syscall.SIGTERM)
	untouched.restartWithoutUplink()
	newer := s.pushImage(followedTag, secondBuild)
	s.runAdmin("tag", "set", followedTag, "app:other")

	serviced.token = strings.TrimSpace(s.runAdmin("token", "create", "--scope", "pull"))
	require.Equal(t, newer, serviced.pullImage("app:other").Digest)
	require.Equal(t, pinned, serviced.pullImage(followedTag).Digest)
	serviced.token = s.siteToken
	serviced.restartWithoutUplink(untouched)
	untouched.requireUnchangedImage(pinned)
}

func TestMovedRobotRefusesEarlierRecordsOfPeersAndArchives(t *testing.T) {
	s := startSite(t)
	resident, moved := s.startAgents(1)[0], s.newRobot()
	s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, resident)
	directory, _ := s.saveArchive()
	resident.restartWithoutUplink()

	s.pushImage(followedTag, secondBuild)
	moved.moveToSite("yard")
	expected := moved.pullImage(followedTag)
	moved.moveToSite("depot")
	moved.restartWithoutUplink(resident)
	moved.requireUnchangedImage(expected.Digest)
	s.runAdmin("archive", "load", directory, "--data-dir", moved.directory)
	require.Equal(t, expected, moved.getStatus().Images[0])
}

func TestReturnedRobotDoesNotResumeAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for name, isPinned := range map[string]bool{"from an ordinary site": false, "from a pinned site": true} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			r := s.startAgents(1)[0]
			s.pushImage(followedTag, firstBuild)
			canary := s.pushImage("app:candidate", secondBuild)
			s.runAdmin("rollout", "start", "app:candidate", followedTag, "--site", "depot")
			s.requireImage(followedTag, canary, secondBuild, r)

			r.moveToSite("yard")
			s.runAdmin("rollout", "rollback", followedTag)
			expected := s.pushImage(followedTag, fileSizes{"newest": 100})
			if isPinned {
				s.runAdmin("rollout", "pin", followedTag, "--site", "yard")
			}
			r.pullImage(followedTag)
			r.moveToSite("depot")
			r.restartWithoutUplink()
			r.requireUnchangedImage(expected)
		})
	}
}

func TestDirectPullOfRevokedRobotReturnsTheTagsVersion(t *testing.T) {
	s := startSite(t)
	_, revoked, _ := s.startPinnedAgents()
	name := revoked.getStatus().Name
	revoked.stopAgent(syscall.SIGTERM)
	s.runAdmin("robot", "revoke", name, "--site", "depot")
	s.runAdmin("rollout", "unpin", followedTag, "--site", "depot")
	expected := s.pushImage(followedTag, secondBuild)

	revoked.token = strings.TrimSpace(s.runAdmin("token", "create", "--scope", "pull"))
	require.Equal(t, expected, revoked.pullImage(followedTag).Digest)
}

func TestArchiveDoesNotHideAnUnpinFromPeers(t *testing.T) {
	s := startSite(t)
	loader, absent, _ := s.startPinnedAgents()
	absent.stopAgent(syscall.SIGTERM)
	s.runAdmin("rollout", "unpin", followedTag, "--site", "depot")
	loader.pullImage(followedTag)
	loader.restartWithoutUplink()

	expected := s.pushImage(followedTag, secondBuild)
	directory, _ := s.saveArchive()
	s.runAdmin("archive", "load", directory, "--data-dir", loader.directory)
	loader.restartWithoutUplink()
	absent.restartWithoutUplink(loader)
	s.requireImage(followedTag, expected, secondBuild, absent)
}

func TestArchiveLoadAsksTheRegistryForARollback(t *testing.T) {
	s := startSite(t)
	r, expected := s.newRobot(), s.pushImage(followedTag, firstBuild)
	r.pullImage(followedTag)
	s.pushImage(followedTag, secondBuild)
	directory, _ := s.saveArchive()
	s.runAdmin("rollout", "rollback", followedTag)

	_, err := r.runCommand("archive", "load", directory)
	require.NoError(t, err)
	require.Equal(t, expected, r.getActiveDigest())
}

func TestArchiveLoadAsksTheRegistryIfTheLeaderHasNoUplink(t *testing.T) {
	s := startSite(t)
	leader, r := s.newRobot().startAgent(), s.newRobot()
	s.waitUntil("the first agent leads", func() bool { return leader.getStatus().IsSiteLeader })
	s.pushImage(followedTag, firstBuild)
	s.runAdmin("rollout", "pin", followedTag, "--site", "depot")
	s.pushImage(followedTag, secondBuild)
	directory, _ := s.saveArchive()

	s.upstreamMutex.Lock()
	defer s.upstreamMutex.Unlock()
	r.endpoint = s.registryEndpoint
	_, err := r.runCommand("archive", "load", directory, leader.formatPeersFlag())
	require.NoError(t, err)
	require.Empty(t, r.getStatus().Images)
}
