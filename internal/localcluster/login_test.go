package localcluster_test

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"
	"github.com/google/go-containerregistry/pkg/registry"
	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/base/testenv/browser"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/login/logintest"
)

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func listJobRuleArguments(issuer *logintest.Issuer, flags ...string) []string {
	return append(strings.Fields("oidc set ci --issuer "+issuer.Issuer()+" --audience wisp --claim repository_id=42 --claim ref=refs/heads/main --scope push"), flags...)
}

func (c *clusterProcess) setBrowserRule(issuer *logintest.Issuer, name, group, scope string) {
	c.requireSuccess("oidc", "set", name, "--issuer", issuer.Issuer(), "--client-id", issuer.ClientID,
		"--client-secret-file", writeTemporaryFile(c.t, issuer.ClientSecret+"\n"), "--claim", "groups="+group, "--scope", scope)
}

// logInJob returns the clients of a CI job that has its own token and configuration directory, and the last node as its endpoint.
func (c *clusterProcess) logInJob(idToken string, flags ...string) *clusterProcess {
	job := c.withToken("")
	job.Nodes, job.environment = c.Nodes[len(c.Nodes)-1:], []string{"XDG_CONFIG_HOME=" + c.t.TempDir()}
	output := job.requireSuccess(append([]string{"login", "--id-token-file", writeTemporaryFile(c.t, "\ufeff"+idToken+"\r\n")}, flags...)...)
	job.AdminToken = strings.TrimSpace(output)
	return job
}

func copyWithSkopeo(t *testing.T, source, destination string, flags ...string) {
	arguments := append([]string{"copy", "--insecure-policy", "--dest-tls-verify=false", source, "docker://" + destination}, flags...)
	testenv.RunCommand(t, exec.CommandContext(t.Context(), testenv.RequireProgram(t, "skopeo"), arguments...))
}

// sourceRegistry has one image, and calls observeLayerRead before it serves that image's layer.
type sourceRegistry struct {
	layout, image    string
	observeLayerRead atomic.Pointer[func()]
}

func startSourceRegistry(t *testing.T) *sourceRegistry {
	layout, layer := ocitest.NewLayout(t, t.TempDir()), ocitest.BuildLayer(t, ocitest.NewFile("model", string(testenv.GenerateContent(1, 1<<20))))
	source, handler := &sourceRegistry{layout: layout.AddTag("build", layout.AddImage("amd64", layer))}, registry.New(registry.Logger(log.New(io.Discard, "", 0)))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isLayerRead := request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, protocol.HashToken(string(layer.Blob)).Hex())
		if observe := source.observeLayerRead.Load(); isLayerRead && observe != nil {
			(*observe)()
		}
		handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	copyWithSkopeo(t, source.layout, server.Listener.Addr().String()+"/build:latest", "--preserve-digests")
	source.image = "docker://" + server.Listener.Addr().String() + "/build:latest"
	return source
}

