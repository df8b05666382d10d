package agent_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/base/testenv/browser"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func (s *testSite) startRobotAtSite(site string) *testRobot {
	robot := s.newRobot()
	robot.token = strings.TrimSpace(s.runAdmin("token", "create", "--site", site))
	return robot.startAgent("--follow", followedTag)
}

func (s *testSite) getFleetStatus() protocol.FleetStatus {
	return decodeJSON[protocol.FleetStatus](s, s.runAdmin("fleet", "status", "--json"))
}

func (s *testSite) requireAdminError(expected string, arguments ...string) {
	s.Helper()
	_, err := s.runCommand(s.cluster.Nodes[0].Endpoint, s.cluster.AdminToken, arguments...)
	require.ErrorContains(s, err, expected)
}

func (s *testSite) fetchURL(url, token string) (status int, body string) {
	request, err := http.NewRequestWithContext(s.Context(), http.MethodGet, url, nil)
	require.NoError(s, err)
	request.SetBasicAuth("operator", token)
	transport := http.Transport{TLSClientConfig: &tls.Config{RootCAs: s.cluster.ClientConfig.Roots}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	require.NoError(s, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(s, err)
	return response.StatusCode, string(content)
}

func TestStagedRolloutNeverLowersASequence(t *testing.T) {
	s := startSite(t)
	first, second := s.pushImage(followedTag, fileSizes{"first": 100}), s.pushImage("app:next", fileSizes{"second": 100})
	robots := []*testRobot{s.startRobotAtSite("depot"), s.startRobotAtSite("harbor")}
	sequences := make([]uint64, len(robots))
	requireVersions := func(expected ...object.Digest) {
		t.Helper()
		for index, robot := range robots {
			s.waitUntil(fmt.Sprint("robot ", index, " has a newer record of ", expected[index]), func() bool {
				for _, image := range robot.getStatus().Images {
					require.GreaterOrEqual(t, image.Sequence, sequences[index])
					return image.Sequence > sequences[index] && image.Digest == expected[index]
				}
				return false
			})
			sequences[index] = robot.getStatus().Images[0].Sequence
		}
	}
	requireVersions(first, first)

	s.requireAdminError(`site "typo" not found`, "rollout", "start", "app:next", followedTag, "--site", "typo")
	s.runAdmin("rollout", "start", "app:next", followedTag, "--site", "depot")
	status := decodeJSON[protocol.RolloutStatus](t, s.runAdmin("rollout", "wait", followedTag, "--json"))
	require.Equal(t, []int{1, 1}, []int{status.ReadyCount, status.RobotCount})
	requireVersions(second, first)
	require.Equal(t, second, robots[0].pullImage(followedTag).Digest)
	s.runAdmin("tag", "delete", "app:next")
	s.requireAdminError("is tagged", "image", "delete", "app@"+second.String())

	s.runAdmin("rollout", "pause", followedTag)
	requireVersions(second, first)
	s.requireAdminError("is paused", "rollout", "expand", followedTag, "--percent", "100")
	s.requireAdminError("timeout of 2s", "rollout", "wait", followedTag, "--timeout", "2s")
	for _, step := range []struct {
		arguments string
		expected  []object.Digest
	}{
		{"resume", []object.Digest{second, first}},
		{"rollback", []object.Digest{first, first}},
		{"pin --site harbor", []object.Digest{first, first}},
		{"start --percent 50 app@" + second.String(), []object.Digest{second, first}},
		{"expand --percent 100", []object.Digest{second, first}},
		{"unpin --site harbor", []object.Digest{second, second}},
		{"rollback", []object.Digest{first, first}},
		{"pin --site depot", []object.Digest{first, first}},
	} {
		s.runAdmin(strings.Fields("rollout " + step.arguments + " " + followedTag)...)
		requireVersions(step.expected...)
	}
	s.moveTag(second)
	requireVersions(first, second)
}

func TestUplinkLimitsHoldAndSlowDownloads(t *testing.T) {
	s := startSite(t)
	robots, files := s.startAgents(2), fileSizes{"map": 2 * mebibyte}
	waitForStall := func(expected string) {
		t.Helper()
		s.waitUntil("the fleet status shows "+expected, func() bool { return strings.Contains(s.getFleetStatus().Sites[0].StallReason, expected) })
	}
	s.requireAdminError(`invalid window "night"`, "uplink", "set", "depot", "--window", "night")
	s.requireAdminError("invalid heartbeat interval of 7200 s", "uplink", "set", "depot", "--heartbeat-interval", "2h")
	require.Contains(t, s.runAdmin("uplink", "set", "depot", "--heartbeat-interval", "15m"), "15m0s")
	s.runAdmin("uplink", "pause", "depot")
	digest := s.pushImage(followedTag, files)
	waitForStall("paused")

	now := time.Now().UTC()
	s.runAdmin("uplink", "set", "depot", "--window", now.Add(2*time.Hour).Format("15:04-")+now.Add(3*time.Hour).Format("15:04"))
	s.runAdmin("uplink", "resume", "depot")
	waitForStall("download window")
	s.requireUplinkBytes(0)

	s.runAdmin("uplink", "set", "depot", "--window", "", "--monthly-budget", "500kB")
	waitForStall("budget")
	require.Less(t, s.uplinkBytes.Load(), int64(mebibyte))

	startTime := time.Now()
	s.runAdmin("uplink", "set", "depot", "--monthly-budget", "0", "--mbps", "0.5")
	s.waitUntil("the fleet status shows progress", func() bool {
		download := s.getFleetStatus().Robots[1].Download
		return download != nil && download.Percent > 0 && download.FinishTime >= startTime.Unix()
	})
	s.requireImage(followedTag, digest, files, robots...)
	require.Greater(t, time.Since(startTime), 15*time.Second, "more than 1 MiB remained at 0.5 Mbit/s")
	s.requireUplinkBytes(2 * mebibyte)
}

func TestFleetStatusPageAndMetrics(t *testing.T) {
	s := startSite(t)
	metricsAddress := servertest.FindFreeAddress(t)
	agentURL, registryURL := "http://"+metricsAddress, s.cluster.Nodes[0].Endpoint
	robot := s.newRobot().startAgent("--follow", followedTag, "--name", "picker", "--metrics-listen", metricsAddress, "--log-format", "json")
	s.waitUntil("the empty robot is reported", func() bool { return s.getFleetStatus().Robots[0].IsReported })
	code, _ := s.fetchURL(agentURL+"/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, code)

	layer := ocitest.BuildLayer(t, ocitest.NewFile("map", string(testenv.GenerateContent("map", mebibyte))))
	digest := s.pushSource(ocitest.BuildSource(t, layer), followedTag)
	s.runAdmin("rollout", "wait", followedTag)
	s.waitUntil("the download is metered", func() bool { return s.getFleetStatus().Sites[0].UplinkBytes >= s.uplinkBytes.Load() })
	site := s.getFleetStatus().Sites[0]
	require.Less(t, site.UplinkBytes, int64(2*mebibyte))
	require.InDelta(t, mebibyte, *s.getFleetStatus().Tags[0].UplinkBytes, 4*controlBytes)
	require.InEpsilon(t, mebibyte, site.LayerPullBytes, 0.01)
	require.Contains(t, s.runAdmin("fleet", "status"), digest.Hex()[:12])

	for _, test := range []struct {
		url, token   string
		expectedCode int
		expectedText string
	}{
		{registryURL + "/healthz", "", http.StatusOK, "ok"},
		{registryURL + "/readyz", "", http.StatusOK, "ok"},
		{registryURL + "/metrics", "", http.StatusUnauthorized, "no token"},
		{registryURL + "/metrics", s.cluster.AdminToken, http.StatusOK, `wisp_site_robots{site="depot"} 1`},
		{registryURL + "/metrics", s.cluster.AdminToken, http.StatusOK, `wisp_tag_robots_behind{tag="app:stable"} 0`},
		{registryURL + "/fleet", "", http.StatusUnauthorized, "no token"},
		{registryURL + "/fleet", s.siteToken, http.StatusUnauthorized, "scope site"},
		{agentURL + "/readyz", "", http.StatusOK, "ok"},
		{agentURL + "/metrics", "", http.StatusOK, "wisp_agent_site_leader 1"},
	} {
		code, body := s.fetchURL(test.url, test.token)
		require.Equal(t, test.expectedCode, code, test.url)
		require.Contains(t, body, test.expectedText)
	}
	_, agentMetrics := s.fetchURL(agentURL+"/metrics", "")
	for line := range strings.Lines(agentMetrics) {
		require.Regexp(t, "^(#|go_|process_|wisp_agent_)", line)
	}
	log, err := os.ReadFile(robot.logPath)
	require.NoError(t, err)
	require.Contains(t, string(log), `"msg":"agent started"`)
}

func TestNewLeaderClearsTheProgressOfItsPredecessor(t *testing.T) {
	s := startSite(t)
	s.runAdmin("uplink", "set", "depot", "--mbps", "0.064")
	s.pushImage(followedTag, fileSizes{"map": 2 * mebibyte})
	robot := s.newRobot().startAgent("--follow", followedTag)
	s.waitUntil("progress is reported", func() bool { return s.getFleetStatus().Sites[0].Download != nil })
	robot.stopAgent(syscall.SIGKILL)
	robot.startAgent()
	s.waitUntil("no progress is shown", func() bool { return s.getFleetStatus().Sites[0].Download == nil })
}

func TestFleetPageNamesAnUplinkThatIsSilentlyLostAtARelease(t *testing.T) {
	s := startSite(t)
	s.requireRollout("first", s.startAgents(1)...)
	tab := browser.Start(t)
	s.upstreamMutex.Lock()
	restoreUplink := sync.OnceFunc(s.upstreamMutex.Unlock)
	defer restoreUplink()

	s.pushImage(followedTag, fileSizes{"second": 100})
	tab.RunActions(chromedp.Navigate(strings.Replace(s.cluster.Nodes[0].Endpoint, "//", "//operator:"+s.cluster.AdminToken+"@", 1) + "/fleet"))
	tab.WaitForText("0 of 1.*its uplink may be down")
	restoreUplink()
	tab.WaitForText("Active 1 of 1")
}

func TestQueuedBuildLeavesTheFinishTimeUnknown(t *testing.T) {
	s := startSite(t)
	s.requireRollout("first", s.startAgents(1)...)
	s.runAdmin("uplink", "set", "depot", "--mbps", "0.25")
	s.pushImage(followedTag, fileSizes{"map": 6 * mebibyte})
	s.waitUntil("progress is reported", func() bool { return s.getFleetStatus().Sites[0].Download != nil })
	s.pushImage(followedTag, fileSizes{"map": 6 * mebibyte, "model": 4 * mebibyte})
	s.waitUntil("the second build is reported", func() bool { return strings.Contains(s.runAdmin("fleet", "status"), "another update follows") })
	require.Zero(t, s.getFleetStatus().Sites[0].Download.FinishTime)
}
