package push

import (
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/transport"
)

// metadataAllowance exceeds the size of the manifest pages and framing of every test image.
const metadataAllowance = 16 << 10

var testTarget = protocol.Reference{Repository: "robot/app", Tag: "stable"}

// buildRandomLayer returns a layer of incompressible files in a directory that is named after seed.
func buildRandomLayer(t *testing.T, seed byte, fileCount, fileSize int) ocitest.Layer {
	random := rand.NewChaCha8([32]byte{seed})
	var members []ocitest.Member
	for index := range fileCount {
		content, err := io.ReadAll(io.LimitReader(random, int64(fileSize)))
		require.NoError(t, err)
		members = append(members, ocitest.NewFile(fmt.Sprintf("%d/%d", seed, index), string(content)))
	}
	return ocitest.BuildLayer(t, members...)
}

func pushLocation(ctx context.Context, registry *client.Client, location string, target protocol.Reference, options Options) (Result, error) {
	source, err := ociimage.Open(ctx, location, "")
	if err != nil {
		return Result{}, err
	}
	defer source.Close()
	return PublishImages(ctx, registry, source.Images, target, options)
}

// pushAndVerify pushes to testTarget and reads every file back.
func pushAndVerify(t *testing.T, cluster *servertest.Cluster, registry *client.Client, location string) Result {
	var unreportedSize atomic.Int64
	result, err := pushLocation(t.Context(), registry, location, testTarget, Options{BeginPhase: func(_ string, totalSize int64) ociimage.Meter {
		unreportedSize.Add(totalSize)
		return func(byteCount int64) { unreportedSize.Add(-byteCount) }
	}})
	require.NoError(t, err)
	require.Zero(t, unreportedSize.Load(), "progress must add up to the announced totals")
	requireRetrievable(t, cluster, result)
	return result
}

// requireRetrievable checks that testTarget names result, and that every running node can read all its files.
func requireRetrievable(t *testing.T, cluster *servertest.Cluster, result Result) {
	for _, node := range cluster.Nodes {
		if node == nil {
			continue
		}
		resolution, err := node.Metadata.Tags.Resolve(t.Context(), testTarget)
		require.NoError(t, err)
		require.Equal(t, result.Digest, object.ComputeDigest(resolution.Version))
		walker := manifest.Walker{Source: node.Packs, VisitObjects: func(ctx context.Context, files []object.Info) error {
			for _, file := range files {
				if _, err := object.ReadAll(ctx, node.Packs, file.Digest, file.Size); err != nil {
					return err
				}
			}
			return nil
		}}
		require.NoError(t, walker.Walk(t.Context(), result.Digest))
	}
}

func requireNoTag(t *testing.T, cluster *servertest.Cluster) {
	_, err := cluster.Nodes[0].Metadata.Tags.Resolve(t.Context(), testTarget)
	require.True(t, protocol.HasCode(err, protocol.CodeNotFound), "actual error: %v", err)
}

// interceptRoute returns a client whose requests for routePath go to intercept, numbered from 1. Its argument
// forward sends the request to the first node.
func interceptRoute(t *testing.T, cluster *servertest.Cluster, routePath string, intercept interceptor) *client.Client {
	registry, err := client.New(newInterceptedConfig(t, cluster, routePath, intercept))
	require.NoError(t, err)
	t.Cleanup(registry.Close)
	return registry
}

type interceptor func(requestNumber int32, writer http.ResponseWriter, forward func(http.ResponseWriter))

func newInterceptedConfig(t *testing.T, cluster *servertest.Cluster, routePath string, intercept interceptor) client.Config {
	endpoint, err := url.Parse(cluster.Endpoints[0])
	require.NoError(t, err)
	tlsConfig := transport.NewTLSConfig()
	tlsConfig.RootCAs = cluster.Roots
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	proxy.Transport = transport.NewTransport(tlsConfig)
	var requestCount atomic.Int32
	router := http.NewServeMux()
	router.Handle("/", proxy)
	router.HandleFunc(routePath, func(writer http.ResponseWriter, request *http.Request) {
		intercept(requestCount.Add(1), writer, func(writer http.ResponseWriter) { proxy.ServeHTTP(writer, request) })
	})
	server := httptest.NewUnstartedServer(router)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	return client.Config{Endpoints: []string{server.URL}, Token: cluster.AdminToken, Roots: roots, RetryTimeout: time.Minute}
}

