package planner_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/client/push"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

const programSize = 100_000

type fixture struct {
	testing.TB
	cluster  *servertest.Cluster
	registry *client.Client
}

func startFixture(t *testing.T, nodeCount int) fixture {
	t.Parallel()
	cluster := servertest.Start(t, nodeCount)
	return fixture{t, cluster, cluster.NewClient(cluster.AdminToken)}
}

// pushBuild pushes one incompressible file that grows with buildNumber, and returns a request without bases.
func (f fixture) pushBuild(tag string, buildNumber int) protocol.PlanRequest {
	return f.pushDirectory(tag, f.writeBuild(buildNumber))
}

func (f fixture) writeBuild(buildNumber int) string {
	directory, content := f.TempDir(), make([]byte, programSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(f, os.WriteFile(filepath.Join(directory, "program"), append(content, bytes.Repeat([]byte("code"), buildNumber)...), 0o600))
	return directory
}

func (f fixture) pushDirectory(tag, directory string) protocol.PlanRequest {
	return f.pushImage(tag, "rootfs:"+directory)
}

func (f fixture) pushImage(tag, location string) protocol.PlanRequest {
	source, err := ociimage.Open(f.Context(), location, "")
	require.NoError(f, err)
	defer source.Close()
	result, err := push.PublishImages(f.Context(), f.registry, source.Images, protocol.Reference{Repository: "app", Tag: tag}, push.Options{})
	require.NoError(f, err)
	version, err := manifest.LoadVersion(f.Context(), f.cluster.Nodes[0].Packs, result.Digest)
	require.NoError(f, err)
	request := protocol.PlanRequest{Repository: "app", Version: result.Digest, Manifest: version.Platforms[0].Manifest}
	request.Codecs = protocol.ListCodecIDs(bundle.SupportedCodecs())
	return request
}

// requestPlan returns the plan for request and the size of its only bundle.
func (f fixture) requestPlan(request protocol.PlanRequest, bases ...object.Digest) (protocol.Plan, int64) {
	request.Bases = bases
	response, err := client.Call(f.Context(), f.registry, protocol.CreatePlan, request)
	require.NoError(f, err)
	plan, err := response.Plan.DecodeUnverified()
	require.NoError(f, err)
	require.Equal(f, 2, plan.PartCount)
	signed, err := client.Call(f.Context(), f.registry, protocol.GetDescriptor, protocol.DescriptorRequest{Plan: plan.ID, Index: 1})
	require.NoError(f, err)
	descriptor, err := signed.DecodeUnverified()
	require.NoError(f, err)
	return plan, descriptor.Part.Size
}

func (f fixture) countArtifacts() int {
	records, _, _ := kv.NewTable[any](f.cluster.Nodes[0].Metadata.KV, "artifacts").List(f.Context(), "")
	return len(records)
}

func TestSitesWithDifferentHistoriesShareThePrecomputedPlan(t *testing.T) {
	f := startFixture(t, 3)
	first, second, third := f.pushBuild("first", 1).Manifest, f.pushBuild("second", 2).Manifest, f.pushBuild("stable", 3).Manifest
	request := f.pushBuild("stable", 4)
	require.Eventually(t, func() bool { return f.countArtifacts() == 2 }, time.Minute, 10*time.Millisecond)

	expected, bundleSize := f.requestPlan(request, third)
	require.Less(t, bundleSize, int64(100))
	for _, bases := range [][]object.Digest{{first, third}, {third, second, first}} {
		actual, _ := f.requestPlan(request, bases...)
		require.Equal(t, expected, actual)
	}
	require.Equal(t, 2, f.countArtifacts())
}

func TestPlanUsesOnlyTheCodecsOfTheAgent(t *testing.T) {
	f := startFixture(t, 1)
	base, request := f.pushBuild("stable", 1).Manifest, f.pushBuild("stable", 2)
	const futureCodec = 200
	request.Codecs = []uint8{uint8(bundle.CodecZstd), futureCodec}
	plan, bundleSize := f.requestPlan(request, base)
	require.Equal(t, []uint8{uint8(bundle.CodecZstd)}, plan.Codecs)
	require.Greater(t, bundleSize, int64(programSize))
}

func TestPlanIncludesDescriptorsOfEncodedBundles(t *testing.T) {
	f := startFixture(t, 1)
	request := f.pushBuild("stable", 1)
	_, expectedSize := f.requestPlan(request)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		response, err := client.Call(t.Context(), f.registry, protocol.CreatePlan, request)
		require.NoError(collector, err)
		require.Len(collector, response.Bundles, 1)
		descriptor, err := response.Bundles[0].DecodeUnverified()
		require.NoError(collector, err)
		require.Equal(collector, expectedSize, descriptor.Part.Size)
	}, time.Minute, 10*time.Millisecond)
}

func TestUnknownBaseIsUsedOnceItIsPushed(t *testing.T) {
	f := startFixture(t, 1)
	base, err := ociimage.Open(t.Context(), "rootfs:"+f.writeBuild(1), "")
	require.NoError(t, err)
	defer base.Close()
	var pages object.MemoryStore
	imported, err := ociimage.Importer{}.Import(t.Context(), base.Images, &pages)
	require.NoError(t, err)
	version, err := manifest.LoadVersion(t.Context(), &pages, imported.Version)
	require.NoError(t, err)

	request := f.pushBuild("next", 2)
	request.Bases = []object.Digest{version.Platforms[0].Manifest}
	require.Equal(t, request.Bases, servertest.CallRoute(t, f.registry, protocol.CreatePlan, request).UnknownBases)

	_, err = push.PublishImages(t.Context(), f.registry, base.Images, protocol.Reference{Repository: "app", Tag: "base"}, push.Options{})
	require.NoError(t, err)
	require.Empty(t, servertest.CallRoute(t, f.registry, protocol.CreatePlan, request).UnknownBases)
}

func TestDescriptorOfAPartAboveTheRequestedLimitIsOmitted(t *testing.T) {
	f := startFixture(t, 1)
	plan, size := f.requestPlan(f.pushBuild("stable", 1))
	for limit, isOmitted := range map[int64]bool{size: false, size - 1: true} {
		signed, err := client.Call(f.Context(), f.registry, protocol.GetDescriptor, protocol.DescriptorRequest{Plan: plan.ID, Index: 1, MaxPartSize: limit})
		require.NoError(t, err)
		require.Equal(t, isOmitted, len(signed.Payload) == 0, "limit %d", limit)
	}
}
