package agent_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// startFollower starts a leader and a follower named "picker", and returns the follower's arguments.
func (s *testSite) startFollower() (leader, follower *testRobot, arguments []string) {
	leader = s.startAgents(1)[0]
	arguments = []string{"--follow", followedTag, "--name", "picker", leader.formatPeersFlag()}
	follower = s.newRobot().startAgent(arguments...)
	s.requireRollout("first", leader, follower)
	return leader, follower, arguments
}

// waitForOnlineRobots waits until the fleet has expectedCount robots, all of which are online.
func (s *testSite) waitForOnlineRobots(expectedCount int) {
	s.Helper()
	s.waitUntil("all robots are listed and online", func() bool {
		robots := s.getFleetStatus().Robots
		return len(robots) == expectedCount && !slices.ContainsFunc(robots, func(robot protocol.RobotStatus) bool { return robot.IsOffline })
	})
}

// cloneRobot copies the data directory of r, which must be stopped.
func (r *testRobot) cloneRobot() *testRobot {
	clone := r.site.newRobot()
	require.NoError(r.site, exec.Command("cp", "-aT", r.directory, clone.directory).Run())
	return clone
}

func (r *testRobot) waitForLogText(expected string) {
	r.site.Helper()
	r.site.waitUntil("the log contains "+expected, func() bool {
		log, err := os.ReadFile(r.logPath)
		return err == nil && strings.Contains(string(log), expected)
	})
}

func (r *testRobot) moveDataDirectory() {
	require.NoError(r.site, os.Rename(r.directory, r.directory+"-moved"))
	r.directory += "-moved"
}

func TestRemovedFollowerIsListedAgainWithoutASiteToken(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"alone", "beside its replacement"} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			leader, repaired, arguments := s.startFollower()
			repaired.stopAgent(syscall.SIGTERM)
			s.runAdmin("robot", "remove", "picker", "--site", "depot")
			robots := []*testRobot{leader, repaired}
			if name != "alone" {
				robots = append(robots, s.newRobot().startAgent(arguments...))
			}

			repaired.token = ""
			repaired.startAgent(arguments...)
			s.waitForOnlineRobots(len(robots))
			s.requireRollout("second", robots...)
		})
	}
}

func (s *testSite) restartNode() {
	s.cluster.Nodes[0].Stop()
	require.NoError(s, s.cluster.Nodes[0].Start(s.Context()))
}

func TestReturnedFollowerReplacesALeaderWithoutUplink(t *testing.T) {
	s := startSite(t)
	leader, repaired, arguments := s.startFollower()
	repaired.stopAgent(syscall.SIGTERM)
	s.runAdmin("robot", "remove", "picker", "--site", "depot")
	repaired.startAgent(arguments...)
	s.waitForOnlineRobots(2)

	leader.isUplinkDown.Store(true)
	s.restartNode()
	s.requireRollout("second", leader, repaired)
}

func TestFollowerWithItsEarlierDiskTakesItsEntryBack(t *testing.T) {
	s := startSite(t)
	leader, robot, arguments := s.startFollower()
	robot.stopAgent(syscall.SIGTERM)
	require.NoError(t, os.Rename(robot.directory, robot.directory+"-first"))
	require.NoError(t, os.Mkdir(robot.directory, 0o755))
	s.requireRollout("second", leader, robot.startAgent(arguments...))

	robot.stopAgent(syscall.SIGTERM)
	require.NoError(t, os.Rename(robot.directory, robot.directory+"-second"))
	require.NoError(t, os.Rename(robot.directory+"-first", robot.directory))
	s.requireRollout("third", leader, robot.startAgent(arguments...))
	require.Equal(t, "picker", robot.getStatus().Name)
}

func TestRobotThatIsWipedAfterItsDirectoryMovedKeepsOneEntry(t *testing.T) {
	s := startSite(t)
	robot := s.startAgents(1)[0]
	robot.stopAgent(syscall.SIGTERM)
	robot.moveDataDirectory()
	s.requireRollout("first", robot.startAgent("--follow", followedTag))
	robot.stopAgent(syscall.SIGTERM)
	require.NoError(t, os.RemoveAll(filepath.Join(robot.directory, "agent")))
	robot.startAgent("--follow", followedTag)
	require.Len(t, s.getFleetStatus().Robots, 1)
}

func TestCloneAtAnotherSiteGetsItsOwnKey(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			s := startSite(t)
			robots := s.startAgents(map[string]int{"leader": 1, "follower": 2}[role])
			original, peersFlag := robots[len(robots)-1], robots[0].formatPeersFlag()
			original.stopAgent(syscall.SIGTERM)
			clone := original.cloneRobot()
			original.moveDataDirectory() // The clone cannot recognize itself.
			s.requireRollout("first", append(robots[:len(robots)-1], original.startAgent("--follow", followedTag, peersFlag))...)

			clone.token = strings.TrimSpace(s.runAdmin("token", "create", "--site", "harbor"))
			robots = append(robots, clone.startAgent("--follow", followedTag))
			s.waitForOnlineRobots(len(robots))
			s.requireRollout("second", robots...)
		})
	}
}