func TestPushUploadsOnlyMissingObjects(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	registry := cluster.NewClient(cluster.CreateToken(protocol.ScopePush, ""))
	base, removed := buildRandomLayer(t, 1, 50, 100_000), buildRandomLayer(t, 2, 1, 100_000)
	layout := ocitest.NewLayout(t, t.TempDir())
	first := layout.AddImage("amd64", base, removed, ocitest.BuildLayer(t, ocitest.NewFile(".wh.2", "")))
	second := layout.AddIndex(first, layout.AddImage("arm64", base, buildRandomLayer(t, 3, 1, maxBatchSize+1)))

	result := pushAndVerify(t, cluster, registry, layout.AddTag("1", first))
	require.InDelta(t, 5_000_000, result.UploadedBytes, metadataAllowance)
	result = pushAndVerify(t, cluster, registry, layout.AddTag("2", second))
	require.InDelta(t, maxBatchSize, result.UploadedBytes, metadataAllowance)
	result = pushAndVerify(t, cluster, registry, layout.AddTag("3", first))
	require.Zero(t, result.UploadedBytes)
	require.EqualValues(t, 3, result.Sequence)
}

func TestPushResumesAfterInterruption(t *testing.T) {
	t.Parallel()
	const batchCount = 3 * requestConcurrency
	cluster := servertest.Start(t, 1)
	registry := cluster.NewClient(cluster.AdminToken)
	location := ocitest.BuildSource(t, buildRandomLayer(t, 1, batchCount, minBatchSize))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var durableSize atomic.Int64
	_, err := pushLocation(ctx, registry, location, testTarget, Options{BeginPhase: func(name string, _ int64) ociimage.Meter {
		return func(byteCount int64) {
			if name == "upload" && durableSize.Add(byteCount) >= 3*minBatchSize {
				cancel()
			}
		}
	}})
	require.ErrorIs(t, err, context.Canceled)
	requireNoTag(t, cluster)

	result := pushAndVerify(t, cluster, registry, location)
	require.Less(t, result.UploadedBytes, batchCount*minBatchSize-durableSize.Load()+metadataAllowance)
}

func TestPushSendsFurtherBatchesWhileEarlierOnesAreSynced(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	var storedCount atomic.Int32
	areAllStored := make(chan struct{})
	registry := interceptRoute(t, cluster, protocol.UploadObjects.Path, func(_ int32, writer http.ResponseWriter, forward func(http.ResponseWriter)) {
		response := httptest.NewRecorder()
		if forward(response); storedCount.Add(1) == maxActiveBatchCount {
			close(areAllStored)
		}
		select {
		case <-areAllStored:
		case <-time.After(time.Minute):
			t.Errorf("expected %d unacknowledged batches, actual %d", maxActiveBatchCount, storedCount.Load())
		}
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(writer) // The client repeats the request.
	})
	pushAndVerify(t, cluster, registry, ocitest.BuildSource(t, buildRandomLayer(t, 1, maxActiveBatchCount, minBatchSize)))
}

func TestPushSurvivesFailureOfAnyNode(t *testing.T) {
	t.Parallel()
	location := ocitest.BuildSource(t, buildRandomLayer(t, 1, 2*requestConcurrency, minBatchSize))
	for nodeIndex := range 3 {
		t.Run(fmt.Sprint("node", nodeIndex), func(t *testing.T) {
			t.Parallel()
			cluster := servertest.Start(t, 3)
			var isStopped atomic.Bool
			result, err := pushLocation(t.Context(), cluster.NewClient(cluster.AdminToken), location, testTarget, Options{BeginPhase: func(name string, _ int64) ociimage.Meter {
				return func(int64) {
					if name == "upload" && !isStopped.Swap(true) {
						cluster.StopNode(nodeIndex)
					}
				}
			}})
			require.NoError(t, err)
			requireRetrievable(t, cluster, result)
		})
	}
}

