package planner_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/planner"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/registry/visibility"
)

// startPlanner starts a second planner for the first node, which believes that sites and offers exist.
func (f fixture) startPlanner(sites [][]protocol.Reference, offers ...protocol.OfferGroup) *planner.Service {
	service := f.newPlanner(slog.Default())
	service.StartPrecomputation(func(context.Context, map[string]bool) ([][]protocol.Reference, error) { return sites, nil },
		func(context.Context, string) ([]protocol.OfferGroup, error) { return offers, nil })
	return service
}

func (f fixture) newPlanner(logger *slog.Logger) *planner.Service {
	node := f.cluster.Nodes[0]
	nodes, err := node.Metadata.Nodes.ListNodes(f.Context())
	require.NoError(f, err)
	index, err := visibility.NewIndex(f.Context(), node.Metadata, node.Packs)
	require.NoError(f, err)
	service, err := planner.NewService(f.Context(), planner.Config{
		NodeName: nodes[0].Name, Metadata: node.Metadata, Packs: node.Packs, Visibility: index, SpoolDirectory: f.TempDir(), Logger: logger,
	})
	require.NoError(f, err)
	f.Cleanup(service.Close)
	return service
}

func (f fixture) countPacks() int {
	records, err := f.cluster.Nodes[0].Packs.ListPacks(f.Context())
	require.NoError(f, err)
	return len(records)
}

func TestPrecomputationCoversNinetyNinePercentOfSites(t *testing.T) {
	f := startFixture(t, 1)
	const coveredBaseCount, commonBaseCount = 20, 8
	var bases []protocol.PlanRequest
	var sites [][]protocol.Reference
	for index := range coveredBaseCount + 1 {
		bases = append(bases, f.pushBuild(fmt.Sprint("base-", index), index))
		siteCount := 5
		if index == coveredBaseCount {
			siteCount = 1
		}
		sites = append(sites, slices.Repeat([][]protocol.Reference{{{Repository: "app", Digest: bases[index].Version}}}, siteCount)...)
	}
	f.startPlanner(sites)
	request := f.pushBuild("staged", 100)
	previousPackCount := f.countPacks()
	testenv.WaitUntil(t, func() bool { return f.countArtifacts() >= 2*coveredBaseCount })
	require.Less(t, f.countPacks()-previousPackCount, 2*commonBaseCount+2*(coveredBaseCount-commonBaseCount), "rare parts share packs")

	for _, base := range bases[:coveredBaseCount] {
		f.requestPlan(request, base.Manifest)
	}
	require.Equal(t, 2*coveredBaseCount, f.countArtifacts())
}

func TestUploadIsEncodedBeforeItsTagMoves(t *testing.T) {
	f := startFixture(t, 1)
	base, request := f.pushBuild("stable", 1), f.pushBuild("other", 2)
	version := &manifest.Version{Platforms: []manifest.PlatformManifest{{Platform: "linux/" + runtime.GOARCH, Manifest: request.Manifest}}}
	f.startPlanner(nil).PrecomputeUpload(protocol.Reference{Repository: "app", Tag: "stable"}, version)
	testenv.WaitUntil(t, func() bool { return f.countArtifacts() == 2 })
	f.requestPlan(request, base.Manifest)
	require.Equal(t, 2, f.countArtifacts())
}

func TestLargeFileIsEncodedWhileTheOthersAreMissing(t *testing.T) {
	f := startFixture(t, 1)
	large := append(generateContent(1, 1<<20), make([]byte, 16<<20)...)
	writeFiles := func(large, small []byte) string {
		directory := t.TempDir()
		require.NoError(t, errors.Join(os.WriteFile(filepath.Join(directory, "large"), large, 0o600), os.WriteFile(filepath.Join(directory, "small"), small, 0o600)))
		return directory
	}
	base, edited := f.pushDirectory("base", writeFiles(large, generateContent(2, 100_000))), editContent(large, "edit")
	directory := writeFiles(edited, generateContent(3, 100_000))
	version := f.storePages(directory)

	service := f.startPlanner(nil)
	service.CompareUpload(protocol.Reference{Repository: "app", Tag: "base"}, version)
	writer := f.cluster.Nodes[0].Packs.NewWriter()
	defer writer.Close()
	_, err := writer.PutObject(t.Context(), bytes.NewReader(edited))
	require.NoError(t, errors.Join(err, writer.Commit(t.Context())))
	testenv.WaitUntil(t, func() bool { return f.countArtifacts() == 1 })

	request := f.pushDirectory("second", directory)
	require.NoError(t, service.WaitForUploadedFiles(t.Context()))
	request.Bases = []object.Digest{base.Manifest}
	require.Less(t, f.measureDownload(servertest.CallRoute(t, f.registry, protocol.CreatePlan, request)), int64(102_000))
	require.Equal(t, 3, f.countArtifacts(), "the plan has the predicted bundle")
}

// storePages stores the manifest of directory and none of its files, as a push does first.
func (f fixture) storePages(directory string) *manifest.Version {
	source, err := ociimage.Open(f.Context(), "rootfs:"+directory, "")
	require.NoError(f, err)
	defer source.Close()
	packs := f.cluster.Nodes[0].Packs
	pageWriter := packs.NewWriter()
	f.Cleanup(pageWriter.Close)
	imported, err := (&ociimage.Importer{}).Import(f.Context(), source.Images, pageWriter)
	require.NoError(f, errors.Join(err, pageWriter.Commit(f.Context())))
	version, err := manifest.LoadVersion(f.Context(), packs, imported.Version)
	require.NoError(f, err)
	return version
}

