package runtimes_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/agent/dockerimport"
	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/base/treediff"
	"github.com/wisp-registry/wisp/internal/manifest"
)

// engine is a running Docker Engine or podman service. Its name is also that of its client program.
type engine struct {
	*fixture
	name, socketPath string
	// layerPattern matches the content directory of each layer.
	layerPattern string
	// stopDaemon may be called repeatedly.
	stopDaemon func()
}

func (f *fixture) startEngine(name string) *engine {
	if name == "docker" {
		return f.startDocker(`{"deprecated-key-path": "`+f.directory+`/key.json", "storage-driver": "overlay2"}`, "--net", "--mount")
	}
	return f.startEngineDaemon(name, slices.Concat(f.prefixes[name], []string{"system", "service", "--time", "0", "unix://" + f.directory + "/podman.sock"}))
}

// startDocker starts Docker Engine in the private namespaces that unshareFlags select, without a bridge or firewall rules.
func (f *fixture) startDocker(config string, unshareFlags ...string) *engine {
	f.writeFile("daemon.json", config)
	f.prefixes["docker"] = []string{testenv.RequireProgram(f.t, "docker"), "--config", f.directory + "/client", "--host", "unix://" + f.directory + "/docker.sock"}
	f.prefixes["docker run"] = slices.Concat(f.prefixes["docker"], strings.Fields("run --rm -i --network none"))

	daemon := append([]string{testenv.RequireProgram(f.t, "dockerd")}, strings.Fields(strings.ReplaceAll(`--config-file @/daemon.json
		--data-root @/docker --exec-root @/exec --pidfile @/docker.pid --host unix://@/docker.sock
		--bridge none --iptables=false --ip-forward=false --ip-masq=false --log-level fatal --shutdown-timeout 1`, "@", f.directory))...)
	if slices.Contains(unshareFlags, "--mount") { // Its own containerd writes to both directories.
		daemon = append([]string{"sh", "-c", `mount -t tmpfs tmpfs /run && mount -t tmpfs tmpfs /opt && exec "$0" "$@"`}, daemon...)
	}
	return f.startEngineDaemon("docker", slices.Concat([]string{"unshare"}, unshareFlags, daemon))
}

func (f *fixture) startEngineDaemon(name string, arguments []string) *engine {
	e := &engine{fixture: f, name: name, socketPath: f.directory + "/" + name + ".sock", layerPattern: f.directory + "/" + name + "/overlay*/*/diff"}
	command := f.newCommand(arguments[0], arguments[1:]...)
	require.NoError(f.t, command.Start())
	e.stopDaemon = sync.OnceFunc(func() {
		require.NoError(f.t, command.Process.Signal(syscall.SIGTERM))
		_ = command.Wait() // podman exits with an error after a signal.
	})
	f.t.Cleanup(e.stopDaemon)

	f.waitUntil(func(t *assert.CollectT) { require.FileExists(t, e.socketPath) })
	f.waitForOutput("", name, "images")
	return e
}

func forEachEngine(t *testing.T, test func(t *testing.T, e *engine)) {
	t.Parallel()
	for _, name := range []string{"docker", "podman"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newFixture(t).startEngine(name))
		})
	}
}

