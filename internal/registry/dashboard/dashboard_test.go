package dashboard

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/testenv"
)

var screenshotDirectory = flag.String("screenshots", "", "directory that receives screenshots of the pages")

const markup = `<img src=x onerror="document.title='injected'">`

// newSyntheticHandler shows a rollout in progress to sites of 8 robots.
func newSyntheticHandler(siteCount int, stallReason string) Handler {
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
			site.Download = &protocol.DownloadStatus{Percent: 40 + random.IntN(55), FinishTime: now + 20 + random.Int64N(200)}
			progress.Reason = fmt.Sprintf("the site has downloaded %d%%", site.Download.Percent)
		default:
			progress.ActiveDigest, progress.State = newVersion, protocol.StateReady
			progress.ReadyTime = event.UnixTime + 10 + min(280, int64(40*(random.ExpFloat64()+random.ExpFloat64())))
			tag.ReadyCount += site.RobotCount
		}

		status.Sites, tag.RobotCount, tag.ActiveCount = append(status.Sites, site), tag.RobotCount+site.RobotCount, tag.ReadyCount
		for robotIndex := range site.RobotCount {
			status.Robots = append(status.Robots, protocol.RobotStatus{
				Name: fmt.Sprint("robot-", robotIndex), Site: site.Name, ContactTime: site.ContactTime, Download: site.Download,
				AgentVersion: "2.0.0", Tags: []protocol.TagProgress{progress},
			})
		}
	}

	status.Tags = []protocol.TagStatus{tag}
	return Handler{GetStatus: func(_ context.Context, query protocol.FleetQuery) (protocol.FleetStatus, error) {
		selected := status
		if len(query.Sites) > 0 {
			selected.Sites = slices.DeleteFunc(slices.Clone(status.Sites), func(site protocol.SiteStatus) bool { return site.Name != query.Sites[0] })
			selected.Robots = slices.DeleteFunc(slices.Clone(status.Robots), func(robot protocol.RobotStatus) bool { return robot.Site != query.Sites[0] })
		}
		return selected, nil
	}}
}

func renderPage(t *testing.T, handler Handler, query, screenshotName string) string {
	server := httptest.NewServer(handler)
	defer server.Close()
	if *screenshotDirectory != "" {
		testenv.RenderPage(t, server.URL+query, "--window-size=1280,760", "--hide-scrollbars", "--screenshot="+*screenshotDirectory+"/"+screenshotName)
	}
	return testenv.RenderPage(t, server.URL+query)
}

func TestOverviewListsUnhealthySitesFirst(t *testing.T) {
	t.Parallel()
	document := renderPage(t, newSyntheticHandler(300, "the monthly uplink budget is used up"), "/", "fleet.png")
	require.Regexp(t, `(?s)2,352 of 2,400.*<polyline.*robot-7.*budget is used up.*id="sites".*depot-007.*budget is used up.*depot-090.*offline.*depot-000.*from now.*depot-001.*8 / 8`, document)
}

func TestSitePageShowsReportedTextAsText(t *testing.T) {
	t.Parallel()
	document := renderPage(t, newSyntheticHandler(10, markup), "/?site=depot-007", "site.png")
	require.Contains(t, document, "<title>depot-007 - Wisp fleet</title>")
	require.Regexp(t, `robot-7.*&lt;img`, document)
	require.NotContains(t, document, "<img")
	require.NotContains(t, document, "depot-001")
}

func TestUnknownTagIsNotReplacedByAnother(t *testing.T) {
	t.Parallel()
	response := httptest.NewRecorder()
	newSyntheticHandler(1, "").ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/?tag=robot:typo", nil))
	require.Equal(t, http.StatusNotFound, response.Code)
}

func BenchmarkOverviewOf10000Robots(b *testing.B) {
	handler := newSyntheticHandler(1250, "")
	for b.Loop() {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
		require.Equal(b, http.StatusOK, response.Code)
		b.ReportMetric(float64(response.Body.Len()), "page-bytes")
	}
}
