package dashboard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/fetch"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv/browser"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

const (
	markup         = `<img src=x onerror="document.title='injected'">`
	triggerRefresh = `document.dispatchEvent(new Event("visibilitychange"))`
)

// syntheticFleet implements Source.
type syntheticFleet struct {
	protocol.FleetStatus
	details protocol.RolloutDetails
}

// newSyntheticFleet describes a rollout in progress to sites of 8 robots.
func newSyntheticFleet(siteCount int, stallReason string) *syntheticFleet {
	now, random := time.Now().Unix(), rand.New(rand.NewPCG(1, 1))
	oldVersion, newVersion := object.ComputeDigest([]byte("old")), object.ComputeDigest([]byte("new"))
	event := protocol.TagEvent{TagRecord: protocol.TagRecord{Repository: "robot", Tag: "stable", Sequence: 42, Version: newVersion}, UnixTime: now - 300}
	tag := protocol.TagStatus{Tag: event.Reference(), Event: event, Digest: newVersion, NewestDigest: newVersion}
	status := protocol.FleetStatus{UnixTime: now}

	for siteIndex := range siteCount {
		usage := 40e6 + random.Int64N(9e6)
		site := protocol.SiteStatus{
			Name: fmt.Sprintf("depot-%03d", siteIndex), RobotCount: 8, ContactTime: now - random.Int64N(50),
			UplinkBytes: 3 * usage, MonthUplinkBytes: usage, LayerPullBytes: 19e9,
		}
		progress := protocol.TagProgress{Tag: tag.Tag, TargetDigest: newVersion, ActiveDigest: oldVersion, State: protocol.StateBehind, IsCounted: true}
		switch {
		case siteIndex == 7:
			site.StallReason, progress.Reason = stallReason, stallReason
		case siteIndex == 90:
			site.IsOffline, site.ContactTime, progress.Reason = true, now-7200, "offline: no connection to the registry"
		case siteIndex%75 == 0:
			site.Download = &protocol.DownloadStatus{Percent: 40 + random.IntN(55), FinishTime: now + 20 + random.Int64N(200), ReportTime: now - 33}
			progress.Reason = fmt.Sprintf("the site has downloaded %d%%", site.Download.Percent)
		default:
			progress.ActiveDigest, progress.State = newVersion, protocol.StateReady
			progress.ReadyTime = event.UnixTime + 10 + min(280, int64(40*(random.ExpFloat64()+random.ExpFloat64())))
			tag.ReadyCount += site.RobotCount
		}

		tag.RobotCount, tag.ActiveCount = tag.RobotCount+site.RobotCount, tag.ReadyCount
		tag.FollowerCount, tag.UpToDateCount = tag.RobotCount, tag.ReadyCount
		for robotIndex := range site.RobotCount {
			status.Robots = append(status.Robots, protocol.RobotStatus{
				Name: fmt.Sprintf("robot-%d", siteIndex*site.RobotCount+robotIndex), Site: site.Name, ContactTime: site.ContactTime, Download: site.Download,
				AgentVersion: "2.0.0", Tags: []protocol.TagProgress{progress},
			})
		}
		site.RobotSummary = protocol.SummarizeRobots(status.Robots[len(status.Robots)-site.RobotCount:])
		status.Sites = append(status.Sites, site)
		status.Totals.AddSite(&site)
	}

	status.Tags = []protocol.TagStatus{tag}
	return &syntheticFleet{FleetStatus: status}
}

// summarizeRobots updates the counts of the sites and the tag after a change of the robots.
func (f *syntheticFleet) summarizeRobots() {
	f.Tags[0].TagCounts = protocol.TagCounts{}
	for index := range f.Sites {
		f.Sites[index].RobotSummary = protocol.SummarizeRobots(f.Robots[8*index : 8*(index+1)])
		f.Tags[0].AddCounts(f.Sites[index].Progress[0].TagCounts, 1)
	}
}

func (f *syntheticFleet) GetVisibleStatus(_ context.Context, query protocol.FleetQuery) (protocol.FleetStatus, error) {
	selected := f.FleetStatus
	if len(query.Sites) > 0 {
		selected.Sites = slices.DeleteFunc(slices.Clone(f.Sites), func(site protocol.SiteStatus) bool { return !slices.Contains(query.Sites, site.Name) })
		selected.Robots = slices.DeleteFunc(slices.Clone(f.Robots), func(robot protocol.RobotStatus) bool { return !slices.Contains(query.Sites, robot.Site) })
	}
	if query.Detail != protocol.DetailRobots {
		selected.Robots = nil
	}
	return selected, nil
}

