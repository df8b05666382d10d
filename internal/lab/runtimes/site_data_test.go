package runtimes_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/snapshotter"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const mapFileCount = 20

// mapReaderScript resolves the symlink once for each pass over the files, and prints each distinct result.
const mapReaderScript = `while :; do
	map=$(cd -P /maps/current && busybox cat * | busybox uniq -c)
	test "$map" = "$previous" || echo $map
	previous=$map
done 2>&1`

// pushMap pushes mapFileCount files whose only line is name, and returns the digest.
func (f *fixture) pushMap(name, site string) string {
	for index := range mapFileCount {
		f.writeFile(fmt.Sprint("source/tile-", index), name+"\n")
	}
	var pushed struct{ Digest string }
	require.NoError(f.t, json.Unmarshal([]byte(f.runProgram("wisp", "push", "files:source", "maps:current", "--site", site, "--token-file", "push-token", "--json")), &pushed))
	return pushed.Digest
}

func (f *fixture) writeMapConfig() {
	f.writeFile("wisp.toml", fmt.Sprintf("[[agent.reference]]\nfollow = 'maps:current'\ndirectory = '%s/maps'\n", f.directory))
}

func (f *fixture) waitForMap(name string) {
	f.t.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		actual, err := os.ReadFile(f.directory + "/maps/current/tile-0")
		require.NoError(t, err)
		require.Equal(t, name+"\n", string(actual))
	})
}

func TestRunningContainerReadsOnlyCompleteMapsOfItsSite(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	harbor := e.addRobotFixture()
	harbor.environment = append(harbor.environment, "WISP_TOKEN="+e.cluster.CreateToken(protocol.ScopeSite, "harbor"))
	e.writeFile("push-token", e.cluster.CreateToken(protocol.ScopePush, ""))
	e.writeMapConfig()
	harbor.writeMapConfig()
	commonFlags := []string{"agent", "--config-file", "wisp.toml", "--listen", "127.0.0.1:0", "--log-level", "warn", "--hardware-id-file", os.DevNull}
	e.startDaemon("wisp", slices.Concat(commonFlags, []string{"--follow", reference, "--docker-address", e.socketPath, "--on-activate", "echo restart >>restarts"})...)
	harbor.startDaemon("wisp", append(commonFlags, "--platform", "linux/arm64")...)
	e.pushBuild("application")
	e.pushMap("depot-0", "depot")
	e.pushMap("harbor", "harbor")
	e.waitForMap("depot-0")
	harbor.waitForMap("harbor")
	e.waitForOutput("restart", "cat", "restarts")

	e.runProgram("docker", "run", "--detach", "--name", "reader", "--network", "none", "--volume", e.directory+"/maps:/maps:ro", containerdName, mapReaderScript)
	t.Cleanup(func() { e.runProgram("docker", "rm", "--force", "reader") })
	inspectContainer := func() string {
		return e.runProgram("docker", "inspect", "--format", "{{.State.Pid}} {{.State.StartedAt}}", "reader")
	}
	started := inspectContainer()
	var expected []string
	waitForReader := func(name string) {
		expected = append(expected, fmt.Sprint(mapFileCount, " ", name))
		e.waitUntil(func(t *assert.CollectT) {
			require.Equal(t, strings.Join(expected, "\n"), e.runProgram("docker", "logs", "reader"))
		})
	}
	waitForReader("depot-0")
	var digest string
	for _, name := range []string{"depot-1", "depot-2", "depot-3"} {
		digest = e.pushMap(name, "depot")
		waitForReader(name)
	}
	e.runProgram("wisp", "rollout", "rollback", "maps:current", "--site", "depot", "--token-file", "push-token")
	waitForReader("depot-2")

	require.Equal(t, started, inspectContainer())
	require.Equal(t, "restart", e.runProgram("cat", "restarts"))
	require.NotContains(t, e.runProgram("docker", "images"), "maps")
	harbor.waitForMap("harbor")
	for name, expectedError := range map[string]string{"wisp-site/depot/maps:current": "allows only", "wisp-site/depot/maps@" + digest: "allows only", "maps@" + digest: "not found"} {
		command := harbor.newCommand("wisp", "pull", name)
		command.Stderr = nil
		output, err := command.CombinedOutput()
		require.Error(t, err, name)
		require.Contains(t, string(output), expectedError)
	}
}

