package dashboard

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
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
	now := time.Now().Unix()
	tag := protocol.TagEvent{TagRecord: protocol.TagRecord{Repository: "robot", Tag: "stable", Sequence: 42, Version: object.ComputeDigest([]byte("new"))}, UnixTime: now - 300}
	getStatus := func(context.Context) (status protocol.FleetStatus, _ error) {
		random := rand.New(rand.NewPCG(1, 1))
		for siteIndex := range siteCount {
			usage := 40e6 + random.Int64N(9e6)
			site := protocol.SiteStatus{
				Name: fmt.Sprintf("depot-%03d", siteIndex), RobotCount: 8, ContactTime: now - random.Int64N(50),
				UplinkBytes: 3 * usage, MonthUplinkBytes: usage, LayerPullBytes: 19e9,
			}
			image := protocol.ImageStatus{Reference: tag.Reference(), Digest: object.ComputeDigest([]byte("old")), Sequence: 41}
			switch {
			case siteIndex == 7:
				site.StallReason = stallReason
			case siteIndex == 90:
				site.IsOffline, site.ContactTime = true, now-7200
			case siteIndex%75 == 0:
				site.Download = &protocol.DownloadStatus{Percent: 40 + random.IntN(55), FinishTime: now + 20 + random.Int64N(200)}
			default:
				image.Digest, image.Sequence = tag.Version, tag.Sequence
			}
			status.Sites = append(status.Sites, site)
			readyTimes := []int64{tag.UnixTime + 10 + min(280, int64(40*(random.ExpFloat64()+random.ExpFloat64())))}
			for robotIndex := range site.RobotCount {
				status.Robots = append(status.Robots, protocol.RobotStatus{
					Name: fmt.Sprint("robot-", robotIndex), Site: site.Name, ReadyTimes: readyTimes, ContactTime: site.ContactTime, Download: site.Download,
					RobotState: protocol.RobotState{Images: []protocol.ImageStatus{image}, StallReason: site.StallReason},
				})
			}
		}
		return status, nil
	}
	return Handler{getStatus, func(context.Context, protocol.Reference) (protocol.TagEvent, error) { return tag, nil }}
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
	require.Regexp(t, `(?s)2,352 of 2,400.*<polyline.*depot-007.*budget is used up.*depot-090.*offline.*depot-000.*from now.*depot-001.*8 / 8`, document)
}

func TestSitePageShowsReportedTextAsText(t *testing.T) {
	t.Parallel()
	document := renderPage(t, newSyntheticHandler(10, markup), "/?site=depot-007", "site.png")
	require.Contains(t, document, "<title>depot-007 - Wisp fleet</title>")
	require.Regexp(t, `robot-7.*sequence 41.*&lt;img`, document)
	require.NotContains(t, document, "<img")
	require.NotContains(t, document, "depot-001")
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
