package runtimes_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/dockerimport"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
)

// startEngineOnSmallDisk returns an engine with a first image, whose layers are on an ext4 filesystem of their own.
func startEngineOnSmallDisk(t *testing.T, mkfsOptions ...string) (*engine, *dockerimport.Importer) {
	t.Parallel()
	return startEngineOn(t, testenv.CreateLoopFilesystem(t, "64M", mkfsOptions...), "docker")
}

func startEngineOn(t *testing.T, filesystem *testenv.LoopFilesystem, name string) (*engine, *dockerimport.Importer) {
	f := newFixture(t)
	f.runProgram("mount", "--mkdir", "--bind", filesystem.MountPoint, name)
	e := f.startEngine(name)
	importer := e.newImporter(e.socketPath)
	require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), "first"), reference))
	return e, importer
}

func TestImportOmitsAnOversizedXattr(t *testing.T) {
	e, importer := startEngineOnSmallDisk(t)
	image := newBusyboxImage(t, storetest.NewImage(), "second")
	image.AddFile(manifest.Entry{Path: "file", Xattrs: []manifest.Xattr{{Name: "user.large", Value: strings.Repeat("v", 65536)}}}, "")
	require.NoError(t, e.importImage(importer, image, reference))
	require.Equal(t, "second", e.readVersion())
	const expected = `the filesystem of docker omits the xattr "user.large" of "file"`
	require.Contains(t, e.runProgram("wisp", "status"), expected)

	paths, err := filepath.Glob(e.directory + "/data/store/omitted-xattr.*")
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0])) // An import of release 3 has no record.
	require.NoError(t, e.newImporterAfterBoot(e.socketPath).Reconcile(t.Context()))
	require.Contains(t, e.runProgram("wisp", "status"), expected)
}

func TestThinLayerFollowsABaseThatRanOutOfInodes(t *testing.T) {
	e, importer := startEngineOnSmallDisk(t, "-N", "1024")
	var failures []error
	for build := range 2 {
		image := newBusyboxImage(t, storetest.NewImage(), fmt.Sprint(build))
		image.AddSourceFiles(0, 500)
		image.AddFile(manifest.Entry{Path: "application"}, strings.Repeat(fmt.Sprint(build), 4<<20))
		if build == 0 {
			e.runProgram("docker", "image", "prune", "--all", "--force")
		}
		if err := e.importImage(importer, image, reference); err != nil {
			failures = append(failures, err)
			require.NoError(t, e.importImage(importer, image, reference))
		}
	}
	require.ErrorContains(t, errors.Join(failures...), "no space left")
	require.Equal(t, "1", e.readVersion())
}

func TestImportsSurviveTheLossOfTheirHoldingTags(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.socketPath)
		require.NoError(t, e.store.ConfigureActivation(false, []string{reference}))
		removeHoldingTags := func() {
			for _, name := range strings.Fields(e.runProgram(e.name, "images", "--format", "{{.Repository}}:{{.Tag}}")) {
				if name != containerdName {
					e.runProgram(e.name, "rmi", name)
				}
			}
		}
		for _, version := range []string{"first", "second"} {
			require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), version), reference))
			removeHoldingTags()
		}
		require.Len(t, e.listDiffIDs(reference), 2, "the update is no thin layer")
		require.NoError(t, importer.Reconcile(t.Context()))
		require.Len(t, e.listLayers(), 3, "the fallback is not restored")

		removeHoldingTags()
		require.NoError(t, e.store.SetLimits(store.Limits{MinFreeBytes: new(int64(1 << 50))}))
		e.rejectActiveImage(reference)
		require.NoError(t, importer.RegisterImage(t.Context(), reference))
		require.Equal(t, "first", e.readVersion())
	})
}

func TestRepeatedImportLeavesOneCopy(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		require.NoError(t, e.importImage(e.newImporter(e.socketPath), newBusyboxImage(t, storetest.NewImage(), "first"), reference))
		layers := e.listLayers()
		require.NoError(t, os.Remove(e.directory+"/data/"+e.name+"/state.json"))
		require.NoError(t, e.newImporter(e.socketPath).Reconcile(t.Context()))
		require.Equal(t, layers, e.listLayers(), "the loss of one file has cost an import")

		require.NoError(t, os.RemoveAll(e.directory+"/data/"+e.name))
		require.NoError(t, e.newImporter(e.socketPath).Reconcile(t.Context()))
		require.Len(t, e.listLayers(), 1)
	})
}

