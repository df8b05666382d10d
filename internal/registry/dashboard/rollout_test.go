package dashboard

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv/browser"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// newStagedFleet has 300 sites. Its rollout soaks at 75 of them, after one canary robot at each of two others.
func newStagedFleet(waitReason string) *syntheticFleet {
	f := newSyntheticFleet(300, "")
	tag, oldVersion := &f.Tags[0], object.ComputeDigest([]byte("old"))
	tag.Digest, tag.Event.Version, tag.Event.UnixTime, tag.UplinkBytes = oldVersion, oldVersion, f.UnixTime-6000, new(int64(3.1e9))
	tag.Event.Rollout = protocol.Rollout{Candidate: tag.NewestDigest, Robots: []string{"depot-100/01", "depot-101/01"}, Pins: map[string]object.Digest{"depot-102/01": oldVersion}}
	tag.Event.StagePlan = &protocol.StagePlan{
		Stages: []string{"selector=role=canary", "percent=25", "selector=region=eu", "percent=100"}, StageIndex: 1, State: protocol.StagesRunning,
		SoakPolicy: protocol.SoakPolicy{SoakSeconds: 7200, MinActivePercent: 95}, FailurePolicy: protocol.RollBackOnFailure,
	}
	for index := range f.Sites {
		if f.Sites[index].Labels = (protocol.Labels{"region": []string{"eu", "us"}[index%2]}); index < 75 {
			tag.Event.Rollout.Sites = append(tag.Event.Rollout.Sites, f.Sites[index].Name)
		} else {
			f.Sites[index].Download = nil
		}
	}
	for index := range f.Robots {
		robot := &f.Robots[index]
		progress := &robot.Tags[0]
		robot.Labels, robot.AgentVersion, progress.ReadyTime = f.Sites[index/8].Labels, "4.0.0", f.UnixTime-6000+12*(progress.ReadyTime-f.UnixTime+300)
		switch {
		case index == 800, index == 808:
			progress.IsSelected, robot.Labels = true, protocol.Labels{"region": robot.Labels["region"], "role": "canary"}
		case index >= 600:
			*progress = protocol.TagProgress{Tag: tag.Tag, TargetDigest: oldVersion, ActiveDigest: oldVersion, State: protocol.StateReady, IsPinned: index == 816}
		case index == 58, index == 61:
			progress.State, progress.Reason = protocol.StateWaiting, waitReason
		case index < 2:
		case progress.State == protocol.StateBehind:
			progress.State, progress.Reason, progress.ActiveDigest, progress.ReadyTime = protocol.StateReady, "", tag.NewestDigest, f.UnixTime-2000
		}
	}
	f.summarizeRobots()
	f.details = protocol.RolloutDetails{
		RollbackTarget: oldVersion, NamedRobots: []protocol.NamedRobot{{Site: "depot-102", Name: "robot-816", PinSeconds: new(int64(26 * 3600))}},
		Soak: &protocol.SoakStatus{ElapsedSeconds: 2520, SoakAssessment: protocol.SoakAssessment{RobotCount: 602, HealthyCount: 598, RequiredCount: 572}},
	}
	return f
}

func clickElement(tab *browser.Browser, selector string) {
	tab.RunActions(chromedp.Click(chromedp.CSS(selector)))
}

func TestPageShowsStagesAndFiltersRobots(t *testing.T) {
	server, tab := startServer(t, newStagedFleet("the robot is not docked")), browser.Start(t)
	tab.RunActions(chromedp.EmulateViewport(1280, 830))
	server.openPageAs(tab, protocol.ScopeAdmin, "")
	tab.WaitForText(`rolling out Pause Roll back 11507a0e2f5e was released 1 hour ago to 75 sites and 2 single robots.*Pinned: 1 robot` +
		`.*Stage 1 passed selector=role=canary Stage 2 soaking percent=25 42 min of 2 h Stage 3 pending.*598 of 602 robots healthy.*rolls back at the first failure` +
		`.*Robots \(4\).*robot-0 .*downloaded \d+% \(progress reported 33 seconds ago\).*robot-58 region=us depot-007 robot:stable waiting: the robot is not docked` +
		`.*depot-000 .*\d+% \(33 seconds ago\).*depot-007 .*2 waiting`)
	tab.SaveScreenshot("fleet")

	for filter, expected := range map[string]string{
		"waiting":  `Robots \(2\) .*contact robot-58 .*robot-61 `,
		"selected": `Robots \(first 100 of 602.*robot-58 `,
		"pinned":   `Robots \(1\) .*contact robot-816 .*cba06b5736fa pinned for 1 d 2 h`,
		"all":      `Robots \(first 100 of 2,400`,
	} {
		// The previous page may still be loading, which invalidates the nodes that clickElement finds.
		tab.Evaluate(`document.getElementById("filter:` + filter + `").click()`)
		tab.WaitForText(expected)
	}
	server.openPage(tab, "?robots=selected&site=depot-100")
	tab.WaitForText(`Robots \(1\) .*contact robot-800 region=eu role=canary .*11507a0e2f5e selected `)
	server.openPage(tab, "?robots=typo")
	tab.WaitForText("unknown filter")
}