func TestKnownCopyNeverMakesTheOriginalADuplicate(t *testing.T) {
	s := startSite(t)
	original := s.startAgents(1)[0]
	original.stopAgent(syscall.SIGTERM)
	clone := original.cloneRobot()
	original.token, clone.token = "", ""

	for range 6 { // The order of two processes is random.
		require.NoError(t, os.Remove(original.logPath))
		original.startAgent("--follow", followedTag)
		s.waitUntil("the original leads", func() bool { return original.getStatus().IsSiteLeader })
		clone.startAgent("--follow", followedTag, original.formatPeersFlag())
		original.waitForLogText("another agent has this robot's name")
		clone.stopAgent(syscall.SIGTERM)
		original.stopAgent(syscall.SIGTERM)
	}

	s.requireRollout("first", original.startAgent("--follow", followedTag))
	clone.startAgent("--follow", followedTag)
	original.waitForLogText("another robot has the same key") // They have met at the registry.
	clone.stopAgent(syscall.SIGTERM)
	s.requireRollout("second", original)
}

// writeHardwareID returns the flag of a machine with the given serial number.
func (s *testSite) writeHardwareID(serialNumber string) string {
	path := filepath.Join(s.TempDir(), "serial-number")
	require.NoError(s, os.WriteFile(path, []byte(serialNumber), 0o600))
	return "--hardware-id-file=" + path
}

func TestCloneWithEqualAddressesAndAnotherHardwareIDGetsItsOwnKey(t *testing.T) {
	s := startSite(t)
	original, originalFlag := s.newRobot(), s.writeHardwareID("1424219001")
	s.pushImage(followedTag, firstBuild)
	original.pullImage(followedTag, originalFlag)
	clone := original.cloneRobot()
	original.moveDataDirectory() // As on another machine, the clone does not see the original's directory.

	clone.pullImage(followedTag, s.writeHardwareID("1424219002"))
	original.pullImage(followedTag, originalFlag)
	require.Len(t, s.getFleetStatus().Robots, 2)
}

func TestCloneThatPrecedesTheHardwareIDOfItsOriginalGetsItsOwnKey(t *testing.T) {
	t.Parallel()
	for request, cloneName := range map[string]string{"renewal": "picker", "enrollment": "packer"} {
		t.Run(request, func(t *testing.T) {
			s := startSite(t)
			s.pushImage(followedTag, firstBuild)
			original := s.newRobot()
			original.pullImage(followedTag, "--name=picker", "--hardware-id-file=/dev/null")
			clone := original.cloneRobot()
			original.moveDataDirectory() // As on another machine, the clone does not see the original's directory.
			original.startAgent("--name=picker", s.writeHardwareID("1424219001")).waitForLogText("has_stored_machine=true")
			original.stopAgent(syscall.SIGTERM)

			clone.startAgent("--name="+cloneName, s.writeHardwareID("1424219002")).waitForLogText("enrolled with another hardware ID")
			s.waitUntil("both robots are listed", func() bool { return len(s.getFleetStatus().Robots) == 2 })
		})
	}
}

func TestRevocationCoversAnEarlierDiskThatReportedItsHardwareIDAfterEnrolling(t *testing.T) {
	s := startSite(t)
	hardwareFlag, earlier := s.writeHardwareID("1424219001"), s.newRobot()
	s.pushImage(followedTag, firstBuild)
	earlier.startAgent("--follow", followedTag, "--name", "old").stopAgent(syscall.SIGTERM)
	earlier.startAgent("--follow", followedTag, "--name", "old", hardwareFlag)
	s.waitUntil("the registry has the hardware ID", func() bool {
		log, _ := os.ReadFile(earlier.logPath)
		return strings.Contains(string(log), "has_stored_machine=true")
	})
	earlier.stopAgent(syscall.SIGTERM)

	s.newRobot().startAgent("--follow", followedTag, "--name", "new", hardwareFlag)
	s.waitUntil("only the new disk is online", func() bool {
		robots := s.getFleetStatus().Robots
		return len(robots) == 2 && !robots[0].IsOffline && robots[1].IsOffline
	})
	require.Regexp(t, `(?m)^[0-9a-f]{16} .* old .*`, s.runAdmin("robot", "revoke", "new", "--site", "depot"))
	require.Empty(t, s.getFleetStatus().Robots)
}
