package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestRobotThatWasOfflineDuringManyWithdrawalsReturnsToAVersionThatIsNotWithdrawn(t *testing.T) {
	requireFallbackAfterMissedWithdrawals(startSite(t), func(*testRobot) []string { return nil })
}

func TestRobotWithoutAnUplinkReadsMissedWithdrawalsThroughItsLeader(t *testing.T) {
	s := startSite(t)
	requireFallbackAfterMissedWithdrawals(s, func(robot *testRobot) []string {
		robot.isUplinkDown.Store(true)
		leader := s.newRobot().startAgent("--follow", followedTag)
		s.waitUntil("the other robot leads", func() bool { return leader.getStatus().IsSiteLeader })
		return []string{leader.formatPeersFlag()}
	})
}

// requireFallbackAfterMissedWithdrawals calls prepareRestart, which returns further arguments, before the robot starts again.
func requireFallbackAfterMissedWithdrawals(s *testSite, prepareRestart func(*testRobot) []string) {
	failurePath := filepath.Join(s.TempDir(), "failure")
	hook, waitForLog := s.newHookLog()
	arguments := []string{"--follow", followedTag, "--on-activate", hook, "--health-check", "! grep -qs $WISP_DIGEST " + failurePath, "--hook-timeout", "1s"}
	robot := s.newRobot().startAgent(arguments...)
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	require.Empty(s, robot.waitForActivationResult(first))
	second := s.pushImage(followedTag, fileSizes{"second": 100})
	require.Empty(s, robot.waitForActivationResult(second))
	robot.stopAgent(syscall.SIGTERM)

	for index := range protocol.MaxListedWithdrawalCount { // They displace the second version from the record's list.
		s.pushImage(followedTag, fileSizes{fmt.Sprint("build", index): 1})
	}
	s.moveTag(first)
	failing := s.pushImage(followedTag, fileSizes{"failing": 100})
	require.NoError(s, os.WriteFile(failurePath, []byte(failing.String()), 0o600))

	robot.startAgent(append(arguments, prepareRestart(robot)...)...)
	waitForLog(first, second, failing, first)
}