func TestRolloutFitsEachScreenAndShowsReportedTextAsText(t *testing.T) {
	hostileText := markup + "\x1b[31m\u202e" + strings.Repeat("W", 200)
	f := newStagedFleet(hostileText)
	f.Robots[0].AgentVersion, f.Robots[0].Tags[0].IsActiveWithdrawn = hostileText, true
	f.details.Soak.HealthyCount, f.details.Soak.Refusal = 1, hostileText
	f.details.Soak.Blockers = []protocol.BehindRobot{{Name: "robot-58", Site: "depot-007", Reason: hostileText}}
	f.summarizeRobots()
	server, tab := startServer(t, f), browser.Start(t)

	for _, scheme := range []string{"light", "dark"} {
		_, err := chromedp.Call(tab.Context, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}}})
		require.NoError(t, err)
		for _, width := range []int64{320, 390, 800, 1160} {
			tab.RunActions(chromedp.EmulateViewport(width, 1500))
			server.openPageAs(tab, protocol.ScopeAdmin, "")
			text := tab.WaitForText(`No soak time counts until 572 are.*On a withdrawn version 1.*cba06b5736fa withdrawn`)
			require.Equal(t, 5, strings.Count(text, markup+"\ufffd[31m\ufffdW"))
			require.EqualValues(t, 0, tab.Evaluate(`document.images.length`))
			require.LessOrEqual(t, tab.Evaluate(`document.documentElement.scrollWidth`), float64(width))
			tab.SaveScreenshot(fmt.Sprint("hostile-", scheme, "-", width))
		}
	}
}

func TestOnlyAnAdminGetsButtonsAndOnlyForTheWholeFleet(t *testing.T) {
	server := startServer(t, newStagedFleet(""))
	for _, scope := range []protocol.Scope{protocol.ScopeStatus, protocol.ScopePull, protocol.ScopePush, protocol.ScopeAdmin} {
		for _, query := range []string{"", "?site=depot-000", "?selector=region", "?search=robot-1"} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/fleet"+query, nil)
			require.NoError(t, err)
			request.SetBasicAuth("operator", string(scope))
			response, err := server.Client().Do(request)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
			require.Equal(t, scope == protocol.ScopeAdmin && query == "", strings.Contains(string(body), "Roll back"), "%s %s", scope, query)
		}
	}
}

func TestChangeWithoutAnAnswerIsRepeatedWithItsKeyAndSequence(t *testing.T) {
	f := newStagedFleet("")
	f.Tags[0].Event.Sequence = 1<<60 + 1
	server, tab := startServer(t, f), browser.Start(t)
	requests, statuses := make(chan [2]string, 8), make(chan int, 8)
	server.router.Handle("POST /api/v1/rollouts", protocol.ScopeAdmin, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		requests <- [2]string{request.Header.Get("Idempotency-Key"), string(body)}
		writer.WriteHeader(<-statuses)
	}))
	defer close(statuses)

	tab.RunActions(chromedp.EmulateViewport(390, 800))
	server.openPageAs(tab, protocol.ScopeAdmin, "")
	clickElement(tab, "#rollback")
	tab.WaitForText("Roll back robot:stable. 11507a0e2f5e is withdrawn, and the robots that got it return to cba06b5736fa")
	tab.SaveScreenshot("confirmation")
	tab.Evaluate(`document.querySelector("body > dialog .confirm").dispatchEvent(new MouseEvent("click", {detail: 2}))`)
	require.Equal(t, false, tab.Evaluate(`document.querySelector("body > dialog .confirm").disabled`), "the second click of a double click confirms nothing")

	clickElement(tab, "dialog input")
	clickElement(tab, "dialog .confirm")
	first := <-requests
	clickElement(tab, "dialog .confirm")
	require.JSONEq(t, `{"action": "rollback", "tag": "robot:stable", "ignore_window": true, "if_sequence": 1152921504606846977}`, first[1])
	require.Contains(t, first[1], "1152921504606846977")
	statuses <- http.StatusServiceUnavailable
	tab.WaitForText("may or may not have been made")
	require.Empty(t, requests)

	statuses <- http.StatusOK
	clickElement(tab, "dialog .confirm")
	require.Equal(t, first, <-requests)
	require.NotEmpty(t, first[0])
	tab.WaitForText(`GB$|B$`)
	require.Equal(t, "rollback", tab.Evaluate(`document.activeElement.id`))
}