func TestRollbackOnAFullDiskSucceedsOnlyWithAStoredTag(t *testing.T) {
	t.Parallel()
	for name, tagFile := range map[string]string{"docker": "docker/image/overlay2/repositories.json", "podman": "podman/overlay-images/images.json"} {
		for _, hasReserve := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", hasReserve), func(t *testing.T) {
				t.Parallel()
				filesystem := testenv.CreateLoopFilesystem(t, "64M")
				e, importer := startEngineOn(t, filesystem, name)
				require.NoError(t, e.store.ConfigureActivation(false, []string{reference}))
				require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), "second"), reference))
				if !hasReserve {
					e.runProgram("sh", "-c", "rm -f "+name+"/wisp-reserve-*")
				}
				rejectedTags, fillerPath := e.runProgram("cat", tagFile), filesystem.FillSpace()
				e.rejectActiveImage(reference)

				if !hasReserve {
					for _, attempt := range []*dockerimport.Importer{importer, importer, e.newImporter(e.socketPath)} {
						require.ErrorContains(t, attempt.RegisterImage(t.Context(), reference), "no space left")
					}
					require.NoError(t, os.Remove(fillerPath))
				}
				require.NoError(t, importer.RegisterImage(t.Context(), reference))
				require.NotEqual(t, rejectedTags, e.runProgram("cat", tagFile))
				require.NoError(t, os.RemoveAll(fillerPath))
				require.Equal(t, "first", e.readVersion())
			})
		}
	}
}

func TestDirectPullNeedsNoSpaceForHoles(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.writeFile("tree/lastlog", "root")
	f.runProgram("truncate", "--size", "64M", "tree/lastlog")
	f.pushTree(reference, "first")
	f.runProgram("mount", "--mkdir", "-t", "tmpfs", "-o", "size=32M", "tmpfs", "small")

	command := f.newCommand("wisp", "pull", "--data-dir", "small", reference)
	command.Stderr = nil
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
}

func TestKnownIssueEngineStoresTheHolesOfASparseFile(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		const holeSize = 4 << 20
		image := storetest.NewImage()
		image.AddFile(manifest.Entry{Path: "lastlog", Mode: 0o644}, "root"+string(make([]byte, holeSize)))
		require.NoError(t, e.importImage(e.newImporter(e.socketPath), image, reference))
		copies, err := filepath.Glob(e.layerPattern + "/lastlog")
		require.NoError(t, err)
		require.Len(t, copies, 1)

		diskBytes := e.measureDiskUsage(copies[0])
		testenv.ExpectFailure(t, diskBytes < holeSize, "allocated bytes:", diskBytes)
	})
}

func TestImportRemovesTheTemporaryFilesOfAKilledPodman(t *testing.T) {
	t.Parallel()
	f, temporaryDirectory := newFixture(t), t.TempDir()
	f.environment = append(f.environment, "TMPDIR="+temporaryDirectory)
	e := f.startEngine("podman")
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "engine"})
	proxy.Transport = &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, "unix", e.socketPath)
	}}
	var isKilled atomic.Bool
	listener, err := net.Listen("unix", f.directory+"/proxy.sock")
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !isKilled.Load() || request.URL.Path != "/images/load" {
			proxy.ServeHTTP(response, request)
			return
		}
		archive, err := io.ReadAll(request.Body)
		assert.NoError(t, errors.Join(err, os.WriteFile(temporaryDirectory+"/api_load.tar2", archive, 0o600)))
		response.WriteHeader(http.StatusBadGateway)
	})}}
	server.Start()
	defer server.Close()
	importer, err := dockerimport.New(dockerimport.Config{
		SocketPath: listener.Addr().String(), Directory: e.directory + "/data/podman", TemporaryDirectory: temporaryDirectory, Store: e.store, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), "first"), reference))

	// podman keeps the archive and a copy of its layer until a load has ended. These stand for a user's load of a saved image.
	e.runProgram("podman", "save", "--quiet", "--output", "saved.tar", containerdName)
	e.runProgram("sh", "-ec", `mkdir $0/storage1; tar -xOf saved.tar --wildcards --no-wildcards-match-slash '*.tar' > $0/storage1/1
		tar -cf $0/api_load.tar1 -C $0/storage1 1`, temporaryDirectory)
	require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), "second"), reference))
	require.Equal(t, "api_load.tar1\nstorage1", e.runProgram("ls", temporaryDirectory))

	interruptImport := func(version string) {
		isKilled.Store(true)
		require.Error(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), version), reference))
		e.runProgram("sh", "-ec", `mkdir $0/storage2; tar -xOf $0/api_load.tar2 --wildcards '*.tar' > $0/storage2/1
			mkdir $0/oci2; tar -xf $0/api_load.tar2 -C $0/oci2 --touch`, temporaryDirectory)
		isKilled.Store(false)
	}
	interruptImport("third")
	require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), "third"), reference))
	require.Equal(t, "api_load.tar1\nstorage1", e.runProgram("ls", temporaryDirectory))

	interruptImport("withdrawn")
	require.NoError(t, importer.Reconcile(t.Context()))
	require.Equal(t, "api_load.tar1\nstorage1", e.runProgram("ls", temporaryDirectory))
}