func TestJobsOfOneIdentityShareOwnershipAndTheLayerCacheThroughAnEdge(t *testing.T) {
	t.Parallel()
	cluster, issuer, source := startCluster(t, t.TempDir(), "--nodes", "1", "--edges", "1"), logintest.Start(t), startSourceRegistry(t)
	cluster.waitUntilHealthy()
	cluster.requireSuccess(listJobRuleArguments(issuer, "--repository", "robot/*")...)
	cluster.requireFailure("needs another value of the claim ref", "login", "--id-token-file", writeTemporaryFile(t, issuer.SignIDToken(logintest.Claims{"ref": "refs/heads/fork"})))
	first, second := cluster.logInJob(issuer.SignIDToken(nil)), cluster.logInJob(issuer.SignIDToken(nil))
	other := cluster.logInJob(issuer.SignIDToken(logintest.Claims{"sub": "another\x1b[2Jjob"}))

	var layerReadCount atomic.Int64
	source.observeLayerRead.Store(new(func() { layerReadCount.Add(1) }))
	cacheVariable := "XDG_CACHE_HOME=" + t.TempDir()
	for _, job := range []*clusterProcess{first, second, other} {
		job.environment = append(job.environment, cacheVariable)
		job.requireSuccess("push", "--plain-http", source.image, "robot/cached:latest")
		require.Equal(t, job != second, layerReadCount.Swap(0) > 0)
	}
	first.requireFailure("allows only the repositories robot/*", "push", source.layout, "maps:latest")

	copyWithSkopeo(t, source.layout, strings.TrimPrefix(first.Nodes[0].Endpoint, "https://")+"/robot/app:build", "--dest-creds=job:"+first.AdminToken)
	version := second.runTagCommand("tag", "get", "robot/app:build").Digest
	other.requireFailure("needs scope admin", "tag", "delete", "robot/app:build")
	second.requireSuccess("tag", "delete", "robot/app:build")
	other.requireFailure("needs scope admin", "image", "delete", "robot/app@"+version)
	second.requireSuccess("image", "delete", "robot/app@"+version)
	audit := cluster.requireSuccess("audit")
	require.Regexp(t, `ci:`+logintest.Subject+` +push +tag robot/app:build +sequence 1`, audit)
	require.Contains(t, audit, `ci:another\x1b[2Jjob`)

	cluster.requireSuccess("oidc", "delete", "ci")
	first.requireFailure("OIDC rule ci was deleted or narrowed", "tag", "list")
}

func TestLoginThatCouldGetAnAdminTokenAvoidsEdges(t *testing.T) {
	t.Parallel()
	cluster, jobIssuer, adminIssuer := startCluster(t, t.TempDir(), "--nodes", "1", "--edges", "1"), logintest.Start(t), logintest.Start(t)
	cluster.waitUntilHealthy()
	cluster.requireSuccess(listJobRuleArguments(jobIssuer)...)
	cluster.requireSuccess("oidc", "set", "operators", "--issuer", adminIssuer.Issuer(), "--audience", "wisp", "--claim", "repository_id=42", "--scope", "admin")
	idTokenPath := writeTemporaryFile(t, adminIssuer.SignIDToken(nil))

	const refusal = "use the address of a core node"
	throughEdge := cluster.logInJob(jobIssuer.SignIDToken(nil))
	throughEdge.requireSuccess("tag", "list")
	throughEdge.requireFailure(refusal, "login", "--id-token-file", idTokenPath)
	throughEdge.requireFailure(refusal, "login", "--no-browser")

	throughEdge.AdminToken = strings.TrimSpace(cluster.requireSuccess("login", "--id-token-file", idTokenPath))
	throughEdge.requireFailure(refusal, "tag", "list")
	throughEdge.requireFailure(refusal, "backup", "create", t.TempDir())
}

func TestPushAndRolloutWaitRenewTheirTokens(t *testing.T) {
	f := startSoakFleet(t, "1")
	issuer, source := logintest.Start(t), startSourceRegistry(t)
	f.requireSuccess(listJobRuleArguments(issuer)...)
	robot := f.startCheckedRobot("lab", "canary")
	f.waitForActiveCount(1)
	stopProcess(t, robot.command)
	f.requireSuccess("tag", "set", "app:candidate", "app:stable")

	mayContinue, results := make(chan struct{}), make(chan error, 2)
	source.observeLayerRead.Store(new(func() {
		select {
		case <-mayContinue:
		case <-t.Context().Done():
		}
	}))
	for _, arguments := range [][]string{{"push", "--plain-http", source.image, "app:slow"}, {"rollout", "wait", "app:stable"}} {
		job := f.logInJob(issuer.SignIDToken(nil), "--expires", "12s")
		go func() {
			_, err := job.runWisp(arguments...)
			results <- err
		}()
	}
	f.logInJob(issuer.SignIDToken(nil), "--expires", "12s").waitForExpiry()
	close(mayContinue)
	robot.startAgent()
	require.NoError(t, <-results)
	require.NoError(t, <-results)
}

