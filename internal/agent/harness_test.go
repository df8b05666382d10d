package agent_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/base/relay"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	followedTag = "app:stable"
	waitTimeout = 90 * time.Second
	mebibyte    = 1 << 20
	// controlBytes bounds the handshakes, plans and reports of one test step.
	controlBytes = 64 << 10
	// slowRate, in bytes per second, leaves time to inject a fault during a download.
	slowRate      = 2 * mebibyte
	weakRadioRate = 40 << 10
)

// fileSizes describes an image by path. Each file's content is incompressible and depends only on its path.
type fileSizes map[string]int

// testSite is a registry process and the robots of one site, all on loopback.
type testSite struct {
	*testing.T
	executable       string
	cluster          *localcluster.Cluster
	clusterDirectory string
	siteToken        string
	// registryEndpoint survives a restart of the registry, so the proxies need not read cluster.
	registryEndpoint string
	// uplinkBytes counts both directions of all robots' registry connections.
	uplinkBytes  atomic.Int64
	isUplinkSlow atomic.Bool
	// upstreamMutex delays what robots send to the registry while a test holds it.
	upstreamMutex sync.Mutex
}

func startSite(t *testing.T) *testSite {
	t.Helper()
	return startSiteInCluster(t, localcluster.Options{NodeCount: 1})
}

// startSiteInCluster sets the executable and the directory of options.
func startSiteInCluster(t *testing.T, options localcluster.Options) *testSite {
	t.Helper()
	t.Parallel()
	s := &testSite{T: t, executable: testenv.BuildWisp(t), clusterDirectory: t.TempDir()}
	var err error
	options.Executable, options.Directory = s.executable, s.clusterDirectory
	s.cluster, err = localcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(s.cluster.Stop)
	s.registryEndpoint = s.cluster.Nodes[0].Endpoint
	s.siteToken = strings.TrimSpace(s.runAdmin("token", "create", "--site", "depot"))
	return s
}

func (s *testSite) buildCommand(ctx context.Context, endpoint, token string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, s.executable, arguments...)
	command.Env = append(os.Environ(), "WISP_REGISTRY="+endpoint, "WISP_TOKEN="+token, "WISP_CA_FILE="+s.cluster.CAFile)
	command.Env = append(command.Env, "WISP_HARDWARE_ID_FILE="+os.DevNull) // The robots stand for different machines.
	return command
}

// runCommand returns standard output. The error includes standard error.
func (s *testSite) runCommand(endpoint, token string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(s.Context(), waitTimeout)
	defer cancel()
	var stderr bytes.Buffer
	command := s.buildCommand(ctx, endpoint, token, arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("wisp %s: %w: %s", arguments[0], err, &stderr)
	}
	return string(output), err
}

func (s *testSite) runAdmin(arguments ...string) string {
	s.Helper()
	output, err := s.runCommand(s.cluster.Nodes[0].Endpoint, s.cluster.AdminToken, arguments...)
	require.NoError(s, err)
	return output
}

func decodeJSON[Result any](t testing.TB, text string) (result Result) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &result))
	return result
}

func (s *testSite) pushSource(source, reference string) object.Digest {
	s.Helper()
	return decodeJSON[struct{ Digest object.Digest }](s, s.runAdmin("push", source, reference, "--json")).Digest
}

func (s *testSite) pushImage(reference string, files fileSizes) object.Digest {
	s.Helper()
	directory := s.TempDir()
	for path, size := range files {
		require.NoError(s, os.WriteFile(filepath.Join(directory, path), testenv.GenerateContent(path, size), 0o644))
	}
	return s.pushSource("rootfs:"+directory, reference)
}

func (s *testSite) moveTag(digest object.Digest) {
	s.Helper()
	s.runAdmin("tag", "set", "app@"+digest.String(), followedTag)
}