func (e *engine) newImporter(socketPath string) *dockerimport.Importer {
	importer, err := dockerimport.New(dockerimport.Config{SocketPath: socketPath, Directory: e.directory + "/data/" + e.name, Store: e.store, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(e.t, err)
	return importer
}

// importImage makes image ready as the agent does.
func (e *engine) importImage(importer *dockerimport.Importer, image *storetest.Image, reference string) error {
	batch, err := e.store.NewBatch()
	require.NoError(e.t, err)
	defer batch.Close()
	stored := image.PutObjects(e.t, batch, reference, 1)
	require.NoError(e.t, batch.Commit(e.t.Context()))
	return importer.PrepareImage(e.t.Context(), stored, func() error { return e.store.SetReady(e.t.Context(), stored) })
}

func (e *engine) listLayers() []string {
	paths, err := filepath.Glob(e.layerPattern)
	require.NoError(e.t, err)
	return paths
}

func (e *engine) listDiffIDs(reference string) []string {
	return strings.Fields(e.runProgram(e.name, "image", "inspect", "--format", "{{range .RootFS.Layers}}{{.}} {{end}}", "localhost/"+reference))
}

// newBusyboxImage adds a shell and the file /version to image.
func newBusyboxImage(t testing.TB, image *storetest.Image, version string) *storetest.Image {
	busybox, err := os.ReadFile(testenv.RequireProgram(t, "busybox"))
	require.NoError(t, err)
	image.AddFile(manifest.Entry{Path: "bin/busybox", Mode: 0o755}, string(busybox))
	image.AddFile(manifest.Entry{Path: "version", Mode: 0o644}, version)
	return image
}

func (e *engine) readVersion() string {
	return e.runProgram(e.name+" run", "--pull=never", containerdName, "/bin/busybox", "cat", "/version")
}

// requireEqualTree compares the directories that storetest.DrawImage uses in a running container and in an export.
func (e *engine) requireEqualTree() {
	manager, err := rootfs.NewManager(e.directory + "/data")
	require.NoError(e.t, err)
	exportDirectory, containerName := e.directory+"/"+rand.Text(), rand.Text()
	_, err = manager.Export(e.t.Context(), reference, exportDirectory)
	require.NoError(e.t, err)
	e.runProgram(e.name+" run", "--detach", "--name", containerName, "--stop-signal", "KILL", containerdName, "/bin/busybox", "sleep", "600")
	defer e.runProgram(e.name, "rm", "--force", containerName)
	containerRoot := "/proc/" + e.runProgram(e.name, "inspect", "--format", "{{.State.Pid}}", containerName) + "/root"

	for _, name := range []string{"a", "b", "objects"} {
		expected, expectedErr := treediff.ReadTree(filepath.Join(exportDirectory, name))
		actual, actualErr := treediff.ReadTree(filepath.Join(containerRoot, name))
		require.Equal(e.t, expectedErr == nil, actualErr == nil, "%v, %v", expectedErr, actualErr)
		require.Empty(e.t, treediff.CompareTrees(expected, actual))
	}
}

func TestChainedLayersShowEachVersionExactly(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.socketPath)
		for seed := range 8 {
			require.NoError(t, e.importImage(importer, newBusyboxImage(t, rapid.Custom(storetest.DrawImage).Example(seed), fmt.Sprint(seed)), reference))
			e.requireEqualTree()
		}
		require.Greater(t, len(e.listDiffIDs(reference)), 1)
		require.Len(t, strings.Fields(e.runProgram("find", e.name, "-name", "busybox", "-path", "*/diff/*")), 1)
	})
}

func TestObsoleteImagesAreRemovedAndBasesAreShared(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.socketPath)
		for build := range 8 {
			image := newBusyboxImage(t, storetest.NewImage(), fmt.Sprint(build))
			image.AddFile(manifest.Entry{Path: "application"}, strings.Repeat(fmt.Sprint(build), 300_000))
			require.NoError(t, e.importImage(importer, image, reference))
			require.NoError(t, importer.Reconcile(t.Context()))
		}
		require.Equal(t, "7", e.readVersion())
		require.LessOrEqual(t, len(e.listDiffIDs(reference)), 5, "no squash")
		require.LessOrEqual(t, len(e.listLayers()), 6)

		require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage("other"), "other"), "other:stable"))
		require.Equal(t, e.listDiffIDs(reference)[0], e.listDiffIDs("other:stable")[0])

		e.runProgram(e.name, "image", "prune", "--all", "--force")
		require.NoError(t, importer.Reconcile(t.Context()))
		require.Equal(t, "7", e.readVersion())

		for _, removed := range []string{reference, "other:stable"} {
			e.runProgram("wisp", "remove", removed)
		}
		require.NoError(t, importer.Reconcile(t.Context()))
		require.Empty(t, e.listLayers())
	})
}

// startInterruptingProxy returns a socket that forwards to the engine, and fails each request that follows a load.
func (e *engine) startInterruptingProxy() (socketPath string) {
	var hasLoaded atomic.Bool
	return e.startProxy(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if hasLoaded.Load() {
			response.WriteHeader(http.StatusBadGateway)
			return
		}
		hasLoaded.CompareAndSwap(false, request.URL.Path == "/images/load")
		forward.ServeHTTP(response, request)
	})
}

// startProxy returns a socket whose requests handle may forward to the engine.
func (e *engine) startProxy(handle func(response http.ResponseWriter, request *http.Request, forward http.Handler)) (socketPath string) {
	listener, err := net.Listen("unix", e.directory+"/proxy.sock")
	require.NoError(e.t, err)
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) { request.Out.URL.Scheme, request.Out.URL.Host = "http", "engine" },
		Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("unix", e.socketPath)
		}, DisableKeepAlives: true},
	}
	server := &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { handle(response, request, proxy) })}
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	e.t.Cleanup(func() { require.NoError(e.t, server.Close()) })
	return listener.Addr().String()
}

