package localcluster_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	clientGenerator = "github.com/oapi-codegen/oapi-codegen/v2/cmd/oapi-codegen@v2.9.0"
	verifierPackage = "standardwebhooks@1.0.0"
	verifierScript  = `const [secret, body, headers] = process.argv.slice(1);
console.log(new (require("standardwebhooks").Webhook)(secret).verify(body, JSON.parse(headers)).type)`
)

func runProgram(t *testing.T, directory string, environment []string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), environment...), t.Output()
	output, err := command.Output()
	require.NoError(t, err, "%v", arguments)
	return string(output)
}

func TestGeneratedClientRunsARollout(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, t.TempDir(), "--nodes", "1", "--edges", "1"), t.TempDir()
	waitForImage(cluster.pushFile("first", "app:stable"), cluster.startRobot("robot", cluster.createToken("--site", "depot")))
	next := cluster.pushFile("second", "app:next")
	edge := cluster.Nodes[1].Endpoint

	_, description := cluster.readPage(edge + "/api/v1/openapi.json")
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/api-client")))
	runProgram(t, directory, nil, "go", "run", clientGenerator, "-generate=types,client", "-package=main", "-o=client.go", writeFile(t, []byte(description)))
	environment := []string{"SSL_CERT_FILE=" + cluster.CAFile, "WISP_TOKEN=" + cluster.createToken("--scope", "push")}
	runProgram(t, directory, nil, "go", "build", "-o", "client", ".")
	output := runProgram(t, directory, environment, filepath.Join(directory, "client"), edge)
	require.Equal(t, "robot depot\n"+next.Digest+" paused\ntag.moved tag.moved rollout.started rollout.paused\n", output)

	var expected, actual map[string]any
	require.EventuallyWithT(t, func(collect *assert.CollectT) { // Times and byte counts change between the calls.
		_, body := cluster.readPage(edge + "/api/v1/fleet")
		require.NoError(collect, json.Unmarshal([]byte(body), &actual))
		require.NoError(collect, json.Unmarshal([]byte(cluster.requireSuccess("fleet", "status", "--json")), &expected))
		expected["unix_time"] = actual["unix_time"]
		require.Equal(collect, expected, actual)
	}, waitTimeout, pollInterval)
}

type webhookRequest struct {
	headers map[string]string
	body    string
	// status receives the answer.
	status chan int
}

func (r webhookRequest) getEvent(t *testing.T) protocol.Event {
	var payload struct{ Data protocol.Event }
	require.NoError(t, json.Unmarshal([]byte(r.body), &payload))
	return payload.Data
}

// startReceiver returns a file with the receiver's URL, and a function that waits for its next request.
func startReceiver(t *testing.T) (urlPath string, receive func() webhookRequest) {
	requests := make(chan webhookRequest, 100)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		received := webhookRequest{headers: map[string]string{}, body: string(body), status: make(chan int, 1)}
		for name := range request.Header {
			received.headers[name] = request.Header.Get(name)
		}
		requests <- received
		select {
		case status := <-received.status:
			writer.Header().Set("Location", "/other")
			writer.WriteHeader(status)
		case <-request.Context().Done():
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	return writeFile(t, []byte("\ufeff"+server.URL+"/secret-path\r\n")), func() webhookRequest {
		select {
		case received := <-requests:
			return received
		case <-time.After(waitTimeout):
			require.FailNow(t, "no event arrived")
			return webhookRequest{}
		}
	}
}

func (c *clusterProcess) findLeader() *localcluster.Node {
	var status struct {
		Nodes []struct {
			IsLeader bool `json:"is_leader"`
		}
	}
	require.NoError(c.t, json.Unmarshal([]byte(c.requireSuccess("cluster", "status", "--json")), &status))
	for index, node := range status.Nodes {
		if node.IsLeader {
			return c.Nodes[index]
		}
	}
	require.FailNow(c.t, "the cluster has no leader")
	return nil
}

func TestWebhookSurvivesTheLossOfItsSender(t *testing.T) {
	t.Parallel()
	node, directory := testenv.RequireProgram(t, "node"), t.TempDir()
	runProgram(t, directory, nil, testenv.RequireProgram(t, "npm"), "install", "--silent", "--no-audit", "--no-fund", "--no-update-notifier", "--ignore-scripts", "--prefix=.", verifierPackage)
	cluster := startCluster(t, t.TempDir())
	cluster.createToken("--site", "depot")
	cluster.pushFile("first", "app:stable")
	urlPath, receive := startReceiver(t)
	hangingPath, _ := startReceiver(t)
	cluster.requireSuccess("webhook", "set", "hanging", "--url-file", hangingPath)
	secret := strings.TrimSpace(cluster.requireSuccess("webhook", "set", "ci", "--url-file", urlPath, "--event", "rollout.paused,rollout.resumed"))
	cluster.requireFailure("matches none of the events", "webhook", "set", "ci", "--url-file", urlPath, "--event", "rollout.pause")

	cluster.pushFile("second", "app:next")
	cluster.requireSuccess("rollout", "start", "app:next", "app:stable", "--site", "depot")
	cluster.waitUntilHealthy()
	leader := cluster.findLeader()
	cluster.requireSuccess("rollout", "pause", "app:stable")
	unanswered := receive()
	require.NoError(t, syscall.Kill(leader.PID, syscall.SIGKILL))
	cluster.requireSuccess("rollout", "resume", "app:stable")

	redirected := receive()
	redirected.status <- http.StatusTemporaryRedirect
	require.Eventually(t, func() bool {
		return strings.Contains(cluster.requireSuccess("webhook", "list", "--json"), `"pending_count":2,"failure":"the receiver answered with status 307"`)
	}, waitTimeout, pollInterval)
	var received webhookRequest
	for received = receive(); received.getEvent(t).Type == protocol.EventRolloutPaused; received = receive() {
		require.Equal(t, unanswered.body, received.body)
		headers, _ := json.Marshal(received.headers)
		require.Equal(t, "rollout.paused\n", runProgram(t, directory, nil, node, "-e", verifierScript, secret, received.body, string(headers)))
		received.status <- http.StatusOK
	}
	require.Equal(t, protocol.EventRolloutResumed, received.getEvent(t).Type)

	require.Empty(t, cluster.requireSuccess("webhook", "set", "ci", "--url-file", urlPath), "the secret is unchanged")
	require.Equal(t, received.body, receive().body)
	audit := cluster.requireSuccess("audit")
	require.Contains(t, audit, "webhook ci")
	require.NotContains(t, audit, "secret-path")
}

func TestChatMessageNamesAFailedRobotAsText(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir(), "--nodes", "1")
	urlPath, receive := startReceiver(t)
	cluster.requireSuccess("webhook", "set", "chat", "--url-file", urlPath, "--event", "robot.*", "--format", "slack")
	robot := cluster.newRobot("picker", cluster.createToken("--site", "depot"), cluster.joinEndpoints())
	robot.arguments = append(robot.arguments, "--health-check", "echo '<!channel>'; exit 1", "--hook-timeout", "1s")
	robot.startAgent()
	cluster.pushFile("first", "app:stable")

	var message struct{ Text string }
	require.NoError(t, json.Unmarshal([]byte(receive().body), &message))
	require.Regexp(t, `(?s)^app:stable: 1 robot has failed with [0-9a-f]{12}\..*picker at depot: .*&lt;!channel&gt;`, message.Text)
}
