package distribution_test

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// fixture is a cluster and an OCI client that sends each request to the next running node.
type fixture struct {
	*servertest.Cluster
	t            *testing.T
	admin        *client.Client
	transport    *http.Transport
	token        string
	requestCount *atomic.Int64
}

func newFixture(t *testing.T, nodeCount int) fixture {
	t.Parallel()
	return startFixture(t, nodeCount)
}

func startFixture(t *testing.T, nodeCount int) fixture {
	cluster := servertest.Start(t, nodeCount)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: cluster.Roots}, ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	return fixture{cluster, t, cluster.NewClient(cluster.AdminToken), transport, cluster.CreateToken(protocol.ScopePush, ""), new(atomic.Int64)}
}

// runSubtest runs test with a copy of f that reports to the subtest.
func (f fixture) runSubtest(name string, test func(fixture)) {
	f.t.Run(name, func(t *testing.T) {
		f.t = t
		test(f)
	})
}

type response struct {
	t      *testing.T
	status int
	header http.Header
	body   []byte
}

// sendRequest takes headers as pairs of name and value.
func (f fixture) sendRequest(method, path string, body []byte, headers ...string) response {
	f.t.Helper()
	index := int(f.requestCount.Add(1)) % len(f.Nodes)
	for f.Nodes[index] == nil {
		index = (index + 1) % len(f.Nodes)
	}
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.Endpoints[index]+path, bytes.NewReader(body))
	require.NoError(f.t, err)
	if f.token != "" {
		request.SetBasicAuth("user", f.token)
	}
	for ; len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	received, err := f.transport.RoundTrip(request)
	require.NoError(f.t, err)
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	require.NoError(f.t, err)
	return response{f.t, received.StatusCode, received.Header, content}
}

func (r response) requireStatus(expected int) response {
	r.t.Helper()
	require.Equal(r.t, expected, r.status, "%.500s", r.body)
	return r
}

func (r response) requireError(expected ocihttp.Code, expectedText string) {
	r.t.Helper()
	var body struct {
		Errors []struct{ Code, Message string }
	}
	require.NoError(r.t, json.Unmarshal(r.requireStatus(expected.Status).body, &body))
	require.Equal(r.t, expected.Name, body.Errors[0].Code)
	require.Contains(r.t, body.Errors[0].Message, expectedText)
}

// content is a blob, or a manifest with its children.
type content struct {
	v1.Descriptor
	data     []byte
	children []content
}

func newContent(mediaType string, data []byte, children ...content) content {
	return content{v1.Descriptor{MediaType: mediaType, Digest: digest.FromBytes(data), Size: int64(len(data))}, data, children}
}

func (c content) getPath(repository string) string {
	if len(c.children) > 0 {
		return "/v2/" + repository + "/manifests/" + c.Digest.String()
	}
	return "/v2/" + repository + "/blobs/" + c.Digest.String()
}

func (f fixture) encodeJSON(value any) []byte {
	data, err := json.MarshalIndent(value, "", "\t")
	require.NoError(f.t, err)
	return data
}

func (f fixture) buildManifest(document v1.Manifest, config content, layers ...content) content {
	document.SchemaVersion, document.MediaType, document.Config = 2, v1.MediaTypeImageManifest, config.Descriptor
	for _, layer := range layers {
		document.Layers = append(document.Layers, layer.Descriptor)
	}
	return newContent(document.MediaType, f.encodeJSON(document), append(layers, config)...)
}

// buildImage returns a manifest whose children are its layers and then its config.
func (f fixture) buildImage(architecture string, layers ...ocitest.Layer) content {
	config := v1.Image{Platform: v1.Platform{OS: "linux", Architecture: architecture}, RootFS: v1.RootFS{Type: "layers"}}
	var blobs []content
	for _, layer := range layers {
		config.RootFS.DiffIDs = append(config.RootFS.DiffIDs, digest.FromBytes(layer.Archive))
		blobs = append(blobs, newContent(layer.MediaType, layer.Blob))
	}
	return f.buildManifest(v1.Manifest{}, newContent(v1.MediaTypeImageConfig, f.encodeJSON(config)), blobs...)
}

// buildLayer returns a layer that is large enough to become a recipe.
func (f fixture) buildLayer(name string, seed uint64) ocitest.Layer {
	return ocitest.BuildLayer(f.t, ocitest.NewFile(name, generateText(seed)))
}

func (f fixture) buildSimpleImage(seed uint64) content {
	return f.buildImage(runtime.GOARCH, f.buildLayer("file", seed))
}

func (f fixture) buildIndex(children ...content) content {
	index := v1.Index{Versioned: specs.Versioned{SchemaVersion: 2}, MediaType: v1.MediaTypeImageIndex}
	for _, child := range children {
		index.Manifests = append(index.Manifests, child.Descriptor)
	}
	return newContent(index.MediaType, f.encodeJSON(index), children...)
}

