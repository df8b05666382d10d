package planner_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

var (
	corpusLayout = flag.String("layout", "", "OCI layout with the tags build-0 to build-3")
	offerCount   = flag.Int("offers", 2500, "number of combinations of bases")
	offerStride  = flag.Int("stride", 25, "one in this many combinations has its download measured")
)

// BenchmarkPlanForManyBases has one node plan a build, and then 200 KB, for sites that hold 1 to 30 of 100 versions. Each
// version is one of three earlier builds with a file of its own. See journal/planning-many-bases.md.
func BenchmarkPlanForManyBases(b *testing.B) {
	if *corpusLayout == "" {
		b.Skip("requires -layout")
	}
	cluster := servertest.Start(b, 1)
	f := fixture{b, cluster, cluster.NewClient(cluster.AdminToken)}
	pushBuild := func(index int) protocol.PlanRequest {
		return f.pushImage(fmt.Sprint("build-", index), fmt.Sprintf("oci:%s:build-%d", *corpusLayout, index))
	}
	builds := []protocol.PlanRequest{pushBuild(0), pushBuild(1), pushBuild(2)}
	var versions []object.Digest
	for index := range 100 {
		versions = append(versions, f.addRandomFile(builds[2-index%3], index, "version", 20_000).Manifest)
	}

	random, offers := rand.New(rand.NewPCG(1, 1)), make([][]object.Digest, *offerCount)
	for index := range offers {
		baseCount := 2
		if index%10 == 0 {
			baseCount = 1 + random.IntN(30)
		}
		for _, versionIndex := range random.Perm(len(versions))[:baseCount] {
			offers[index] = append(offers[index], versions[versionIndex])
		}
	}

	release := pushBuild(3)
	f.measurePlans(b, "build", release, offers)
	for index, name := range []string{"200KB", "200KB-again"} {
		for offerIndex := range offers {
			offers[offerIndex] = append(offers[offerIndex], release.Manifest)
		}
		release = f.addRandomFile(release, 1000+index, "random", 200_000)
		f.measurePlans(b, name, release, offers)
	}
}

// addRandomFile commits the image of request with a further directory and file, without scanning its layers again.
func (f fixture) addRandomFile(request protocol.PlanRequest, seed int, prefix string, size int) protocol.PlanRequest {
	ctx, packs, name := f.Context(), f.cluster.Nodes[0].Packs, fmt.Sprint(prefix, "-", seed)
	version, err := manifest.LoadVersion(ctx, packs, request.Version)
	require.NoError(f, err)
	image, err := manifest.Loader{Source: packs}.Load(ctx, request.Manifest)
	require.NoError(f, err)

	writer, content := packs.NewWriter(), make([]byte, size)
	defer writer.Close()
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(content)
	info, err := writer.PutObject(ctx, bytes.NewReader(content))
	require.NoError(f, err)
	modTime := time.Unix(int64(seed), 0).UTC()
	image = &manifest.Manifest{Config: image.Config, Entries: append(slices.Clone(image.Entries),
		manifest.Entry{Path: name, Type: manifest.TypeDirectory, Mode: 0o755, ModTime: modTime},
		manifest.Entry{Path: name + "/aa", Type: manifest.TypeRegular, Mode: 0o644, ModTime: modTime, Size: info.Size, Digest: info.Digest})}
	slices.SortFunc(image.Entries, func(left, right manifest.Entry) int { return manifest.ComparePaths(left.Path, right.Path) })

	request.Manifest, err = manifest.Store(ctx, writer, image)
	require.NoError(f, err)
	version.Platforms[0].Manifest = request.Manifest
	request.Version, err = manifest.StoreVersion(ctx, writer, version)
	require.NoError(f, err)
	require.NoError(f, writer.Commit(ctx))
	servertest.CallRoute(f, f.registry, protocol.CommitVersion, protocol.CommitRequest{
		RequestID: protocol.GenerateRequestID(), Target: protocol.Reference{Repository: "app", Tag: name}, Version: request.Version,
	})
	return request
}

// measurePlans reports the time and the number of the plans for offers, and the mean download of some.
func (f fixture) measurePlans(b *testing.B, name string, request protocol.PlanRequest, offers [][]object.Digest) {
	startTime, startCPUTime := time.Now(), measureCPUTime(b)
	responses := make([]protocol.PlanResponse, len(offers))
	var sites errgroup.Group
	sites.SetLimit(64)
	for index, bases := range offers {
		sites.Go(func() (err error) {
			request := request
			request.Bases = bases
			responses[index], err = client.Call(b.Context(), f.registry, protocol.CreatePlan, request)
			return err
		})
	}
	require.NoError(b, sites.Wait())
	b.ReportMetric(time.Since(startTime).Seconds(), "s/"+name)
	b.ReportMetric((measureCPUTime(b) - startCPUTime).Seconds(), "cpu-s/"+name)

	isListed := map[object.Digest]bool{}
	var sizes []int64
	for index, response := range responses {
		plan, err := response.Plan.DecodeUnverified()
		require.NoError(b, err)
		if isListed[plan.ID] = true; index%*offerStride == 0 {
			sizes = append(sizes, f.measureDownload(response))
		}
	}
	b.ReportMetric(float64(len(isListed)), "plans/"+name)
	b.Log(name, "download sizes:", sizes)
}

// measureDownload returns the size of the recipe and the bundles of response.
func (f fixture) measureDownload(response protocol.PlanResponse) int64 {
	plan, err := response.Plan.DecodeUnverified()
	require.NoError(f, err)
	recipe, err := response.Recipe.DecodeUnverified()
	require.NoError(f, err)
	size := recipe.Part.Size
	for index := 1; index < plan.PartCount; index++ {
		descriptor, err := servertest.CallRoute(f, f.registry, protocol.GetDescriptor, protocol.DescriptorRequest{Plan: plan.ID, Index: index}).DecodeUnverified()
		require.NoError(f, err)
		size += descriptor.Part.Size
	}
	return size
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
