package distribution_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
	"github.com/wisp-registry/wisp/internal/publisher/publishertest"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// routesWithoutDigest take no digest. A session passes its bases to the handler of "plan", and answers no other digest.
var routesWithoutDigest = []string{
	"ping", "node/readiness", "identity/renew", "enroll", "session", "lease/check", "standby", "standby/heartbeats", "channel", "trust", "trust/chain", "trust/return", "tags/return-withdrawals",
	"login/begin", "login/exchange", "login/renew", "login/cache-secret", "tokens/classify",
	"activation/permit", "activation/revisions", "trust/revoked-nodes", "tags/list", "images/list", "fleet/status", "uplink/usage", "events", "jobs/poll", "push/site-data",
}

// TestLimitedTokenCannotTellHiddenContentFromAbsentContent sends the same requests, which name content of other/app by
// digest, to a registry that has this content and to one that does not.
func TestLimitedTokenCannotTellHiddenContentFromAbsentContent(t *testing.T) {
	with := newFixture(t, 1)
	without := startFixture(t, 1)
	for _, f := range []fixture{with, without} {
		f.pushImage("acme/app", "own", f.buildImage("amd64", ocitest.BuildLayer(t, ocitest.NewFile("file", generateText(1)+"changed"))))
	}
	hidden := with.pushHiddenContent()
	expected, actual := without.probeRoutes(hidden), with.probeRoutes(hidden)
	for index := range expected {
		assert.Equal(t, expected[index], actual[index], "request %d", index)
	}

	for _, route := range listNonAdminRoutes(t) {
		isProbed := slices.ContainsFunc(actual, func(answer string) bool { return strings.HasPrefix(answer, protocol.PathPrefix+route+" ") })
		require.NotEqual(t, slices.Contains(routesWithoutDigest, route), isProbed, "route %s must be probed unless it takes no digest", route)
	}
}

// listNonAdminRoutes returns the routes below protocol.PathPrefix. A test of package server compares the table with the node.
func listNonAdminRoutes(t *testing.T) (routes []string) {
	page, err := os.ReadFile("../../../docs/reference/credentials.md")
	require.NoError(t, err)
	for line := range strings.Lines(string(page)) {
		if cells := strings.Split(line, "|"); len(cells) == 10 && strings.TrimSpace(strings.Join(cells[3:8], "")) != "" {
			for _, match := range regexp.MustCompile("`([a-z/-]+)`").FindAllStringSubmatch(cells[2], -1) {
				routes = append(routes, match[1])
			}
		}
	}
	require.Contains(t, routes, "segments")
	return routes
}

// hiddenContent is what a token may know of other/app: manifests and digests.
type hiddenContent struct {
	image, externalImage, artifact content
	// plan leads from the image to acme/app:own.
	version, manifest, file, plan, recipe, delta object.Digest
	artifactVersion                              []byte
}

func (f fixture) pushHiddenContent() (hidden hiddenContent) {
	hidden.image, hidden.externalImage = f.buildImage("amd64", f.buildLayer("file", 1)), f.buildExternalImage(2)
	hidden.artifact, hidden.file = f.buildReferrer(hidden.image, "application/secret", ""), object.ComputeDigest([]byte(generateText(1)))
	for tag, pushed := range map[string]content{"image": hidden.image, "external": hidden.externalImage, "artifact": hidden.artifact} {
		f.pushImage("other/app", tag, pushed)
	}
	base, request := f.newPlanRequest("other/app:image"), f.newPlanRequest("acme/app:own")
	hidden.version, hidden.manifest, request.Bases = base.Version, base.Manifest, []object.Digest{base.Manifest}
	hidden.artifactVersion = callRoute(f, protocol.Resolve, f.parseReference("other/app:artifact")).Version

	recipe, err := callRoute(f, protocol.CreatePlan, request).Recipe.DecodeUnverified()
	require.NoError(f.t, err)
	delta, err := callRoute(f, protocol.GetDescriptor, protocol.DescriptorRequest{Plan: recipe.Plan, Index: 1}).DecodeUnverified()
	require.NoError(f.t, err)
	require.Less(f.t, delta.Part.Size, int64(1000))
	hidden.plan, hidden.recipe, hidden.delta = recipe.Plan, recipe.Part.Digest, delta.Part.Digest
	return hidden
}

func (f fixture) newPlanRequest(text string) protocol.PlanRequest {
	reference := f.parseReference(text)
	encoded := callRoute(f, protocol.Resolve, reference).Version
	version, err := manifest.DecodeVersion(encoded)
	require.NoError(f.t, err)
	return protocol.PlanRequest{
		Repository: reference.Repository, Version: object.ComputeDigest(encoded), Manifest: version.Platforms[0].Manifest,
		Codecs: protocol.ListCodecIDs(bundle.SupportedCodecs()),
	}
}

// prober is a push token of acme/* that records each answer.
type prober struct {
	fixture
	hiddenContent
	registry *client.Client
	own      protocol.PlanRequest
	answers  []string
}