func (f fixture) buildReferrer(subject content, artifactType, annotation string) content {
	document := v1.Manifest{ArtifactType: artifactType, Subject: &subject.Descriptor, Annotations: map[string]string{"note": annotation}}
	return f.buildManifest(document, newContent(v1.MediaTypeEmptyJSON, []byte("{}")), newContent("text/plain", []byte(artifactType)))
}

func generateText(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	var text strings.Builder
	for range 20_000 {
		fmt.Fprintln(&text, "value", random.IntN(100_000))
	}
	return text.String()
}

func (f fixture) startUpload(repository string) string {
	f.t.Helper()
	return f.sendRequest(http.MethodPost, "/v2/"+repository+"/blobs/uploads/", nil).requireStatus(http.StatusAccepted).header.Get("Location")
}

// pushChildren uploads the children that the registry does not report as present, as standard clients do.
func (f fixture) pushChildren(repository string, parent content) {
	f.t.Helper()
	for _, child := range parent.children {
		switch {
		case f.sendRequest(http.MethodHead, child.getPath(repository), nil).status == http.StatusOK:
		case len(child.children) > 0:
			f.pushImage(repository, "", child)
		default:
			location := f.startUpload(repository)
			f.sendRequest(http.MethodPatch, location, child.data).requireStatus(http.StatusAccepted)
			f.sendRequest(http.MethodPut, location+"?digest="+child.Digest.String(), nil).requireStatus(http.StatusCreated)
		}
	}
}

// putManifest pushes by digest if tag is empty.
func (f fixture) putManifest(repository, tag string, pushed content) response {
	f.t.Helper()
	return f.sendRequest(http.MethodPut, "/v2/"+repository+"/manifests/"+cmp.Or(tag, pushed.Digest.String()), pushed.data, "Content-Type", pushed.MediaType)
}

func (f fixture) pushImage(repository, tag string, pushed content) {
	f.t.Helper()
	f.pushChildren(repository, pushed)
	f.putManifest(repository, tag, pushed).requireStatus(http.StatusCreated)
}

// requirePullable pulls expected and its descendants by digest.
func (f fixture) requirePullable(repository string, expected content) {
	f.t.Helper()
	actual := f.sendRequest(http.MethodGet, expected.getPath(repository), nil).requireStatus(http.StatusOK)
	require.Equal(f.t, expected.Digest, digest.FromBytes(actual.body))
	for _, child := range expected.children {
		f.requirePullable(repository, child)
	}
}

func (f fixture) requireTagged(repository, tag string, expected content) {
	f.t.Helper()
	f.requirePullable(repository, expected)
	actual := f.sendRequest(http.MethodGet, "/v2/"+repository+"/manifests/"+tag, nil).requireStatus(http.StatusOK)
	require.Equal(f.t, string(expected.data), string(actual.body))
	require.Equal(f.t, expected.MediaType, actual.header.Get("Content-Type"))
	require.Equal(f.t, expected.Digest.String(), actual.header.Get(ocihttp.DigestHeader))
}

func callRoute[Request, Response any](f fixture, route protocol.Route[Request, Response], request Request) Response {
	f.t.Helper()
	return servertest.CallRoute(f.t, f.admin, route, request)
}

func (f fixture) parseReference(text string) protocol.Reference {
	reference, err := protocol.ParseReference(text)
	require.NoError(f.t, err)
	return reference
}

func (f fixture) setTag(source, target string) protocol.TagRecord {
	return callRoute(f, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: f.parseReference(source), Target: f.parseReference(target)})
}

func (f fixture) collectGarbage() protocol.CollectionReport {
	f.t.Helper()
	return callRoute(f, protocol.CollectGarbage, protocol.CollectionRequest{})
}

func (f fixture) getStoredSize() int64 {
	summary, err := f.Nodes[0].Packs.SummarizeReplication(f.t.Context())
	require.NoError(f.t, err)
	return summary.PackBytes
}

// readFiles returns the regular files that a robot of the given architecture gets for reference.
func (f fixture) readFiles(reference, architecture string) map[string]string {
	f.t.Helper()
	version, err := manifest.DecodeVersion(callRoute(f, protocol.Resolve, f.parseReference(reference)).Version)
	require.NoError(f.t, err)
	root, err := version.SelectPlatform("linux/" + architecture)
	require.NoError(f.t, err)
	loaded, err := manifest.Load(f.t.Context(), f.Nodes[0].Packs, root)
	require.NoError(f.t, err)
	files := map[string]string{}
	for _, entry := range loaded.Entries {
		if entry.HasObject() {
			data, err := object.ReadAll(f.t.Context(), f.Nodes[0].Packs, entry.Digest, entry.Size)
			require.NoError(f.t, err)
			files[entry.Path] = string(data)
		}
	}
	return files
}