func TestFirstReleaseHasNoVersionNamesBeforeItsFiles(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		e.startDaemon("containerd")
		e.writeFile("maps/current/former", "") // The agent cannot replace a directory with its symlink.
		e.writeFile("wisp.toml", fmt.Sprintf("[[agent.reference]]\nfollow = 'stack:stable'\nsite_data = false\ndirectory = '%s/maps'\nmember = 'map'\n", e.directory))
		e.startAgent("--config-file=wisp.toml", "--"+e.name+"-address", e.socketPath)
		e.waitForOutput(`"is_site_leader":true`, "wisp", "status", "--json")
		versionTag := e.createRelease("1", "arm", "map")
		e.runProgram("wisp", "pull", "stack:stable")
		e.waitForOutput("is not a symlink", "wisp", "status")
		require.NotContains(t, e.runProgram(e.name, "images"), "wisp-versions")
		require.NotContains(t, e.runProgram("ctr", "images", "list"), "wisp-versions")

		require.NoError(t, os.RemoveAll(e.directory+"/maps/current"))
		e.waitForOutput(versionTag, e.name, "images")
		e.waitForOutput("arm:"+versionTag, "ctr", "images", "list")
		e.requireMemberVersion("1", "wisp-versions/arm:"+versionTag)
		require.Equal(t, "1", e.runProgram("cat", "maps/current/version"))
	})
}

func TestSecondReferenceGivesVersionNamesAndRunsItsHookOnlyAfterTheFiles(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		e.startDaemon("containerd")
		e.writeFile("maps/current/former", "") // The agent cannot replace a directory with its symlink.
		versionTag := e.createRelease("1", "arm", "map")
		e.writeFile("wisp.toml", fmt.Sprintf(
			"[[agent.reference]]\nfollow = 'stack:stable'\nsite_data = false\ndirectory = '%s/maps'\nmember = 'map'\n", e.directory))
		e.startAgent("--config-file=wisp.toml", "--follow=stack:other", "--"+e.name+"-address", e.socketPath,
			"--on-activate", fmt.Sprintf("ctr --address %s/containerd.sock --namespace %s images list --quiet >> %[1]s/hook-names", e.directory, filepath.Base(e.directory)))
		e.waitForOutput(`"is_site_leader":true`, "wisp", "status", "--json")
		e.waitForOutput("is not a symlink", "wisp", "status")
		e.runProgram("wisp", "--token-file", "token", "tag", "set", "stack:stable", "stack:other")
		e.runProgram("wisp", "pull", "stack:other")
		e.waitForOutput("stack/arm:other", "ctr", "images", "list")
		names := e.runProgram(e.name, "images") + e.runProgram("ctr", "images", "list")
		require.NotContains(t, names, versionTag)
		e.waitForOutput("another reference has the same release", "wisp", "status")
		require.NoFileExists(t, e.directory+"/hook-names")

		require.NoError(t, os.RemoveAll(e.directory+"/maps/current"))
		e.waitForOutput("arm:"+versionTag, "cat", "hook-names")
		e.requireMemberVersion("1", "wisp-versions/arm:"+versionTag)
	})
}

func TestReleaseLosesItsVersionNamesWithItsFiles(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	importer := e.newImporter(e.socketPath)
	e.pullReleaseWithAddedMember(func() { require.NoError(t, importer.Reconcile(t.Context())) })
	require.Contains(t, e.runProgram("docker", "images"), "wisp-versions")

	require.NoError(t, e.store.SetPublishedDirectories(map[string]store.PublishedDirectory{"stack:stable": {LinkPath: e.directory + "/current"}}))
	require.NoError(t, importer.RegisterImage(t.Context(), "stack:stable"))
	require.NotContains(t, e.runProgram("docker", "images"), "wisp-versions")

	e.startDaemon("containerd")
	options := snapshotter.Options{Address: e.directory + "/containerd.sock", Namespace: filepath.Base(e.directory)}
	service, err := snapshotter.Start(t.Context(), e.directory+"/data", options, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer service.Close()
	storetest.NewImage("tool").MakeReady(t, e.store, "tool:stable", 1)
	e.waitUntil(func(c *assert.CollectT) { require.NoError(c, service.RegisterImage(t.Context(), "tool:stable")) })
	require.ErrorIs(t, service.VerifyBeforeStart(t.Context()), store.ErrUnprepared)
	require.Equal(t, "localhost/tool:stable", e.runProgram("ctr", "images", "list", "--quiet"))
}