func (f *syntheticFleet) DescribeRollout(context.Context, protocol.TagEvent) (protocol.RolloutDetails, error) {
	return f.details, nil
}

// testServer accepts the name of a scope as a token of that scope.
type testServer struct {
	*httptest.Server
	hasNoQuorum atomic.Bool
	// isSilent leaves requests without an answer.
	isSilent atomic.Bool
	router   *access.Router
}

func startServer(t *testing.T, source Source) *testServer {
	t.Parallel()
	server := &testServer{}
	server.router = access.NewRouter(func(request *http.Request) (access.Principal, error) {
		if server.hasNoQuorum.Load() {
			return access.Principal{}, protocol.Errorf(protocol.CodeUnavailable, "metadata is unavailable")
		}
		_, token, _ := request.BasicAuth()
		return access.Principal{Scope: protocol.Scope(token)}, nil
	})
	RegisterRoutes(server.router, source, nil)
	server.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if server.isSilent.Load() {
			<-request.Context().Done()
			return
		}
		server.router.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server
}

func (s *testServer) openPage(tab *browser.Browser, query string) {
	s.openPageAs(tab, protocol.ScopePull, query)
}

func (s *testServer) openPageAs(tab *browser.Browser, scope protocol.Scope, query string) {
	tab.RunActions(chromedp.Navigate(strings.Replace(s.URL, "//", "//operator:"+string(scope)+"@", 1) + "/fleet" + query))
}

func TestOverviewOf12500SitesNamesWhoIsBehindAndFindsAnyRobot(t *testing.T) {
	server, tab := startServer(t, newSyntheticFleet(12_500, "the monthly uplink budget is used up")), browser.Start(t)
	server.openPage(tab, "")
	tab.WaitForText(`released 5 minutes ago.*98,648 of 100,000.*first 100 of 1,352.*robot-56 depot-007 robot:stable the monthly uplink budget.*robot-720 depot-090 robot:stable offline` +
		`.*Sites \(first 100 of 12,500.*depot-007.*budget is used up.*depot-090.*offline.*depot-000.*from now`)
	require.Less(t, tab.Evaluate(`document.querySelectorAll("*").length`), 5000.0)
	tab.SaveScreenshot("overview")

	tab.RunActions(chromedp.SendKeys(chromedp.CSS("[name=search]"), "ROBOT-99999"+kb.Enter))
	tab.WaitForText(`Robots \(1\).*robot-99999 depot-12499 robot:stable ready 11507a0e2f5e 2.0.0`)

	server.openPage(tab, "?tag=robot:typo")
	require.NotContains(t, tab.WaitForText("no robot follows"), "robot:stable")
}

func TestPagesFitAPhoneAndShowReportedTextAsText(t *testing.T) {
	server, tab := startServer(t, newSyntheticFleet(100, markup+strings.Repeat("/long-path", 12))), browser.Start(t)
	for _, width := range []int64{390, 1000, 1160} {
		tab.RunActions(chromedp.EmulateViewport(width, 1400))
		for name, query := range map[string]string{"overview": "", "site": "?site=depot-007", "search": "?search=robot-56"} {
			server.openPage(tab, query)
			require.Contains(t, tab.WaitForText("robot-56"), markup)
			require.EqualValues(t, 0, tab.Evaluate(`document.images.length`))
			require.LessOrEqual(t, tab.Evaluate(`document.documentElement.scrollWidth`), float64(width), name)
			tab.SaveScreenshot(fmt.Sprint(name, "-", width))
		}
	}
}

func TestRefreshKeepsTheFocusAndMarksOldData(t *testing.T) {
	server, tab := startServer(t, newSyntheticFleet(3, "")), browser.Start(t)
	server.openPage(tab, "")
	tab.RunActions(chromedp.SendKeys(chromedp.CSS("[name=search]"), "unfinished"), chromedp.Focus(chromedp.CSS("#sites a")))

	server.hasNoQuorum.Store(true)
	tab.Evaluate(`document.querySelector("main").prepend("first load"); ` + triggerRefresh)
	tab.WaitForText(`This data is old, from .* UTC: metadata is unavailable.*first load.*depot-002`)
	tab.SaveScreenshot("outage")

	server.hasNoQuorum.Store(false)
	require.NotContains(t, tab.WaitForText(`Log out Data of`), "first load", "the timer refreshes the page")
	require.Equal(t, "depot-000", tab.Evaluate(`document.activeElement.textContent`))
	require.Equal(t, "unfinished", tab.Evaluate(`document.querySelector("[name=search]").value`))

	server.hasNoQuorum.Store(true)
	server.openPage(tab, "")
	tab.WaitForText("metadata is unavailable")
	server.hasNoQuorum.Store(false)
	tab.Evaluate(triggerRefresh)
	tab.WaitForText("depot-002")
}

