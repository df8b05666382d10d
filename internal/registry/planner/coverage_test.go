package planner_test

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/planner"
	"github.com/wisp-registry/wisp/internal/testenv"
)

// startPlanner starts a second planner for the first node, which believes that sites exist.
func (f fixture) startPlanner(sites [][]protocol.Reference) *planner.Service {
	node := f.cluster.Nodes[0]
	nodes, err := node.Metadata.Nodes.ListNodes(f.Context())
	require.NoError(f, err)
	service, err := planner.NewService(f.Context(), planner.Config{
		NodeName: nodes[0].Name, Metadata: node.Metadata, Packs: node.Packs, SpoolDirectory: f.TempDir(), Logger: slog.Default(),
	})
	require.NoError(f, err)
	f.Cleanup(service.Close)
	service.StartPrecomputation(func(context.Context) ([][]protocol.Reference, error) { return sites, nil })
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
