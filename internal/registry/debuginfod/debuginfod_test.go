package debuginfod_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/client/push"
	"github.com/wisp-registry/wisp/internal/debuginfo"
	"github.com/wisp-registry/wisp/internal/debuginfo/debuginfotest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/transport"
)

type fixture struct {
	*testing.T
	cluster *servertest.Cluster
	admin   *client.Client
	// proxyAddress leads to the node without TLS, because debuginfod's client trusts only the system's authorities.
	proxyAddress string
}

func startFixture(t *testing.T) fixture {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	endpoint, err := url.Parse(cluster.Endpoints[0])
	require.NoError(t, err)
	tlsConfig, proxy := transport.NewTLSConfig(), httputil.NewSingleHostReverseProxy(endpoint)
	tlsConfig.RootCAs = cluster.Roots
	proxy.Transport = transport.NewTransport(tlsConfig)
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return fixture{t, cluster, cluster.NewClient(cluster.AdminToken), server.Listener.Addr().String()}
}

// pushProgram pushes an image with program at two linked paths, and returns the reference by digest.
func (f fixture) pushProgram(tag string, program []byte, options push.Options) protocol.Reference {
	layer := ocitest.BuildLayer(f, ocitest.NewFile("program", string(program)), ocitest.NewHardlink("link", "program"))
	source, err := ociimage.Open(f.Context(), ocitest.BuildSource(f, layer), "")
	require.NoError(f, err)
	defer source.Close()
	result, err := push.PublishImages(f.Context(), f.admin, source.Images, protocol.Reference{Repository: "app", Tag: tag}, options)
	require.NoError(f, err)
	return protocol.Reference{Repository: "app", Digest: result.Digest}
}

func (f fixture) readProgram(reference protocol.Reference) []byte {
	packs := f.cluster.Nodes[0].Packs
	version, err := manifest.LoadVersion(f.Context(), packs, reference.Digest)
	require.NoError(f, err)
	image, err := manifest.Load(f.Context(), packs, version.Platforms[0].Manifest)
	require.NoError(f, err)
	program, err := object.ReadAll(f.Context(), packs, image.FindEntry("program").Digest, object.MaxSize)
	require.NoError(f, err)
	return program
}

func (f fixture) getURL(token string) string { return "http://user:" + token + "@" + f.proxyAddress }

// requestDebugFile returns the status of a request for the build ID of program. A successful one must return program.
func (f fixture) requestDebugFile(token string, program []byte) int {
	stripped, err := debuginfo.Strip(bytes.NewReader(program), int64(len(program)))
	require.NoError(f, err)
	response, err := http.Get(f.getURL(token) + "/buildid/" + stripped.BuildID + "/debuginfo")
	require.NoError(f, err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); response.StatusCode == http.StatusOK {
		require.NoError(f, err)
		require.Equal(f, program, body)
	}
	return response.StatusCode
}

func TestDebuggerGetsSymbolsAndLinesOfAStrippedProgram(t *testing.T) {
	gdb := testenv.RequireProgram(t, "gdb")
	f, directory := startFixture(t), t.TempDir()
	stripped := f.readProgram(f.pushProgram("stable", debuginfotest.Compile(t, 3), push.Options{SplitsDebug: true}))
	debuginfotest.RequireRunnable(t, stripped)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "program"), stripped, 0o600))
	findLine := func(serverURL string) string {
		command := exec.CommandContext(t.Context(), gdb, "-nx", "-batch", "-iex", "set debuginfod enabled on", "-ex", "info line compute1", "program")
		command.Dir, command.Env = directory, []string{"HOME=" + directory, "DEBUGINFOD_URLS=" + serverURL}
		output, _ := command.CombinedOutput() // gdb fails for an unknown function.
		return string(output)
	}
	require.NotContains(t, findLine(""), "Line 3")
	require.Regexp(t, `Line 3 of ".*program.c"`, findLine(f.getURL(f.cluster.CreateToken(protocol.ScopePull, ""))))
}

