package agent_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv/browser"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// fleetPage is a tab that refreshes the page often.
type fleetPage struct {
	*browser.Browser
	url string
}

func (s *testSite) openFleetPage(token string) fleetPage {
	page := fleetPage{browser.Start(s.T), strings.Replace(s.cluster.Nodes[0].Endpoint, "//", "//operator:"+token+"@", 1) + "/fleet"}
	page.loadQuery("")
	return page
}

func (p fleetPage) loadQuery(query string) {
	p.RunActions(chromedp.Navigate(p.url + query))
	p.Evaluate(`setInterval(refreshPage, 500)`)
}

// confirmAction opens the dialog of a button, and confirms it once its text matches.
func (p fleetPage) confirmAction(buttonID, expectedText string) {
	p.Evaluate(`document.getElementById("` + buttonID + `").click()`)
	p.WaitForText(expectedText)
	p.RunActions(chromedp.Click(chromedp.CSS("dialog .confirm")))
}

func shortenDigest(digest object.Digest) string { return digest.Hex()[:12] }

func TestFleetPageControlsAStagedRollout(t *testing.T) {
	s := startSite(t)
	first, second := shortenDigest(s.pushImage(followedTag, firstBuild)), shortenDigest(s.pushImage("app:candidate", secondBuild))
	failureFile := filepath.Join(t.TempDir(), "failure")
	check := "if test -e " + failureFile + " && echo $WISP_DIGEST | grep -q " + second + "; then echo '<b>no lidar</b>'; exit 1; fi"
	flags := []string{"--follow", followedTag, "--on-activate", "true", "--hook-timeout", "2s", "--health-check", check, "--health-interval", "1s"}
	canary := s.newRobot().startAgent(append(flags, "--name", "canary")...)
	s.newRobot().startAgent(append(flags, "--name", "sorter", canary.formatPeersFlag())...)
	s.startRobotAtSite("harbor")
	s.runAdmin("rollout", "wait", followedTag, "--active")
	s.runAdmin("robot", "label", "--site", "depot", "canary", "role=canary")
	s.runAdmin("rollout", "pin", followedTag, "--site", "depot", "--robot", "sorter", "--expires", "3h")
	s.closeWindow()
	s.runAdmin("rollout", "start", "app:candidate", followedTag, "--stage", "selector=role=canary", "--stage", "site=depot", "--stage", "percent=100", "--soak", "1h")

	page := s.openFleetPage(s.cluster.AdminToken)
	page.WaitForText(`to 1 single robot.*Stage 1 soaking selector=role=canary 0 s of 1 h.*No soak time counts.*canary role=canary depot app:stable waiting: .*window.*` + second + ` selected`)
	page.SaveScreenshot("waiting")
	page.confirmAction("pause", `Pause the rollout of app:stable\? `+second+` stays .* get `+first)
	page.WaitForText(`paused Resume .*to 0 of its 1 single robot.*Stage 1 paused.*depot \w+ 1 held back 1 pinned.* B ?$`)
	s.openWindow()
	page.confirmAction("resume", `Resume the rollout of app:stable\? .* get `+second+` in place of `+first)
	page.WaitForText(`Stage 1 soaking .* [1-9]\d* s of 1 h.*1 of 1 robot healthy`)

	page.RunActions(chromedp.SendKeys(chromedp.CSS("[name=selector]"), "role notin (canary)"+kb.Enter))
	require.NotContains(t, page.WaitForText(`Limited to 2 robots.*sorter depot app:stable ready .* pinned for [23] h`), "canary role=canary depot")
	page.loadQuery("?selector=role%3D%3D%3D")
	page.WaitForText("invalid selector")

	require.NoError(t, os.WriteFile(failureFile, nil, 0o644))
	page.loadQuery("")
	page.WaitForText(`paused Resume .*<b>no lidar</b>.*Failed 1 .*since the release [0-9.]+ MB.*canary role=canary depot .*failed its health check here`)
	page.SaveScreenshot("failed")

	customer := s.openFleetPage(s.createToken("--scope", "status", "--site", "harbor"))
	require.NotContains(t, customer.WaitForText("No robot on this page gets "+second), "0 of 0")
	for _, query := range []string{"", "?robots=failed", "?robots=pinned", "?selector=role", "?search=r"} {
		customer.loadQuery(query)
		require.NotRegexp(t, `depot|canary|sorter|lidar|Pinned:|Roll back`, customer.Evaluate(`document.querySelector("main").innerHTML`), query)
	}

	page.confirmAction("rollback", second+` is withdrawn, and the robots that got it return to `+first)
	page.WaitForText(second + ` was rolled back to ` + first)
}

func TestStaleFleetPageDoesNotRollBackAgain(t *testing.T) {
	s := startSite(t)
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	second, third := s.pushImage(followedTag, fileSizes{"second": 100}), s.pushImage(followedTag, fileSizes{"third": 100})
	s.newRobot().startAgent("--follow", followedTag, "--name", "picker", "--on-activate", "true")
	s.runAdmin("rollout", "wait", followedTag, "--active")
	s.closeWindow()
	getTag := func() protocol.TagEvent {
		return decodeJSON[protocol.RolloutStatus](t, s.runAdmin("rollout", "status", followedTag, "--json")).Tag
	}

	page, sequence := s.openFleetPage(s.cluster.AdminToken), strconv.FormatUint(getTag().Sequence, 10)
	page.Evaluate(`document.getElementById("rollback").click()`)
	s.runAdmin("rollout", "rollback", followedTag, "--if-sequence", sequence)
	s.requireAdminError("expected sequence "+sequence, "rollout", "rollback", followedTag, "--if-sequence", sequence)
	page.WaitForText(`was rolled back to ` + shortenDigest(second) + `.*On a withdrawn version 1 .*picker depot app:stable waiting: .* ` + shortenDigest(third) + ` withdrawn ` +
		`.*` + shortenDigest(third) + ` is withdrawn, and all robots that follow the tag return to ` + shortenDigest(second))
	page.RunActions(chromedp.Click(chromedp.CSS("dialog .confirm")))
	page.WaitForText("The request was refused: tag app:stable has changed")
	page.SaveScreenshot("stale")
	require.Equal(t, second, getTag().Version)

	page.RunActions(chromedp.Click(chromedp.CSS("dialog .cancel")))
	page.WaitForText(` k?B ?$`) // The dialog followed the last table.
	page.confirmAction("rollback", shortenDigest(second)+` is withdrawn, .* return to `+shortenDigest(first))
	page.WaitForText(shortenDigest(second) + ` was rolled back to ` + shortenDigest(first))
	require.Equal(t, true, page.Evaluate(`document.getElementById("rollback").disabled`))
	require.Equal(t, first, getTag().Version)

	s.pushImage(followedTag, fileSizes{"fourth": 100})
	require.NotContains(t, page.WaitForText("was released"), "rolled back")
}
