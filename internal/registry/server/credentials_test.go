package server_test

import (
	"bytes"
	"crypto/tls"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

const credentialsDocument = "../../../docs/reference/credentials.md"

// readCredentialTable returns, by route pattern, the cells of the documented table from the column None on.
func readCredentialTable(t *testing.T) map[string][]string {
	content, err := os.ReadFile(credentialsDocument)
	require.NoError(t, err)

	rows := map[string][]string{}
	for line := range strings.Lines(string(content)) {
		const columnCount = 8
		cells := strings.Split(strings.ReplaceAll(strings.TrimSpace(line), "| ", "|"), "|")
		if len(cells) != columnCount+2 {
			continue
		}
		for _, match := range regexp.MustCompile("`([^`]+)`").FindAllStringSubmatch(cells[2], -1) {
			pattern := match[1]
			if !strings.Contains(pattern, " ") {
				pattern = http.MethodPost + " " + protocol.PathPrefix + pattern
			}
			rows[pattern] = cells[3 : columnCount+1]
		}
	}
	return rows
}

func sendRequest(t *testing.T, cluster *servertest.Cluster, pattern, token string, body []byte) (status int) {
	if pattern == protocol.StreamSegments.Pattern() { // The refusal of a credit is a frame.
		return protocol.ConvertError(servertest.ReadFirstSegment(t, cluster.NewClient(token), protocol.PartRequest{})).Status()
	}

	method, path, _ := strings.Cut(strings.TrimSuffix(pattern, "{$}"), " ")
	request, err := http.NewRequestWithContext(t.Context(), method, cluster.Endpoints[0]+path, bytes.NewReader(body))
	require.NoError(t, err)
	request.SetBasicAuth("user", token)

	transport := http.Transport{TLSClientConfig: &tls.Config{RootCAs: cluster.Roots}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestEveryRouteMatchesTheDocumentedCredentials(t *testing.T) {
	t.Parallel()
	cluster, documented := servertest.Start(t, 1), readCredentialTable(t)
	tokens := []string{
		"", cluster.CreateToken(protocol.ScopeSite, "depot"), cluster.EnrollRobot("depot", "robot").Token,
		cluster.CreateToken(protocol.ScopePull, ""), cluster.CreateToken(protocol.ScopePush, ""), cluster.AdminToken,
	}
	patterns := slices.DeleteFunc(cluster.Nodes[0].ListRoutePatterns(), func(pattern string) bool { return pattern == "/" || pattern == "/v2/" })
	for pattern := range documented {
		if strings.Contains(pattern, " /v2/") {
			patterns = append(patterns, pattern)
		}
		require.Contains(t, patterns, pattern, "%s lists a route that does not exist", credentialsDocument)
	}

	for _, pattern := range patterns {
		cells := slices.Concat(documented[pattern], make([]string, len(tokens)))
		for index, token := range tokens {
			body := protocol.Marshal(protocol.Empty{})
			if token == cluster.AdminToken {
				body = nil // It cannot be decoded, so the operation does not run.
			}
			status, actual := sendRequest(t, cluster, pattern, token, body), "yes"
			switch {
			case status == http.StatusPreconditionFailed && index == 2:
				actual = "lease"
			case status == http.StatusUnauthorized || status == http.StatusForbidden || status == http.StatusPreconditionFailed:
				actual = ""
			}
			assert.Equal(t, strings.TrimSpace(cells[index]), actual, "%s in credential column %d of %s: status %d", pattern, index, credentialsDocument, status)
		}
		if cells[0] == "" {
			assert.Equal(t, http.StatusUnauthorized, sendRequest(t, cluster, pattern, protocol.GenerateToken(), nil), pattern)
		}
	}
}

func TestTokenExpiresAndIsPrunedOnlyByUptime(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	store, admin := cluster.Nodes[0].Metadata, cluster.NewClient(cluster.AdminToken)
	siteToken := cluster.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopeSite, Site: "depot", Lifetime: time.Hour})
	robot := enroller{t, siteToken, cluster.NewClient(siteToken)}.enrollRobot(generateKey(t), protocol.EnrollRequest{Robot: "robot"})
	cluster.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopeAdmin, Lifetime: time.Hour})
	_, err := client.Call(t.Context(), admin, protocol.RevokeToken, newRevokeRequest(cluster.AdminToken))
	require.ErrorContains(t, err, "last admin token that does not expire")

	store.Clock.SetClock(func() time.Time { return time.Now().AddDate(1, 0, 0) })
	require.ErrorContains(t, checkToken(t, cluster, siteToken), "expired at")
	require.NoError(t, checkToken(t, cluster, robot.Token))

	require.NoError(t, store.Tokens.PruneTokens(t.Context(), time.Hour))
	require.Len(t, servertest.CallRoute(t, admin, protocol.ListTokens, protocol.Empty{}), 4)
	require.NoError(t, store.Tokens.PruneTokens(t.Context(), 30*24*time.Hour))
	require.Len(t, servertest.CallRoute(t, admin, protocol.ListTokens, protocol.Empty{}), 2)
}

func TestRobotKeepsItsPatternsThroughARestore(t *testing.T) {
	t.Parallel()
	cluster, key := servertest.Start(t, 1), generateKey(t)
	siteToken := cluster.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopeSite, Site: "depot", Repositories: []string{"acme/*"}})
	enrollment := enroller{t, siteToken, cluster.NewClient(siteToken)}.enrollRobot(key, protocol.EnrollRequest{Robot: "robot"})

	// The same keys with empty data directories are a restore of a backup that precedes the enrollment.
	cluster.StopNode(0)
	cluster.DataDirectories[0] = t.TempDir()
	cluster.StartEmpty()
	require.NoError(t, cluster.Nodes[0].Metadata.Counters.AdvanceCounters(t.Context(), 1000))
	require.NoError(t, renewIdentity(t, cluster, key, enrollment))

	_, err := client.Call(t.Context(), cluster.NewClient(enrollment.Token), protocol.Resolve, protocol.Reference{Repository: "other", Tag: "stable"})
	require.ErrorContains(t, err, "allows only the repositories acme/*")
}

func TestStatusTokensCallOnlyTheDocumentedRoutes(t *testing.T) {
	t.Parallel()
	cluster, documented := servertest.Start(t, 1), readCredentialTable(t)
	cluster.EnrollRobot("depot", "robot")
	content, err := os.ReadFile(credentialsDocument)
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(content), "| Status token | Routes |\n")
	rows := strings.Split(table, "\n")
	patterns := slices.DeleteFunc(cluster.Nodes[0].ListRoutePatterns(), func(pattern string) bool { return pattern == "/" || pattern == "/v2/" })

	for site, listed := range map[string]string{"depot": rows[1], "": rows[1] + rows[2]} {
		token := cluster.CreateToken(protocol.ScopeStatus, site)
		for _, pattern := range append(patterns, "GET /v2/_catalog", "GET /v2/app/manifests/tag") {
			isPublic := documented[pattern] != nil && strings.TrimSpace(documented[pattern][0]) == "yes"
			isListed := strings.Contains(listed, "`"+strings.TrimPrefix(pattern, http.MethodPost+" "+protocol.PathPrefix)+"`")
			status := sendRequest(t, cluster, pattern, token, protocol.Marshal(protocol.Empty{}))
			assert.Equal(t, isPublic || isListed, status != http.StatusUnauthorized && status != http.StatusForbidden, "%s with site %q: status %d", pattern, site, status)
		}
	}
}