func TestDebugFilesHaveTheAccessAndRetentionOfTheirVersion(t *testing.T) {
	f, program := startFixture(t), debuginfotest.Compile(t, 3)
	version := f.pushProgram("stable", program, push.Options{SplitsDebug: true})
	servertest.CallRoute(t, f.admin, protocol.CollectGarbage, protocol.CollectionRequest{})
	createLimitedToken := func(pattern string) string {
		return f.cluster.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopePull, Repositories: []string{pattern}})
	}
	for token, expected := range map[string]int{
		createLimitedToken("app"): http.StatusOK, createLimitedToken("other"): http.StatusNotFound, "unknown": http.StatusUnauthorized,
		f.cluster.EnrollRobot("depot", "robot").Token: http.StatusForbidden,
	} {
		require.Equal(t, expected, f.requestDebugFile(token, program))
	}

	release := protocol.Reference{Repository: "release"}
	release.Digest = servertest.CallRoute(t, f.admin, protocol.BuildRelease, protocol.ReleaseRequest{Members: map[string]protocol.Reference{"app": version}})
	servertest.CallRoute(t, f.admin, protocol.CommitVersion, protocol.CommitRequest{
		RequestID: protocol.GenerateRequestID(), Target: release, Version: release.Digest, Members: []protocol.Reference{version},
	})
	servertest.CallRoute(t, f.admin, protocol.DeleteTag, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: protocol.Reference{Repository: "app", Tag: "stable"}})
	for index, deleted := range []protocol.Reference{version, release} {
		servertest.CallRoute(t, f.admin, protocol.DeleteImage, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: deleted})
		servertest.CallRoute(t, f.admin, protocol.CollectGarbage, protocol.CollectionRequest{})
		require.Equal(t, []int{http.StatusOK, http.StatusNotFound}[index], f.requestDebugFile(f.cluster.AdminToken, program))
	}
}

func TestDebugFilesAreInBackups(t *testing.T) {
	f, program, directory := startFixture(t), debuginfotest.Compile(t, 3), backup.OpenDirectory(t.TempDir())
	f.pushProgram("stable", program, push.Options{SplitsDebug: true})
	_, err := directory.CreateSnapshot(t.Context(), f.admin)
	require.NoError(t, err)

	f.cluster.StopNode(0)
	f.cluster.DataDirectories[0] += "-restored"
	f.cluster.StartEmpty()
	_, err = directory.Restore(t.Context(), f.cluster.NewClientConfig(f.cluster.AdminToken), backup.RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, f.requestDebugFile(f.cluster.AdminToken, program))
}

func TestSplitVersionDoesNotDependOnTheCache(t *testing.T) {
	f, program := startFixture(t), debuginfotest.Compile(t, 3)
	cache, err := ociimage.OpenDiskCache(t.TempDir(), "secret")
	require.NoError(t, err)
	whole := f.pushProgram("whole", program, push.Options{Cache: cache})
	expected := f.pushProgram("split", program, push.Options{SplitsDebug: true})
	require.NotEqual(t, whole, expected)
	for range 2 {
		require.Equal(t, expected, f.pushProgram("split", program, push.Options{SplitsDebug: true, Cache: cache}))
	}
	require.Equal(t, whole, f.pushProgram("whole", program, push.Options{Cache: cache}))
}

func TestDiffPredictsWhatSplittingSaves(t *testing.T) {
	f, oldProgram, newProgram := startFixture(t), debuginfotest.Compile(t, 100), debuginfotest.Compile(t, 400)
	compare := func(options push.Options) protocol.ImageDiff {
		request := protocol.DiffRequest{Old: f.pushProgram("old", oldProgram, options), New: f.pushProgram("new", newProgram, options)}
		return servertest.CallRoute(t, f.admin, protocol.DiffImages, request)
	}
	whole, split := compare(push.Options{}), compare(push.Options{SplitsDebug: true})
	require.Empty(t, split.Savings)
	require.Len(t, whole.Savings, 1)
	require.Equal(t, "--split-debug", whole.Savings[0].Option)
	require.InEpsilon(t, whole.DownloadBytes-split.DownloadBytes, whole.Savings[0].DownloadBytes, 0.05)
}
