package localcluster_test

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/opencontainers/go-digest"
	specs "github.com/opencontainers/image-spec/specs-go"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// nodeCgroupVariable names a cgroup directory, with a memory limit, that the node joins.
const nodeCgroupVariable = "WISP_NODE_CGROUP"

// loadedNode is a one-node registry, so that every input reaches the same process.
type loadedNode struct {
	*localcluster.Cluster
	b *testing.B
}

// ociLayer is a gzip layer and the digest of its tar stream.
type ociLayer struct {
	content []byte
	diffID  digest.Digest
}

// BenchmarkExpensiveInputsAtOnce updates 1,000 map tiles beside a large file, and reads a tag, while the node gets
// every input that once exhausted its memory.
func BenchmarkExpensiveInputsAtOnce(b *testing.B) {
	layers := []ociLayer{buildEmptyFiles(b, 4_500_000, strconv.Itoa)}
	for layerIndex := range 4 {
		layers = append(layers, buildEmptyFiles(b, 250, func(index int) string { return fmt.Sprintf("%d-%d/%sf", layerIndex, index, strings.Repeat("a/", 2000)) }))
	}

	for b.Loop() {
		runExpensiveInputs(b, layers)
	}
}

func runExpensiveInputs(b *testing.B, layers []ociLayer) {
	node, imageDirectory, robotDirectory := startLoadedNode(b), b.TempDir(), b.TempDir()
	defer node.Stop()
	writeTile(b, imageDirectory, 0, 25_000_000)
	node.runWisp("push", "rootfs:"+imageDirectory, "app:stable")
	node.runWisp("pull", "app:stable", "--data-dir", robotDirectory)
	for index := range 1000 {
		writeTile(b, imageDirectory, 1+index, 5000)
	}

	ctx, stopInputs := context.WithCancel(b.Context())
	defer stopInputs()
	var pushes, background sync.WaitGroup
	var slowestRead time.Duration
	background.Go(func() { slowestRead = node.readTagRepeatedly(ctx) })
	background.Go(node.prepareReports(ctx))
	for _, layer := range layers {
		pushes.Go(func() { node.pushRefusedLayer(ctx, layer) })
	}
	time.Sleep(100 * time.Millisecond) // The layers must take their upload slots before the stalled uploads do.
	for range 32 {
		background.Go(func() {
			node.sendUnfinishedBody(ctx, "/v2/app/blobs/uploads/?digest="+digest.FromString("").String(), node.AdminToken, 100_000)
		})
	}
	for range 20 {
		background.Go(func() { node.sendUnfinishedBody(ctx, protocol.Ping.Path, "", 60<<20) })
	}

	startTime := time.Now()
	node.runWisp("push", "rootfs:"+imageDirectory, "app:stable")
	node.runWisp("pull", "app:stable", "--data-dir", robotDirectory)
	b.ReportMetric(time.Since(startTime).Seconds(), "tiles-push-and-pull-s")
	pushes.Wait()
	b.ReportMetric(time.Since(startTime).Seconds(), "last-refusal-s")
	stopInputs()
	background.Wait()

	node.runWisp("cluster", "status")
	b.ReportMetric(slowestRead.Seconds(), "max-tag-read-s")
	b.ReportMetric(float64(node.readPeakMemory()>>20), "peak-RSS-MiB")
}