func TestTagsThatMoveTogetherShareOneListingOfOffers(t *testing.T) {
	f := startFixture(t, 1)
	base, request := f.pushBuild("base", 1), f.pushBuild("staged", 2)
	var events []protocol.TagEvent
	for index := range 5 {
		events = append(events, protocol.TagEvent{TagRecord: protocol.TagRecord{Repository: "app", Tag: fmt.Sprint("group-", index), Version: request.Version, Sequence: 1}})
	}

	var listingCount atomic.Int32
	service := f.newPlanner(slog.Default())
	service.StartPrecomputation(func(context.Context, map[string]bool) ([][]protocol.Reference, error) {
		return [][]protocol.Reference{{{Repository: "app", Digest: base.Version}}}, nil
	}, func(ctx context.Context, _ string) ([]protocol.OfferGroup, error) {
		if ctx == t.Context() { // The subscription may still report a push.
			listingCount.Add(1)
		}
		return nil, nil
	})
	service.PrecomputeTags(t.Context(), events)
	require.EqualValues(t, 1, listingCount.Load())
	require.Equal(t, 2, f.countArtifacts())
}

func TestJobThatReachesANodeRepeatedlyIsComputedOnce(t *testing.T) {
	f := startFixture(t, 1)
	base, request := f.pushBuild("base", 1), f.pushBuild("staged", 2)
	request.Bases = []object.Digest{base.Manifest}
	var output bytes.Buffer
	service := f.newPlanner(slog.New(slog.NewTextHandler(&output, nil)))

	var callers errgroup.Group
	for range 8 {
		callers.Go(func() error { return service.ComputePlanLocally(t.Context(), request) })
	}
	require.NoError(t, errors.Join(callers.Wait(), service.ComputePlanLocally(t.Context(), request)))
	require.Equal(t, 1, strings.Count(output.String(), "computed plan"))
}

func TestInvalidBaseOfOneOfferPreventsNoOtherPlan(t *testing.T) {
	f := startFixture(t, 1)
	first, second := f.pushBuild("first", 1), f.pushBuild("second", 2)
	buildOffer := func(site string, bases ...object.Digest) protocol.OfferGroup {
		return protocol.OfferGroup{Sites: []string{site}, Platforms: []string{"linux/" + runtime.GOARCH}, Codecs: first.Codecs, Bases: bases}
	}
	// A version is a stored object, but no manifest. One base fails in the plan's job, and two fail in their comparison.
	f.startPlanner(nil, buildOffer("one-base", first.Version), buildOffer("two-bases", first.Version, first.Manifest), buildOffer("valid", second.Manifest))
	request := f.pushBuild("staged", 3)
	testenv.WaitUntil(t, func() bool { return f.countArtifacts() == 2 })
	f.requestPlan(request, second.Manifest)
	require.Equal(t, 2, f.countArtifacts())
}

// A collection may free the files of an interrupted push while its plans are computed. The repeated push has the same plan keys.
func TestPlanOfAnUploadThatLostItsFilesIsNotRecorded(t *testing.T) {
	f := startFixture(t, 1)
	base, directory := f.pushBuild("first", 1), f.writeBuild(2)
	require.NoError(t, os.Rename(filepath.Join(directory, "program"), filepath.Join(directory, "renamed")))
	version := f.storePages(directory)

	service := f.startPlanner(nil)
	service.PrecomputeUpload(protocol.Reference{Repository: "app", Tag: "first"}, version)
	require.NoError(t, service.WaitForUploadPlans(t.Context()))
	_, bundleSize := f.requestPlan(f.pushDirectory("second", directory), base.Manifest)
	require.Less(t, bundleSize, int64(programSize/10))
}

// BenchmarkCoverage measures the time from a push until 100 bases have their plans. Each version edits one of 8 slices of a program.
func BenchmarkCoverage(b *testing.B) {
	const baseCount, fileCount, fileSize = 100, 8, 256 << 10
	cluster := servertest.Start(b, 1)
	f, directory, random := fixture{b, cluster, cluster.NewClient(cluster.AdminToken)}, b.TempDir(), rand.New(rand.NewPCG(1, 1))
	program, err := os.ReadFile(os.Args[0])
	require.NoError(b, err)
	pushEdit := func(tag string) protocol.Reference {
		binary.LittleEndian.PutUint64(program[random.IntN(fileCount*fileSize):], random.Uint64())
		for index := range fileCount {
			require.NoError(b, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), program[index*fileSize:][:fileSize], 0o600))
		}
		return protocol.Reference{Repository: "app", Digest: f.pushDirectory(tag, directory).Version}
	}
	var sites [][]protocol.Reference
	for index := range baseCount {
		sites = append(sites, []protocol.Reference{pushEdit(fmt.Sprint("base-", index))})
	}
	f.startPlanner(sites)

	previousPackCount, pushCount := f.countPacks(), 0
	for ; b.Loop(); pushCount++ {
		expectedCount := f.countArtifacts() + 2*(baseCount-1)
		pushEdit(fmt.Sprint("staged-", pushCount))
		testenv.WaitUntil(b, func() bool { return f.countArtifacts() >= expectedCount })
	}
	b.ReportMetric(float64(f.countPacks()-previousPackCount)/float64(pushCount), "packs/op")
}
