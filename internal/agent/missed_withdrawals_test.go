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
	s := startSite(t)
	failurePath := filepath.Join(s.TempDir(), "failure")
	hook, waitForLog := s.newHookLog()
	arguments := []string{"--follow", followedTag, "--on-activate", hook, "--health-check", "! grep -qs $WISP_DIGEST " + failurePath, "--hook-timeout", "1s"}
	robot := s.newRobot().startAgent(arguments...)
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	require.Empty(t, robot.waitForActivationResult(first))
	second := s.pushImage(followedTag, fileSizes{"second": 100})
	require.Empty(t, robot.waitForActivationResult(second))
	robot.stopAgent(syscall.SIGTERM)

	for index := range protocol.MaxListedWithdrawalCount { // They displace the second version from the record's list.
		s.pushImage(followedTag, fileSizes{fmt.Sprint("build", index): 1})
	}
	s.moveTag(first)
	failing := s.pushImage(followedTag, fileSizes{"failing": 100})
	require.NoError(t, os.WriteFile(failurePath, []byte(failing.String()), 0o600))

	robot.startAgent(arguments...)
	waitForLog(first, second, failing, first)
}
