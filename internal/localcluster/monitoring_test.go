package localcluster_test

import (
	"crypto/tls"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	rulesPath          = "../../packaging/root/usr/share/wisp/prometheus-rules.yml"
	prometheusTemplate = `
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%s]
scrape_configs:
  - job_name: wisp
    scheme: https
    tls_config: {ca_file: %s}
    authorization: {credentials_file: %s}
    static_configs: [{targets: [%s]}]
`
)

func (c *clusterProcess) createToken(arguments ...string) string {
	return strings.TrimSpace(c.requireSuccess(append([]string{"token", "create"}, arguments...)...))
}

// withToken returns c for clients that have token.
func (c *clusterProcess) withToken(token string) *clusterProcess {
	limited := *c
	limited.AdminToken = token
	return &limited
}

func (c *clusterProcess) readPage(url string) (status int, body string) {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, url, nil)
	require.NoError(c.t, err)
	request.SetBasicAuth("user", c.AdminToken)
	return c.sendRequest(request)
}

func (c *clusterProcess) sendRequest(request *http.Request) (status int, body string) {
	authorities, err := os.ReadFile(c.CAFile)
	require.NoError(c.t, err)
	roots, err := transport.ParseAuthorities(authorities)
	require.NoError(c.t, err)

	response, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(content)
}

// startPrometheus evaluates the packaged rules without their delays. The result waits until exactly the expected alerts fire.
func startPrometheus(t *testing.T, cluster *clusterProcess) (waitForAlerts func(expected ...string)) {
	rules, err := os.ReadFile(rulesPath)
	require.NoError(t, err)
	rules = regexp.MustCompile(`(?m)^ +for: .*\n`).ReplaceAll(rules, nil)
	config := fmt.Sprintf(prometheusTemplate, writeFile(t, rules), cluster.CAFile, writeFile(t, []byte(cluster.createToken("--scope", "status"))),
		strings.ReplaceAll(cluster.joinEndpoints(), "https://", ""))
	address := servertest.FindFreeAddress(t)
	startProcess(t, testenv.RequireProgram(t, "prometheus"), "--log.level=error", "--config.file="+writeFile(t, []byte(config)),
		"--storage.tsdb.path="+filepath.Join(t.TempDir(), "data"), "--web.listen-address="+address)

	return func(expected ...string) {
		t.Helper()
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			response, err := http.Get("http://" + address + "/api/v1/alerts")
			require.NoError(collect, err)
			defer response.Body.Close()
			var result struct {
				Data struct {
					Alerts []struct{ Labels map[string]string }
				}
			}
			require.NoError(collect, json.NewDecoder(response.Body).Decode(&result))
			var actual []string
			for _, alert := range result.Data.Alerts {
				actual = append(actual, alert.Labels["alertname"])
			}
			require.ElementsMatch(collect, expected, actual)
		}, waitTimeout, pollInterval)
	}
}

func TestPrometheusFiresThePackagedRules(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "prometheus")
	cluster := startCluster(t, t.TempDir(), "--edges", "1")
	waitForAlerts := startPrometheus(t, cluster)
	waitForImage(cluster.pushFile("first", "app:stable"), cluster.startRobot("robot", cluster.createToken("--site", "depot")))
	cluster.pushFile("second", "app:next")

	cluster.requireSuccess("rollout", "start", "app:next", "app:stable", "--site", "depot")
	cluster.requireSuccess("rollout", "wait", "app:stable")
	cluster.requireSuccess("rollout", "pause", "app:stable")
	cluster.requireSuccess("uplink", "set", "depot", "--monthly-budget", "1kB")
	waitForAlerts("WispRolloutPaused", "WispSiteBudgetNearlyUsed")

	cluster.requireSuccess("rollout", "resume", "app:stable")
	cluster.requireSuccess("uplink", "set", "depot", "--monthly-budget", "1GB")
	cluster.stopNode(cluster.Nodes[0])
	waitForAlerts("WispNodeDown", "WispPacksUnderReplicated")
}

func TestStatusTokenSeesUsageButNoImage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir(), "--nodes", "1")
	release := cluster.pushFile("content", "app:stable")
	for _, site := range []string{"depot", "competitor"} {
		waitForImage(release, cluster.startRobot(site+"-robot", cluster.createToken("--site", site)))
	}
	monitor, customer := cluster.withToken(cluster.createToken("--scope", "status")), cluster.withToken(cluster.createToken("--scope", "status", "--site", "depot"))
	cluster.requireFailure("invalid site name", "token", "create", "--scope", "status", "--site", "")

	monitor.requireSuccess("rollout", "wait", "app:stable")
	monitor.requireSuccess("cluster", "status")
	monitor.requireFailure("the token has scope status", "pull", "app:stable", "--data-dir", t.TempDir())
	var records [][]string
	require.Eventually(t, func() bool {
		records, _ = csv.NewReader(strings.NewReader(monitor.requireSuccess("uplink", "usage", "--csv"))).ReadAll()
		return len(records) == 3
	}, waitTimeout, pollInterval)
	require.Equal(t, []string{"month", "site", "uplink_bytes", "layer_pull_bytes"}, records[0])
	require.Equal(t, []string{time.Now().UTC().Format(protocol.MonthLayout), "depot"}, records[2][:2])
	uplinkBytes, _ := strconv.Atoi(records[2][2])
	require.Positive(t, uplinkBytes)

	cluster.pushFile("next", "app:next")
	cluster.requireSuccess("rollout", "start", "app:next", "app:stable", "--site", "competitor")
	status, page := customer.readPage(cluster.Nodes[0].Endpoint + "/fleet")
	require.Equal(t, http.StatusOK, status)
	for _, output := range []string{page, customer.requireSuccess("fleet", "status", "--json"), customer.requireSuccess("uplink", "usage", "--json")} {
		require.Contains(t, output, "depot")
		require.NotContains(t, output, "competitor")
	}
	status, _ = customer.readPage(cluster.Nodes[0].Endpoint + "/fleet?site=competitor")
	require.Equal(t, http.StatusForbidden, status)
	for _, site := range []string{"competitor", "absent"} {
		customer.requireFailure("the token allows only the site depot", "fleet", "status", "--site", site)
		customer.requireFailure("the token allows only the site depot", "uplink", "usage", "--site", site)
	}
}