func TestPushResendsBatchAfterStreamReset(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	registry := interceptRoute(t, cluster, protocol.UploadObjects.Path, func(requestNumber int32, writer http.ResponseWriter, forward func(http.ResponseWriter)) {
		if requestNumber <= 4 {
			panic(http.ErrAbortHandler)
		}
		forward(writer)
	})
	result := pushAndVerify(t, cluster, registry, ocitest.BuildSource(t, buildRandomLayer(t, 1, 1, maxBatchSize+1)))
	require.InDelta(t, maxBatchSize, result.UploadedBytes, metadataAllowance)
}

func TestPushUploadsAgainWhenCommitReportsMissingObjects(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	// Acknowledging a batch without storing it has the same effect as a collection before the commit.
	registry := interceptRoute(t, cluster, protocol.UploadObjects.Path, func(requestNumber int32, writer http.ResponseWriter, forward func(http.ResponseWriter)) {
		if requestNumber%2 == 1 {
			_, _ = writer.Write(protocol.Marshal(protocol.Empty{})) // The client retries after a failure.
			return
		}
		forward(writer)
	})
	result := pushAndVerify(t, cluster, registry, ocitest.BuildSource(t, buildRandomLayer(t, 1, 4, minBatchSize)))
	require.Greater(t, result.UploadedBytes, int64(5*minBatchSize))
	require.EqualValues(t, 1, result.Sequence)
}

func TestRetriedCommitDoesNotOverwriteLaterPush(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	direct, laterLocation := cluster.NewClient(cluster.AdminToken), ocitest.BuildSource(t, buildRandomLayer(t, 2, 1, 10))
	laterResults := make(chan Result, 1)
	registry := interceptRoute(t, cluster, protocol.CommitVersion.Path, func(requestNumber int32, writer http.ResponseWriter, forward func(http.ResponseWriter)) {
		if requestNumber == 1 {
			forward(httptest.NewRecorder())
			later, _ := pushLocation(t.Context(), direct, laterLocation, testTarget, Options{}) // A zero Result fails the test.
			laterResults <- later
			panic(http.ErrAbortHandler)
		}
		forward(writer)
	})
	result, err := pushLocation(t.Context(), registry, ocitest.BuildSource(t, buildRandomLayer(t, 1, 1, 10)), testTarget, Options{})
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Sequence)
	requireRetrievable(t, cluster, <-laterResults)
}

func TestPushByDigestMovesNoTag(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	registry, location := cluster.NewClient(cluster.AdminToken), ocitest.BuildSource(t)
	target := protocol.Reference{Repository: "other", Digest: pushAndVerify(t, cluster, registry, location).Digest}
	actual, err := pushLocation(t.Context(), registry, location, target, Options{})
	require.NoError(t, err)
	require.Equal(t, Result{Digest: target.Digest}, actual)
	_, err = client.Call(t.Context(), registry, protocol.Resolve, target)
	require.NoError(t, err)

	target.Digest[0] ^= 1
	_, err = pushLocation(t.Context(), registry, location, target, Options{})
	require.ErrorContains(t, err, "expected version digest")
}

func TestPushFailsIfSourceChangesAfterScan(t *testing.T) {
	t.Parallel()
	cluster, directory := servertest.Start(t, 1), t.TempDir()
	_, err := pushLocation(t.Context(), cluster.NewClient(cluster.AdminToken), "rootfs:"+directory, testTarget, Options{BeginPhase: func(name string, _ int64) ociimage.Meter {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), []byte(name[:4]), 0o600))
		return func(int64) {}
	}})
	require.ErrorContains(t, err, "directory changed after it was scanned")
	requireNoTag(t, cluster)
}