// A power loss leaves the files of an unsynced layer empty, although the engine lists its image.
func TestInterruptedImportIsNeitherStartedNorReused(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		require.NoError(t, e.importImage(e.newImporter(e.socketPath), newBusyboxImage(t, storetest.NewImage(), "first"), reference))
		intactLayers, second := e.listLayers(), newBusyboxImage(t, storetest.NewImage(), "second")
		require.Error(t, e.importImage(e.newImporter(e.startInterruptingProxy()), second, reference))
		newLayers := slices.DeleteFunc(e.listLayers(), func(path string) bool { return slices.Contains(intactLayers, path) })
		require.Len(t, newLayers, 1)
		require.NoError(t, os.Truncate(newLayers[0]+"/version", 0))
		require.Equal(t, "first", e.readVersion())

		require.NoError(t, e.importImage(e.newImporter(e.socketPath), second, reference))
		require.Equal(t, "second", e.readVersion())
		require.NoDirExists(t, newLayers[0])
	})
}

func TestReadyImageStartsInEngineAndRollsBack(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		healthCheck := strings.Join(e.prefixes[e.name+" run"], " ") + " " + containerdName + " '! busybox grep -q broken /version'"
		e.startDaemon("wisp", "agent", "--follow", reference, "--listen", "127.0.0.1:0", "--log-level", "warn", "--"+e.name+"-address", e.socketPath,
			"--health-check", healthCheck, "--hook-timeout", "10s")
		for _, content := range []string{"first", "second"} {
			e.pushBuild(content)
			e.runProgram("wisp", "pull", reference)
			running := e.startContainer(e.name+" run", "--pull=never", containerdName)
			running.requireVersion(t, content)
			require.NoError(t, running.stopContainer())
		}

		e.pushBuild("broken")
		e.runProgram("wisp", "pull", reference)
		e.waitForOutput("second", e.name+" run", containerdName, "busybox cat /version")
		testenv.WaitUntil(t, func() bool { // The rollback's health check would outlive the agent, and write during the cleanup.
			statuses, err := e.store.ListReferences()
			return err == nil && !statuses[reference].NeedsStep()
		})
	})
}

func TestComposeRecreatesServiceAfterUpdate(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	e.startComposeAgent()
	for _, content := range []string{"first", "second"} {
		e.pushBuild(content)
		e.waitForOutput(content, "compose", "logs")
	}
	e.runProgram("compose", "down")
}

// startComposeAgent starts an agent whose activations recreate a service that logs /version.
func (e *engine) startComposeAgent(flags ...string) *exec.Cmd {
	e.prefixes["compose"] = []string{testenv.RequireProgram(e.t, "docker-compose"), "--host", "unix://" + e.socketPath, "--project-name", "robot"}
	e.writeFile("docker-compose.yml", `services:
  app:
    image: localhost/app:stable
    network_mode: none
    stop_signal: SIGKILL
    command: ["busybox cat /version; echo; busybox sleep 600"]
`)
	return e.startDaemon("wisp", append([]string{
		"agent", "--follow", reference, "--listen", "127.0.0.1:0", "--log-level", "warn", "--docker-address", e.socketPath,
		"--on-activate", strings.Join(e.prefixes["compose"], " ") + " up --detach",
	}, flags...)...)
}

func TestOCIEndpointRefusesRuntimes(t *testing.T) {
	t.Parallel()
	e := newFixture(t)
	storetest.NewImage("file").MakeReady(t, e.store, reference, 1)
	e.startDaemon("containerd")
	e.startAgent()
	e.waitForOutput(containerdName, "ctr", "images", "list")
	name, credentials := e.ociAddress+"/"+reference, "user:"+e.runProgram("cat", "data/agent/oci-password")

	e.runProgram("skopeo", "copy", "--src-tls-verify=false", "--src-creds", credentials, "docker://"+name, "dir:copy")
	require.Error(t, e.newCommand("podman", "pull", "--tls-verify=false", "--creds", credentials, name).Run())
	require.Error(t, e.newCommand("ctr", "images", "pull", "--plain-http", "--user", credentials, name).Run())
}