func (f fixture) probeRoutes(hidden hiddenContent) []string {
	p := &prober{fixture: f.limitToken(protocol.ScopePush, "acme/*"), hiddenContent: hidden, own: f.newPlanRequest("acme/app:own")}
	p.registry = f.NewClient(p.token)
	// Reads and refused writes of tokens that may read other/app must grant nothing to acme/app.
	for _, other := range []fixture{f, f.limitToken(protocol.ScopePush, "acme/*", "other/*")} {
		for _, named := range hidden.listOCIContent() {
			other.sendRequest(http.MethodHead, named.getPath("acme/app"), nil)
		}
		require.NotEqual(f.t, http.StatusCreated, other.putManifest("acme/app", "own", hidden.artifact).status)
	}
	p.probeOCIWrites()
	p.probePushRoutes()
	p.probeReferenceRoutes()
	p.probePlanRoutes()
	for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodDelete} {
		for _, named := range hidden.listOCIContent() {
			p.probeOCI(method, named.getPath("acme/app"), nil)
		}
	}
	p.probeOCI(http.MethodGet, "/v2/acme/app/referrers/"+hidden.image.Digest.String(), nil)
	return p.answers
}

func (h hiddenContent) listOCIContent() []content {
	return slices.Concat([]content{h.image, h.artifact}, h.image.children, h.externalImage.children, h.artifact.children)
}

func (p *prober) recordAnswer(request string, values ...any) {
	p.answers = append(p.answers, fmt.Sprintf("%s %.1000s", request, fmt.Sprintln(values...)))
}

func (p *prober) probeOCI(method, path string, body []byte) {
	received := p.sendRequest(method, path, body)
	p.recordAnswer(method+" "+path, received.status, received.header.Get("Warning"), fmt.Sprintf("%.200q", received.body))
}

func probeRoute[Request, Response any](p *prober, route protocol.Route[Request, Response], request Request) {
	received, err := client.Call(p.t.Context(), p.registry, route, request)
	p.recordAnswer(route.Path, err, received)
}

func probeJob[Request, Response any](p *prober, route protocol.JobRoute[Request, Response], request Request) {
	received, err := client.RunJob(p.t.Context(), p.registry, route, request, func(protocol.JobProgress) {})
	p.recordAnswer(route.Start.Path, err, received)
}

func (p *prober) uploadObjects(contents ...[]byte) {
	var stream bytes.Buffer
	encoder, err := zstd.NewWriter(&stream)
	require.NoError(p.t, err)
	for _, data := range contents {
		require.NoError(p.t, object.WriteStreamObject(encoder, object.ComputeInfo(data), bytes.NewReader(data)))
	}
	require.NoError(p.t, encoder.Close())
	openBody := func() io.Reader { return bytes.NewReader(stream.Bytes()) }
	require.NoError(p.t, p.registry.Do(p.t.Context(), protocol.UploadObjects.Path, openBody, func(body io.Reader) error {
		_, err := io.Copy(io.Discard, body)
		return err
	}))
	p.recordAnswer(protocol.UploadObjects.Path)
}

func (p *prober) probeOCIWrites() {
	for _, named := range p.listOCIContent() {
		p.probeOCI(http.MethodPost, "/v2/acme/app/blobs/uploads/?from=other/app&mount="+named.Digest.String(), nil)
	}
	ownManifest := p.buildExternalImage(1)
	p.pushChildren("acme/app", content{children: []content{ownManifest.children[1], p.externalImage.children[1]}})
	for index, pushed := range []content{p.image, p.artifact, ownManifest, p.externalImage, p.image.children[0]} {
		p.probeOCI(http.MethodPut, fmt.Sprint("/v2/acme/app/manifests/manifest", index), pushed.data)
		p.probeOCI(http.MethodPut, fmt.Sprint("/v2/acme/app/manifests/index", index), p.buildIndex(pushed).data)
	}
	// The version of this index is an image, but has only the first manifest of each platform.
	first := p.buildImage("amd64", p.buildLayer("file", 3))
	p.pushImage("acme/app", "", first)
	p.probeOCI(http.MethodPut, "/v2/acme/app/manifests/mixed", p.buildIndex(first, p.externalImage).data)
}

func (p *prober) probePushRoutes() {
	probeRoute(p, protocol.FindMissing, protocol.MissingRequest{Digests: []object.Digest{p.version, p.manifest, p.file, p.plan, p.delta}})
	probeRoute(p, protocol.PrepareCommit, protocol.PrepareRequest{Target: protocol.Reference{Repository: "acme/app", Digest: p.version}})
	probeRoute(p, protocol.JoinChunks, protocol.JoinRequest{Object: object.Info{Digest: p.version, Size: 1}, Chunks: []object.Digest{p.file}})
	withHiddenFile := gctest.NewImage(p.t, nil, []byte(generateText(1)))
	for _, page := range withHiddenFile.Digests[1:] {
		data, err := object.ReadAll(p.t.Context(), withHiddenFile.Objects, page, object.MaxSize)
		require.NoError(p.t, err)
		p.uploadObjects(data)
	}
	p.pushImage("acme/app", "", p.buildReferrer(p.externalImage, "application/own", "")) // All artifacts have the same pages.
	p.uploadObjects(p.artifactVersion, p.artifact.data)
	for _, version := range []object.Digest{p.version, withHiddenFile.Version, object.ComputeDigest(p.artifactVersion)} {
		probeRoute(p, protocol.CommitVersion, protocol.CommitRequest{
			RequestID: protocol.GenerateRequestID(), Target: p.parseReference("acme/app:copy"), Version: version,
			Members: []protocol.Reference{p.parseReference("other/app:image")},
		})
	}
}