func (s *testSite) waitUntil(description string, condition func() bool) {
	s.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(50 * time.Millisecond) {
		require.True(s, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (s *testSite) waitForUplinkBytes(byteCount int64) {
	s.Helper()
	s.waitUntil("the download has progressed", func() bool { return s.uplinkBytes.Load() >= byteCount })
}

// requireUplinkBytes checks the traffic since the previous call, allowing 1% for TLS and HTTP framing.
func (s *testSite) requireUplinkBytes(maxContentBytes int64) {
	s.Helper()
	actual := s.uplinkBytes.Swap(0)
	s.Logf("uplink: %d bytes for at most %d bytes of content", actual, maxContentBytes)
	require.LessOrEqual(s, actual, maxContentBytes*101/100+controlBytes)
}

// testRobot is a data directory with its own counting proxy to the registry.
type testRobot struct {
	site                *testSite
	directory           string
	logPath             string
	endpoint            string
	token               string
	openConnectionCount atomic.Int64
	// isUplinkDown makes the proxy close new connections.
	isUplinkDown atomic.Bool
	// isRadioWeak limits this robot to weakRadioRate.
	isRadioWeak atomic.Bool
	process     *exec.Cmd
}

func (s *testSite) newRobot() *testRobot {
	s.Helper()
	parent := s.TempDir()
	// The path exceeds the size of a Unix socket address.
	r := &testRobot{
		site: s, directory: filepath.Join(parent, strings.Repeat("d", 120)), logPath: filepath.Join(parent, "log"), token: s.siteToken,
	}
	require.NoError(s, os.Mkdir(r.directory, 0o755))
	var err error
	r.endpoint, err = relay.Listen(s.Context(), "127.0.0.1:0", r.proxyConnection)
	require.NoError(s, err)
	s.Cleanup(func() {
		r.stopAgent(syscall.SIGKILL)
		if log, err := os.ReadFile(r.logPath); err == nil && s.Failed() {
			s.Logf("agent log:\n%s", log)
		}
	})
	return r
}

func (r *testRobot) proxyConnection(robot net.Conn) {
	if r.isUplinkDown.Load() {
		return
	}
	r.openConnectionCount.Add(1)
	defer r.openConnectionCount.Add(-1)
	forwardUpstream := func(output io.Writer, input io.Reader) {
		r.forwardBytes(blockingWriter{output, &r.site.upstreamMutex}, input)
	}
	relay.ForwardConnection(robot, r.site.registryEndpoint, forwardUpstream, r.forwardBytes)
}

// blockingWriter writes only while no other goroutine holds mutex.
type blockingWriter struct {
	io.Writer
	mutex *sync.Mutex
}

func (w blockingWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.Writer.Write(data)
}

func (r *testRobot) forwardBytes(output io.Writer, input io.Reader) {
	s, buffer := r.site, make([]byte, 16<<10)
	for {
		count, readErr := input.Read(buffer)
		if r.isRadioWeak.Load() {
			time.Sleep(time.Duration(count) * time.Second / weakRadioRate)
		} else if s.isUplinkSlow.Load() {
			time.Sleep(time.Duration(count) * time.Second / slowRate)
		}
		s.uplinkBytes.Add(int64(count))
		if _, err := output.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}

func (r *testRobot) startAgent(arguments ...string) *testRobot {
	r.site.Helper()
	r.startProcess(arguments...)
	r.site.waitUntil("the agent has started", func() bool { return r.getStatus().Name != "" })
	return r
}

// startProcess does not wait for the agent's enrollment.
func (r *testRobot) startProcess(arguments ...string) {
	s := r.site
	s.Helper()
	log, err := os.OpenFile(r.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(s, err)
	defer log.Close()
	arguments = append([]string{"agent", "--data-dir", r.directory, "--listen", "127.0.0.1:0", "--log-level", "debug"}, arguments...)
	r.process = s.buildCommand(s.Context(), r.endpoint, r.token, arguments...)
	r.process.Stderr = log
	require.NoError(s, r.process.Start())
}

// stopAgent returns the agent's exit code.
func (r *testRobot) stopAgent(signal syscall.Signal) int {
	if r.process == nil {
		return 0
	}
	_ = r.process.Process.Signal(signal) // The process may have exited.
	_ = r.process.Wait()                 // The exit code is the result.
	return r.process.ProcessState.ExitCode()
}

// startAgents starts agents that follow followedTag, and returns them once they are connected, the leader first.
func (s *testSite) startAgents(count int) []*testRobot {
	s.Helper()
	leader := s.newRobot().startAgent("--follow", followedTag)
	s.waitUntil("the first agent leads", func() bool { return leader.getStatus().IsSiteLeader })
	robots := []*testRobot{leader}
	for len(robots) < count {
		robots = append(robots, s.newRobot().startAgent("--follow", followedTag, leader.formatPeersFlag()))
	}
	for _, r := range robots {
		s.waitUntil("the agents are connected", func() bool { return r.getStatus().PeerCount == count-1 })
	}
	return robots
}

func (r *testRobot) formatPeersFlag() string { return "--peers=" + r.getStatus().Addresses[0] }

func (r *testRobot) getStatus() agent.Status {
	r.site.Helper()
	output, err := r.site.runCommand("", "", "status", "--json", "--data-dir", r.directory)
	require.NoError(r.site, err)
	return decodeJSON[agent.Status](r.site, output)
}

// runCommand runs a command that may join the site.
func (r *testRobot) runCommand(arguments ...string) (string, error) {
	return r.site.runCommand(r.endpoint, r.token, append(arguments, "--data-dir", r.directory, "--listen", "127.0.0.1:0")...)
}

func (r *testRobot) pullImage(reference string, arguments ...string) protocol.ImageStatus {
	r.site.Helper()
	output, err := r.runCommand(append([]string{"pull", reference, "--json"}, arguments...)...)
	require.NoError(r.site, err)
	return decodeJSON[protocol.ImageStatus](r.site, output)
}

// requireImage waits until each robot has reference at digest, and compares its exported files.
func (s *testSite) requireImage(reference string, digest object.Digest, expected fileSizes, robots ...*testRobot) {
	s.Helper()
	for index, r := range robots {
		s.waitUntil(fmt.Sprintf("robot %d has %s at %s", index, reference, digest), func() bool {
			return slices.ContainsFunc(r.getStatus().Images, func(image protocol.ImageStatus) bool {
				return image.Reference.String() == reference && image.Digest == digest
			})
		})
		outputDirectory := filepath.Join(s.TempDir(), "rootfs")
		s.runAdmin("export", reference, outputDirectory, "--data-dir", r.directory)
		entries, err := os.ReadDir(outputDirectory)
		require.NoError(s, err)
		require.Len(s, entries, len(expected))
		for path, size := range expected {
			actual, err := os.ReadFile(filepath.Join(outputDirectory, path))
			require.NoError(s, err)
			require.True(s, bytes.Equal(testenv.GenerateContent(path, size), actual), "content of %s differs", path)
		}
		require.NoError(s, os.RemoveAll(outputDirectory))
	}
}