func TestRefreshKeepsASelectedDigest(t *testing.T) {
	server, tab := startServer(t, newStagedFleet("")), browser.Start(t)
	server.openPage(tab, "?robots=selected")
	tab.Evaluate(`getSelection().selectAllChildren(document.querySelector("#robots [data-label=target] code")); document.querySelector("main").prepend("first load"); ` + triggerRefresh)
	tab.WaitForText("Log out Data of")
	require.Equal(t, "11507a0e2f5e target", tab.Evaluate(`getSelection() + " " + getSelection().anchorNode.parentElement.closest("td").dataset.label`))
}

func TestPlotStartsAtTheRelease(t *testing.T) {
	actual := buildPlot([]int64{10, 1250}, 4, 1001, 1500)
	points := strings.Fields(actual.Points)
	require.Equal(t, [2]int64{1000, 1500}, [2]int64{actual.StartTime, actual.EndTime})
	require.Equal(t, []string{"0,75.0", "249,75.0", "250,50.0"}, slices.Concat(points[:1], points[249:251]))
}

func TestPageNamesARolledBackVersion(t *testing.T) {
	fleet := newStagedFleet("")
	fleet.Tags[0].Event.Rollout, fleet.Tags[0].Event.StagePlan = protocol.Rollout{}, nil
	fleet.details = protocol.RolloutDetails{RolledBackDigest: fleet.Tags[0].NewestDigest}
	server, tab := startServer(t, fleet), browser.Start(t)
	server.openPageAs(tab, protocol.ScopeAdmin, "")
	tab.WaitForText(`rolled back.* 11507a0e2f5e was rolled back to `)
}

func TestPageCountsAllBlockersAndExplainsARefusedRollback(t *testing.T) {
	f := newStagedFleet("")
	f.details.RollbackTarget, f.details.RollbackRefusal, f.details.Soak.HealthyCount = object.Digest{}, "the tag has no earlier version", 500
	for index := range 5 {
		f.details.Soak.Blockers = append(f.details.Soak.Blockers, protocol.BehindRobot{Name: fmt.Sprint("robot-", index), Site: "depot-000", Reason: "unchecked"})
	}
	server, tab := startServer(t, f), browser.Start(t)
	server.openPageAs(tab, protocol.ScopeAdmin, "")
	tab.WaitForText(`No rollback: the tag has no earlier version.*robot-4 at depot-000: unchecked and 97 more`)
}

// reorderedFleet lists another tag first once hasNewFirstTag is set.
type reorderedFleet struct {
	*syntheticFleet
	hasNewFirstTag atomic.Bool
}

func (f *reorderedFleet) GetVisibleStatus(ctx context.Context, query protocol.FleetQuery) (protocol.FleetStatus, error) {
	status, err := f.syntheticFleet.GetVisibleStatus(ctx, query)
	if f.hasNewFirstTag.Load() {
		status.Tags = append([]protocol.TagStatus{{Tag: protocol.Reference{Repository: "other", Tag: "stable"}}}, status.Tags...)
	}
	return status, err
}

func TestRefreshKeepsTheTagOfThePage(t *testing.T) {
	f := &reorderedFleet{syntheticFleet: newSyntheticFleet(3, "")}
	server, tab := startServer(t, f), browser.Start(t)
	server.openPage(tab, "")
	f.hasNewFirstTag.Store(true)
	tab.Evaluate(triggerRefresh)
	tab.WaitForText("other:stable")
	require.Equal(t, "tag:robot:stable", tab.Evaluate(`document.querySelector(".tags [aria-current]").id`))
}