// answerLogins enters the next of tokens into each login dialog, and cancels the dialog if there is none.
func answerLogins(t *testing.T, tab *browser.Browser, tokens <-chan string) {
	requests, logins := chromedp.Events(tab.Context, fetch.RequestPaused), chromedp.Events(tab.Context, fetch.AuthRequired)
	// A failure of either loop leaves the page without its expected text.
	go func() {
		for request, err := range requests {
			if err != nil {
				return
			}
			_, _ = chromedp.Call(tab.Context, fetch.ContinueRequest, fetch.ContinueRequestParams{RequestID: request.RequestID})
		}
	}()
	go func() {
		for login, err := range logins {
			if err != nil {
				return
			}
			response := fetch.AuthChallengeResponse{Response: fetch.AuthChallengeResponseResponseCancelAuth}
			if len(tokens) > 0 {
				response = fetch.AuthChallengeResponse{Response: fetch.AuthChallengeResponseResponseProvideCredentials, Username: "operator", Password: <-tokens}
			}
			_, _ = chromedp.Call(tab.Context, fetch.ContinueWithAuth, fetch.ContinueWithAuthParams{RequestID: login.RequestID, AuthChallengeResponse: &response})
		}
	}()

	_, err := chromedp.Call(tab.Context, fetch.Enable, fetch.EnableParams{HandleAuthRequests: new(true)})
	require.NoError(t, err)
}

func TestSiteTokenGetsAnotherLoginAndLogoutForgetsTheToken(t *testing.T) {
	server, tab, tokens := startServer(t, newSyntheticFleet(3, "")), browser.Start(t), make(chan string, 2)
	tokens <- "site"
	tokens <- "pull"
	answerLogins(t, tab, tokens)
	tab.RunActions(chromedp.Navigate(server.URL))
	tab.WaitForText("depot-002")
	require.Empty(t, tokens)

	tab.RunActions(chromedp.Click(chromedp.CSS("#logout")))
	tab.WaitForText("^You are logged out")
	tab.RunActions(chromedp.Click(chromedp.CSS("a")))
	require.NotContains(t, tab.WaitForText("Log in with any user name"), "depot")
}

func TestPageRefreshesAfterALogoutWithoutAnAnswer(t *testing.T) {
	server, tab := startServer(t, newSyntheticFleet(3, "")), browser.Start(t)
	server.openPage(tab, "")
	server.isSilent.Store(true)
	tab.RunActions(chromedp.Click(chromedp.CSS("#logout")))
	tab.Evaluate(`document.querySelector("main").prepend("first load")`)
	tab.WaitForText("The logout failed.*first load")

	server.isSilent.Store(false)
	tab.Evaluate(triggerRefresh)
	tab.WaitForText("close the browser. Data of")
}

func TestPageCountsOnlyTheSitesThatGetACandidate(t *testing.T) {
	status := newSyntheticFleet(3, "")
	sites := []string{"depot-000", "depot-001", "depot-002"}
	status.Tags[0].Event.Rollout = protocol.Rollout{
		Candidate: status.Tags[0].NewestDigest, Sites: sites, IsPaused: true, ReachedSites: sites[:2], Pins: map[string]object.Digest{sites[0]: {1}},
	}
	server, tab := startServer(t, status), browser.Start(t)
	server.openPage(tab, "")
	require.Contains(t, tab.WaitForText("was released"), "to 1 of its 3 sites")
}

func TestPageNamesTheFailedRobotsOfASiteThatHasReturnedToTheTag(t *testing.T) {
	status := newSyntheticFleet(3, "")
	for _, index := range []int{17, 18} {
		status.Robots[index].Tags[0].WithheldFailure = "the candidate failed here"
	}
	status.Sites[2].RobotSummary = protocol.SummarizeRobots(status.Robots[16:])
	server, tab := startServer(t, status), browser.Start(t)
	server.openPage(tab, "")
	require.Regexp(t, `(?s)robot-17.*the candidate failed here.*robot-18.*the candidate failed here.*robot-0.*Sites.*depot-002.*2 failed.*depot-000`, tab.WaitForText("was released"))
}
