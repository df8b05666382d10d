package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv/browser"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestMissingTagIsReportedOnTheRobotAndInTheFleet(t *testing.T) {
	s := startSite(t)
	robots, expected := s.startAgents(2), "tag app:stable does not exist"
	for _, robot := range robots {
		s.waitUntil("the robot names the tag", func() bool { return robot.getStatus().StallReason == expected })
	}
	require.Equal(t, expected, s.getFleetStatus().Robots[1].BehindReason)

	s.requireRollout("first", robots...)
	require.Empty(t, robots[1].getStatus().StallReason)
	s.runAdmin("tag", "delete", followedTag)
	status := s.getFleetStatus()
	require.True(t, status.Tags[0].IsMissing)
	require.Equal(t, expected, status.Robots[0].BehindReason)
}

func TestStagedRolloutPausesWhenAHealthCheckFails(t *testing.T) {
	s := startSite(t)
	failureFlag := filepath.Join(t.TempDir(), "fail")
	stable := s.pushImage(followedTag, fileSizes{"first": 100})
	s.pushImage("app:next", fileSizes{"second": 100})
	canary := s.newRobot().startAgent("--follow", followedTag, "--name", "canary", "--health-check", "test ! -e "+failureFlag, "--hook-timeout", "1s")
	s.runAdmin("rollout", "wait", followedTag)

	require.NoError(t, os.WriteFile(failureFlag, nil, 0o600))
	s.runAdmin("rollout", "start", "app:next", followedTag, "--site", "depot")
	s.requireAdminError("health check", "rollout", "wait", followedTag)
	s.waitUntil("the rollout is paused", func() bool {
		return strings.Contains(s.runAdmin("rollout", "status", followedTag), "first on canary at depot")
	})
	s.requireAdminError("first on canary at depot", "rollout", "wait", followedTag)
	s.requireAdminError("is paused", "rollout", "expand", followedTag, "--percent", "100")
	s.waitUntil("the site has returned to the tag's version", func() bool { return canary.getStatus().Images[0].Digest == stable })
	require.Regexp(t, `registry +tag app:stable +pause: .*paused because`, s.runAdmin("audit"))

	s.runAdmin("rollout", "resume", followedTag, "--max-failures", "1")
	s.waitUntil("the failure is reported again", func() bool { return s.getFleetStatus().Tags[0].FailedCount == 1 })
	s.runAdmin("rollout", "expand", followedTag, "--percent", "100")
}

func TestAuditNamesTheTokenOfEachChange(t *testing.T) {
	s := startSite(t)
	token := s.createToken("--scope", "push", "--description", "nightly CI")
	tokenID := protocol.ComputeTokenID(protocol.HashToken(token))
	s.requireResults(token, [][2]string{{"push rootfs:" + t.TempDir() + " app:stable", ""}, {"tag set app:missing app:stable", "not found"}}...)
	s.newRobot().startAgent("--name", "picker").stopAgent(syscall.SIGTERM) // A running robot would return after its removal.
	for _, command := range []string{
		"rollout pin app:stable --site depot", "uplink pause depot", "retention set app --keep-last 3", "retention delete app",
		"robot remove picker --site depot", "token revoke " + tokenID, "tag list", "gc",
	} {
		s.runAdmin(strings.Fields(command)...)
	}

	var actual []string
	for _, entry := range decodeJSON[[]protocol.AuditEntry](t, s.runAdmin("audit", "--json")) {
		for _, change := range entry.Changes {
			actual = append(actual, fmt.Sprint(entry.Actor.Scope, " ", entry.Actor.Description, ": ", change.Kind, " ", change.Name, " ", change.Detail))
		}
	}
	expected := []string{
		"admin first admin token: token .* created with scope site depot", "admin .* created with scope push", "push nightly CI: tag app:stable sequence 1",
		"site : robot depot/picker enrolled", "admin .*: tag app:stable pin depot: ", `admin .*: uplink depot .*"is_paused":true`,
		`admin .*: retention app .*"keep_last":3`, "admin .*: retention app deleted", "admin .*: robot depot/picker removed", "admin .*: token " + tokenID + " revoked",
	}
	require.Len(t, actual, len(expected), strings.Join(actual, "\n"))
	for index := range expected {
		require.Regexp(t, "^"+expected[index], actual[index])
	}
	require.Regexp(t, `(?s)`+tokenID+` \(nightly CI\).*\(first admin token\)`, s.runAdmin("tag", "history", followedTag))

	s.requireResults(token, [2]string{"tag list", "is revoked"})
	log, err := os.ReadFile(s.cluster.Nodes[0].LogFile)
	require.NoError(t, err)
	require.Regexp(t, `refused a token.*`+tokenID, string(log))
	require.NotContains(t, string(log), token)
}

func TestFleetPageInABrowser(t *testing.T) {
	s := startSite(t)
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	s.pushImage("maps:stable", fileSizes{"map": 100})
	s.newRobot().startAgent("--follow", followedTag, "--name", "manual", "--manual-activation")
	s.runAdmin("rollout", "wait", followedTag)
	s.newRobot().startAgent("--follow", "maps:stable", "--name", "mapper")
	stopped := s.newRobot().startAgent("--follow", followedTag, "--name", "stopped")
	s.startRobotAtSite("harbor")
	s.runAdmin("rollout", "wait", followedTag)
	s.runAdmin("rollout", "wait", "maps:stable")

	stopped.stopAgent(syscall.SIGTERM)
	second := s.pushImage("app:next", fileSizes{"second": 100})
	s.runAdmin("rollout", "start", "app:next", followedTag, "--site", "depot")
	s.runAdmin("rollout", "wait", followedTag, "--percent", "50")

	tab, pageURL := browser.Start(t), strings.Replace(s.cluster.Nodes[0].Endpoint, "//", "//operator:"+s.cluster.AdminToken+"@", 1)+"/fleet"
	tab.RunActions(chromedp.Navigate(pageURL))
	versions := first.Hex()[:12] + " " + second.Hex()[:12]
	tab.WaitForText(`to 1 site.*Ready with \w+ 1 of 2 Active 0 of 2 .*with their target 2 of 3 Uplink since the release [0-9.]+ k?B .*stopped depot app:stable offline.*` + versions +
		`.*manual depot app:stable ready, but the version awaits activation ` + versions + ` development.*depot \w+ staged 1 / 2 .*harbor \w+ 1 / 1`)
	tab.SaveScreenshot("staged")

	tab.RunActions(chromedp.Navigate(pageURL + "?search=mapper"))
	tab.WaitForText(`mapper depot maps:stable ready`)
}