func (p *prober) probeReferenceRoutes() {
	own := p.parseReference("acme/app:own")
	for _, repository := range []string{"acme/app", "other/app"} {
		named := protocol.Reference{Repository: repository, Digest: p.version}
		probeRoute(p, protocol.Resolve, named)
		probeRoute(p, protocol.FindWithdrawals, protocol.WithdrawalQuery{Tag: protocol.Reference{Repository: named.Repository, Tag: "own"}, Versions: []object.Digest{p.version}})
		probeRoute(p, protocol.GetTagHistory, named)
		probeRoute(p, protocol.DescribeTagHistory, named)
		probeRoute(p, protocol.GetRolloutStatus, named)
		probeRoute(p, protocol.CheckSoak, protocol.SoakQuery{Tag: protocol.Reference{Repository: repository, Tag: "image"}, SoakPolicy: protocol.SoakPolicy{MinActivePercent: 100}})
		probeRoute(p, protocol.ListFiles, protocol.FileQuery{Reference: named})
		probeRoute(p, protocol.FindFilesJob.Blocking, protocol.FileSearch{Digest: p.file})
		probeJob(p, protocol.FindFilesJob, protocol.FileSearch{Digest: p.file})
		probeRoute(p, protocol.DiffImages, protocol.DiffRequest{Old: named, New: own})
		probeJob(p, protocol.DiffJob, protocol.DiffRequest{Old: named, New: own})
		probeRoute(p, protocol.BuildRelease, protocol.ReleaseRequest{Members: map[string]protocol.Reference{"member": named}})
		probeRoute(p, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: named, Target: own})
		statement := publisher.Statement{Repository: named.Repository, Version: named.Digest}
		probeRoute(p, protocol.AddSignature, protocol.AddSignatureRequest{
			RequestID: protocol.GenerateRequestID(), Reference: named, Statement: statement.Encode(), Signature: publishertest.NewSigner(p.t).SignStatement(statement),
		})
		probeRoute(p, protocol.DeleteTag, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: named})
		probeRoute(p, protocol.DeleteImage, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: named})
		probeRoute(p, protocol.ChangeRollout, protocol.RolloutChange{
			RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutStart, Tag: own, Source: named, Sites: []string{"depot"},
		})
	}
}

func (p *prober) probePlanRoutes() {
	probeRoute(p, protocol.GetPlan, protocol.DescriptorRequest{Plan: p.plan})
	withBase, withTarget := p.own, p.own
	withBase.Bases, withTarget.Manifest = []object.Digest{p.manifest}, p.manifest
	created := servertest.CallRoute(p.t, p.registry, protocol.CreatePlan, withBase)
	ownPlan, err := created.Plan.DecodeUnverified()
	p.recordAnswer(protocol.CreatePlan.Path, ownPlan, created.UnknownBases, err)
	probeRoute(p, protocol.CreatePlan, withTarget)
	for _, root := range []object.Digest{p.own.Manifest, p.manifest} {
		probeRoute(p, protocol.ReadManifestDiff, protocol.ManifestDiffRequest{Manifest: root, Bases: withBase.Bases})
		probeRoute(p, protocol.ReadPage, protocol.PageRequest{Manifest: root, Page: p.manifest})
		probeRoute(p, protocol.ReadPage, protocol.PageRequest{Manifest: root, Page: p.file})
	}

	forged := protocol.Marshal(map[int]any{1: "wisp.stored-plan.v1", 2: protocol.Plan{Manifest: p.own.Manifest, PartCount: 1}, 4: p.file})
	forgedVariant := protocol.Marshal(map[int]any{1: "wisp.plan-variant.v1", 6: map[int]any{1: object.ComputeDigest(forged)}})
	p.uploadObjects(forged, forgedVariant)
	for _, plan := range []object.Digest{p.plan, p.file, object.ComputeDigest(forged), object.ComputeDigest(forgedVariant)} {
		probeRoute(p, protocol.ComparePlans, protocol.ComparisonRequest{Plan: plan, Others: []object.Digest{ownPlan.ID}})
		probeRoute(p, protocol.ComparePlans, protocol.ComparisonRequest{Plan: ownPlan.ID, Others: []object.Digest{plan}})
		for _, part := range []protocol.PartRequest{{Plan: plan, Part: p.file}, {Plan: plan, Part: p.recipe}, {Plan: plan, Part: p.delta, Index: 1}} {
			probeRoute(p, protocol.GetDescriptor, protocol.DescriptorRequest{Plan: plan, Index: part.Index})
			p.recordAnswer(protocol.StreamSegments.Path, servertest.ReadFirstSegment(p.t, p.registry, part))
		}
	}
}