func startLoadedNode(b *testing.B) loadedNode {
	cluster, err := localcluster.Start(b.Context(), localcluster.Options{
		Executable: testenv.BuildWisp(b), Directory: b.TempDir(), NodeCount: 1, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(b, err)
	if cgroup := os.Getenv(nodeCgroupVariable); cgroup != "" {
		require.NoError(b, os.WriteFile(filepath.Join(cgroup, "cgroup.procs"), []byte(strconv.Itoa(cluster.Nodes[0].PID)), 0))
	}
	return loadedNode{cluster, b}
}

func (n loadedNode) runWisp(arguments ...string) {
	command := exec.CommandContext(n.b.Context(), testenv.BuildWisp(n.b), arguments...)
	command.Env = []string{"WISP_REGISTRY=" + n.Nodes[0].Endpoint, "WISP_CA_FILE=" + n.CAFile, "WISP_TOKEN=" + n.AdminToken, "HOME=" + n.b.TempDir()}
	testenv.RunCommand(n.b, command)
}

func (n loadedNode) readPeakMemory() uint64 {
	process, err := procfs.NewProc(n.Nodes[0].PID)
	require.NoError(n.b, err)
	status, err := process.NewStatus()
	require.NoError(n.b, err)
	return status.VmHWM
}

func (n loadedNode) newClient(token string) *client.Client {
	config := n.ClientConfig
	config.Token = token
	registry, err := client.New(config)
	assert.NoError(n.b, err)
	n.b.Cleanup(registry.Close)
	return registry
}

func (n loadedNode) readTagRepeatedly(ctx context.Context) (slowest time.Duration) {
	for registry := n.newClient(n.AdminToken); notify.Sleep(ctx, 20*time.Millisecond) == nil; {
		startTime := time.Now()
		_, err := client.Call(n.b.Context(), registry, protocol.Resolve, protocol.Reference{Repository: "app", Tag: "stable"})
		assert.NoError(n.b, err)
		slowest = max(slowest, time.Since(startTime))
	}
	return slowest
}

// prepareReports enrolls a robot, and returns a function that reports large states of unknown robots until ctx ends.
func (n loadedNode) prepareReports(ctx context.Context) func() {
	token := protocol.GenerateToken()
	callRoute(n.b, n.ClientConfig, protocol.CreateToken, protocol.CreateTokenRequest{Hash: protocol.HashToken(token), Scope: protocol.ScopeSite, Site: "depot"})
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(n.b, err)
	enrollment, err := client.Call(ctx, n.newClient(token), protocol.Enroll, protocol.EnrollRequest{Robot: "leader"}.Sign(key, token))
	require.NoError(n.b, err)
	session, err := n.newClient(enrollment.Token).OpenSession(ctx, protocol.LeaseRequest{})
	require.NoError(n.b, err)

	return func() {
		state := protocol.RobotState{StallReason: strings.Repeat("x", 100_000)}
		for index := 0; notify.Sleep(ctx, 5*time.Millisecond) == nil; index++ {
			err := session.Send(protocol.LeaderMessage{Status: []protocol.StatusGroup{{Robots: []string{fmt.Sprint("robot-", index)}, State: state}}})
			assert.True(n.b, err == nil || ctx.Err() != nil, err)
		}
	}
}

// sendRequest uses a connection of its own, and returns the status code, or zero after a failure.
func (n loadedNode) sendRequest(ctx context.Context, method, path, token string, body io.Reader) int {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: n.ClientConfig.Roots}, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, method, n.Nodes[0].Endpoint+path, body)
	assert.NoError(n.b, err)
	if method == http.MethodPut {
		request.Header.Set("Content-Type", v1.MediaTypeImageManifest)
	}
	if token != "" {
		request.SetBasicAuth("ci", token)
	}

	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func (n loadedNode) sendUnfinishedBody(ctx context.Context, path, token string, size int64) {
	stalled, output := io.Pipe()
	context.AfterFunc(ctx, func() { output.CloseWithError(ctx.Err()) })
	n.sendRequest(ctx, http.MethodPost, path, token, io.MultiReader(io.LimitReader(rand.NewChaCha8([32]byte{}), size), stalled))
}

func (n loadedNode) pushRefusedLayer(ctx context.Context, layer ociLayer) {
	uploadBlob := func(mediaType string, content []byte) v1.Descriptor {
		descriptor := v1.Descriptor{MediaType: mediaType, Digest: digest.FromBytes(content), Size: int64(len(content))}
		statusCode := http.StatusTooManyRequests
		for statusCode == http.StatusTooManyRequests {
			statusCode = n.sendRequest(ctx, http.MethodPost, "/v2/app/blobs/uploads/?digest="+descriptor.Digest.String(), n.AdminToken, bytes.NewReader(content))
		}
		assert.Equal(n.b, http.StatusCreated, statusCode)
		return descriptor
	}

	config, err := json.Marshal(v1.Image{Platform: v1.Platform{OS: "linux", Architecture: "amd64"}, RootFS: v1.RootFS{Type: "layers", DiffIDs: []digest.Digest{layer.diffID}}})
	assert.NoError(n.b, err)
	manifest, err := json.Marshal(v1.Manifest{
		Versioned: specs.Versioned{SchemaVersion: 2}, MediaType: v1.MediaTypeImageManifest,
		Config: uploadBlob(v1.MediaTypeImageConfig, config), Layers: []v1.Descriptor{uploadBlob(v1.MediaTypeImageLayerGzip, layer.content)},
	})
	assert.NoError(n.b, err)
	assert.Equal(n.b, http.StatusBadRequest, n.sendRequest(ctx, http.MethodPut, "/v2/app/manifests/expensive", n.AdminToken, bytes.NewReader(manifest)))
}

func buildEmptyFiles(b *testing.B, fileCount int, getName func(index int) string) ociLayer {
	var output bytes.Buffer
	compressor, digester := gzip.NewWriter(&output), digest.SHA256.Digester()
	archive := tar.NewWriter(io.MultiWriter(compressor, digester.Hash()))
	for index := range fileCount {
		require.NoError(b, archive.WriteHeader(&tar.Header{Name: getName(index), Mode: 0o644}))
	}
	require.NoError(b, archive.Close())
	require.NoError(b, compressor.Close())
	return ociLayer{output.Bytes(), digester.Digest()}
}

// writeTile writes text from a vocabulary of 5,000 words that all tiles share.
func writeTile(b *testing.B, imageDirectory string, index, size int) {
	random := rand.New(rand.NewPCG(uint64(index), 0))
	var content []byte
	for len(content) < size {
		content = fmt.Appendf(content, "%08x ", random.Uint32N(5000)*2654435761)
	}
	require.NoError(b, os.MkdirAll(filepath.Join(imageDirectory, "maps"), 0o755))
	require.NoError(b, os.WriteFile(filepath.Join(imageDirectory, "maps", fmt.Sprint(index, ".txt")), content, 0o644))
}