// readsRenewalSecret reports whether a command of the job opens its renewal secret, which it replaces by a FIFO.
func (c *clusterProcess) readsRenewalSecret(arguments ...string) bool {
	paths, err := filepath.Glob(strings.TrimPrefix(c.environment[0], "XDG_CONFIG_HOME=") + "/wisp/logins/*")
	require.NoError(c.t, err)
	require.Len(c.t, paths, 1)
	require.NoError(c.t, os.Remove(paths[0]))
	require.NoError(c.t, syscall.Mkfifo(paths[0], 0o600))

	result := make(chan error, 1)
	go func() {
		_, err := c.runWisp(arguments...)
		result <- err
	}()
	for hasRead := false; ; {
		// This open succeeds only while a reader waits, and a command does not exit before its renewal has ended.
		if writer, err := os.OpenFile(paths[0], os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
			hasRead = true
			require.NoError(c.t, writer.Close())
		}
		select {
		case err := <-result:
			require.NoError(c.t, err)
			return hasRead
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func TestLongCommandsRenewTheirToken(t *testing.T) {
	t.Parallel()
	cluster, issuer := startCluster(t, t.TempDir(), "--nodes", "1"), logintest.Start(t)
	cluster.requireSuccess(listJobRuleArguments(issuer, "--scope", "admin")...)
	job := cluster.logInJob(issuer.SignIDToken(nil))
	require.True(t, job.readsRenewalSecret("push", "rootfs:"+filepath.Dir(writeTemporaryFile(t, "one")), "app:stable"))
	require.True(t, job.readsRenewalSecret("backup", "create", t.TempDir()))
	require.True(t, job.readsRenewalSecret("archive", "save", "app:stable", t.TempDir()))
	require.True(t, job.readsRenewalSecret("fsck"))
}

// waitForExpiry also shows that short commands do not renew a token.
func (c *clusterProcess) waitForExpiry() {
	require.Eventually(c.t, func() bool {
		_, err := c.runWisp("tag", "list")
		return err != nil && strings.Contains(err.Error(), "expired at")
	}, waitTimeout, pollInterval)
}

func TestStagesOfAJobOutlastItsTokenButNotItsRule(t *testing.T) {
	f := startSoakFleet(t, "1")
	issuer := logintest.Start(t)
	f.requireSuccess(listJobRuleArguments(issuer)...)
	robot := f.startCheckedRobot("lab", "canary")
	f.waitForActiveCount(1)
	stopProcess(t, robot.command)
	f.logInJob(issuer.SignIDToken(nil)).requireSuccess(strings.Fields("rollout start app:candidate app:stable --stage site=lab --stage percent=100 --soak 1s")...)

	f.requireSuccess(listJobRuleArguments(issuer, "--repository", "app")...)
	f.requireFailure("OIDC rule ci was deleted or narrowed", "rollout", "wait", "app:stable", "--all-stages")
	job := f.logInJob(issuer.SignIDToken(nil), "--expires", "10s")
	job.requireSuccess("rollout", "resume", "app:stable")
	job.waitForExpiry()
	robot.startAgent()
	f.requireSuccess("rollout", "wait", "app:stable", "--all-stages")
	require.Regexp(t, `ci:`+logintest.Subject+` .* names `+f.candidate, f.requireSuccess("audit"))
}

func TestRestoreSuspendsRulesAndEndsLogins(t *testing.T) {
	t.Parallel()
	cluster, issuer, backupDirectory := startCluster(t, t.TempDir(), "--nodes", "1"), logintest.Start(t), t.TempDir()
	cluster.requireSuccess(listJobRuleArguments(issuer)...)
	job := cluster.logInJob(issuer.SignIDToken(nil))
	job.pushFile("one", "app:build")
	cluster.requireSuccess("backup", "create", backupDirectory)
	cluster.requireSuccess("oidc", "delete", "ci")

	cluster.restoreOnEmptyDisk(backupDirectory)
	cluster.requireSuccess("token", "confirm", "--all")
	job.requireFailure("not valid for this registry", "tag", "list")
	require.Contains(t, cluster.requireSuccess("oidc", "list", "--json"), `"is_suspended":true`)
	cluster.requireFailure("OIDC rule ci is suspended", "login", "--id-token-file", writeTemporaryFile(t, issuer.SignIDToken(nil)))
	cluster.requireSuccess(listJobRuleArguments(issuer)...)
	cluster.logInJob(issuer.SignIDToken(nil)).requireSuccess("tag", "delete", "app:build")
}

func TestPersonLogsInToTheCommandWithABrowser(t *testing.T) {
	t.Parallel()
	cluster, issuer, tab := startCluster(t, t.TempDir(), "--nodes", "1"), logintest.Start(t), browser.Start(t)
	cluster.requireFailure("no OIDC rule has a client ID", "login", "--no-browser")
	cluster.setBrowserRule(issuer, "all", "design", "status")
	cluster.setBrowserRule(issuer, "operators", "engineering", "admin")

	var token bytes.Buffer
	command := exec.CommandContext(t.Context(), testenv.BuildWisp(t), "login", "--no-browser", "--registry", cluster.joinEndpoints(), "--ca-file", cluster.CAFile)
	command.Env, command.Stdout = []string{"HOME=" + t.TempDir()}, &token
	errorPipe, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	messages := bufio.NewReader(errorPipe)
	line, err := messages.ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, "code_challenge_method=S256")
	tab.RunActions(chromedp.Navigate(strings.TrimSpace(strings.TrimPrefix(line, "Log in at "))))
	tab.WaitForText("Return to the terminal")
	result, err := io.ReadAll(messages)
	require.NoError(t, err)
	require.NoError(t, command.Wait(), "%s", result)

	cluster.withToken(strings.TrimSpace(token.String())).requireSuccess("oidc", "delete", "operators")
	audit := cluster.requireSuccess("audit")
	require.Regexp(t, `operators:1234567890 \(jane.doe@example.com\) +admin +oidc operators +deleted`, audit)
	require.NotContains(t, audit+cluster.requireSuccess("oidc", "list", "--json"), issuer.ClientSecret)
}

func TestPersonLogsInToTheFleetPageThroughAnEdge(t *testing.T) {
	t.Parallel()
	cluster, issuer, tab := startCluster(t, t.TempDir(), "--nodes", "1", "--edges", "1"), logintest.Start(t), browser.Start(t)
	cluster.waitUntilHealthy()
	cluster.pushFile("one", "app:stable")
	cluster.setBrowserRule(issuer, "operators", "engineering", "admin")
	origin := cluster.Nodes[1].Endpoint
	logIn := func(expected string) {
		tab.RunActions(chromedp.Navigate(origin + "/fleet?tag=app:stable"))
		tab.WaitForText("Log in with single sign-on")
		tab.Evaluate(`document.getElementById("login-operators").click()`)
		tab.WaitForText(expected)
	}

	issuer.QueueUser(&mockoidc.MockUser{Subject: "<b>guest</b>", Groups: []string{"guests"}})
	logIn(`no OIDC rule accepts the subject "<b>guest</b>"`)
	tab.RunActions(chromedp.Navigate(origin + "/login/callback?code=foreign&state=foreign"))
	tab.WaitForText("this browser has not begun that login")
	logIn("Log out")
	require.Equal(t, []any{"?tag=app%3Astable", ""}, tab.Evaluate(`[location.search, document.cookie]`))
	token := readSessionCookie(t, tab)

	const labelRequest = `{"site":"depot","add":{"region":"north"}}`
	cluster.requireSuccess("token", "create", "--site", "depot")
	require.EqualValues(t, http.StatusOK, tab.Evaluate(`(() => {
		const request = new XMLHttpRequest();
		request.open("POST", "/api/v1/labels", false);
		request.setRequestHeader("Content-Type", "application/json");
		request.send('`+labelRequest+`');
		return request.status;
	})()`))
	require.Regexp(t, `operators:1234567890 .* site depot`, cluster.requireSuccess("audit"))
	for fetchSite, expected := range map[string]int{"same-origin": http.StatusOK, "same-site": http.StatusUnauthorized, "cross-site": http.StatusUnauthorized} {
		require.Equal(t, expected, cluster.postWithSession(origin+"/api/v1/labels", labelRequest, token, fetchSite), fetchSite)
	}
	require.Equal(t, http.StatusUnauthorized, cluster.postWithSession(origin+protocol.ListTokens.Path, "", token, "same-origin"))

	tab.Evaluate(`document.getElementById("logout").click()`)
	tab.WaitForText("You are logged out")
	cluster.withToken(token).requireFailure("expired at", "tag", "list")
	logIn("Log out")
	cluster.setBrowserRule(issuer, "operators", "engineering", "status")
	tab.RunActions(chromedp.Navigate(origin + "/fleet"))
	tab.WaitForText("Log in again: .*OIDC rule operators was deleted or narrowed")
	tab.SaveScreenshot("login")
	tab.RunActions(chromedp.Navigate(strings.Replace(origin, "//", "//user:"+cluster.AdminToken+"@", 1) + "/fleet?token"))
	tab.WaitForText("Log out")
}

func readSessionCookie(t *testing.T, tab *browser.Browser) string {
	result, err := chromedp.Run(tab.Context, func(ctx context.Context, target *chromedp.Target) (network.GetCookiesResult, error) {
		return cdp.Call(ctx, target, network.GetCookies, network.GetCookiesParams{})
	})
	require.NoError(t, err)
	require.Len(t, result.Cookies, 1)
	return result.Cookies[0].Value
}

// postWithSession sends the request of a page whose origin has the relation fetchSite to url.
func (c *clusterProcess) postWithSession(url, body, token, fetchSite string) (status int) {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, url, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Cookie": {"__Host-wisp-session=" + token}, "Sec-Fetch-Site": {fetchSite}}
	status, _ = c.sendRequest(request)
	return status
}

func TestLoginRuleNeedsAllNodesUpgraded(t *testing.T) {
	t.Parallel()
	cluster, issuer := startReleaseCluster(t, testenv.BuildRelease3(t), 3), logintest.Start(t)
	cluster.executable = ""
	cluster.upgradeNode(cluster.Nodes[0])
	cluster.requireFailure("needs the current release on all nodes", listJobRuleArguments(issuer, "--registry", cluster.Nodes[0].Endpoint)...)
	for _, node := range cluster.Nodes[1:] {
		cluster.upgradeNode(node)
	}
	cluster.requireSuccess(listJobRuleArguments(issuer)...)
	cluster.logInJob(issuer.SignIDToken(nil)).pushFile("one", "app:stable")
}

func TestFleetPagePrefersARuleThatMayOpenIt(t *testing.T) {
	t.Parallel()
	cluster, issuer, tab := startCluster(t, t.TempDir(), "--nodes", "1"), logintest.Start(t), browser.Start(t)
	cluster.setBrowserRule(issuer, "viewers", "design", "status")
	cluster.requireSuccess(strings.Fields("oidc set developers --issuer " + issuer.Issuer() + " --client-id " + issuer.ClientID +
		" --claim groups=engineering --scope push --repository robot/*")...)

	tab.RunActions(chromedp.Navigate(cluster.Nodes[0].Endpoint + "/login"))
	tab.WaitForText("Log out|Log in again")
	require.Contains(t, tab.Evaluate("document.body.innerText"), "Log out")
	require.Contains(t, cluster.requireSuccess("token", "list"), "viewers:1234567890")
}
