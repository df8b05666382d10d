package planner_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestComparisonStatesWhatEachSharedBundleSaves(t *testing.T) {
	f := startFixture(t, 1)
	createPlan := func(sizes map[string]int, bases ...object.Digest) protocol.Plan {
		request := f.pushDirectory("stable", writeGeneratedFiles(t, sizes))
		request.Bases = bases
		plan, err := servertest.CallRoute(t, f.registry, protocol.CreatePlan, request).Plan.DecodeUnverified()
		require.NoError(t, err)
		return plan
	}
	// Parts 1 to 3 have the model, and part 4 has the other files.
	other := createPlan(map[string]int{"a-kept": 100_000, "b-removed": 300_000, "model": 2_000_000})
	comparePlan := func(plan protocol.Plan, started protocol.SegmentSet) []protocol.SharedParts {
		return servertest.CallRoute(t, f.registry, protocol.ComparePlans, protocol.ComparisonRequest{Plan: plan.ID, Others: []object.Digest{other.ID}, Started: started})
	}
	model, last := protocol.NewPartSet(1, 4), protocol.NewPartSet(4, 5)

	shared := comparePlan(createPlan(map[string]int{"a-kept": 100_000, "c-added": 400_000, "model": 2_000_000}), last)[0]
	require.Equal(t, protocol.FileParts{Groups: []protocol.SegmentSet{model, last}, Shares: map[int]protocol.PartShare{4: {Permille: 250}}}, shared.Files)
	require.Equal(t, protocol.FileParts{Groups: []protocol.SegmentSet{last}, Shares: map[int]protocol.PartShare{4: {Permille: 800}}}, shared.StartedFiles)

	request := protocol.ComparisonRequest{Plan: other.ID, Others: []object.Digest{other.ID, other.ID, other.ID}, Started: model.Union(last)}
	request.PartialPlans = map[int]protocol.SegmentSet{0: nil, 1: protocol.NewPartSet(2, 3)}
	results := servertest.CallRoute(t, f.registry, protocol.ComparePlans, request)
	for index, expected := range [][]protocol.SegmentSet{{model, last}, {last}, nil} {
		require.Equal(t, expected, results[index].StartedFiles.Groups, "files that plan %d does not deliver", index)
	}

	edited := createPlan(map[string]int{"model": 2_000_064})
	require.Equal(t, []protocol.SegmentSet{model}, comparePlan(edited, nil)[0].BaseFiles.Groups)
	require.Empty(t, comparePlan(createPlan(map[string]int{"model": 2_000_128}, edited.Manifest), nil), "a file with a good base needs no other")

	shares := comparePlan(createPlan(map[string]int{"model": 2_000_000}, edited.Manifest), nil)[0].Files.Shares
	require.Len(t, shares, 3)
	require.Zero(t, shares[2].Permille)
	require.Less(t, shares[2].DeltaBytes, int64(1000))
}

func TestIncompleteBaseDoesNotDisplaceTheBasesOfItsMissingFiles(t *testing.T) {
	f := startFixture(t, 1)
	pushBuild := func(sizes map[string]int) protocol.PlanRequest {
		return f.pushDirectory("stable", writeGeneratedFiles(t, sizes))
	}
	ready := pushBuild(map[string]int{"map": 200_000})
	cancelled := pushBuild(map[string]int{"map": 200_100, "tool": 100})

	for name, mapSize := range map[string]int{"equal file": 200_100, "edited file": 200_200} {
		request := pushBuild(map[string]int{"map": mapSize, "tool": 100, "version": 1})
		request.Mode, request.Bases = protocol.PlanContentOnly, []object.Digest{cancelled.Manifest, ready.Manifest}
		request.Excluded = protocol.NewIndexSet(3, func(index int) bool { return index == 1 })
		if name == "edited file" {
			request.Lost = map[object.Digest]protocol.IndexSet{cancelled.Manifest: protocol.NewIndexSet(2, func(index int) bool { return index == 0 })}
		}
		plan, err := servertest.CallRoute(t, f.registry, protocol.CreatePlan, request).Plan.DecodeUnverified()
		require.NoError(t, err)
		assert.Contains(t, plan.Bases, ready.Manifest, name)
	}
}

func writeGeneratedFiles(t *testing.T, sizes map[string]int) (directory string) {
	t.Helper()
	directory = t.TempDir()
	for path, size := range sizes {
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), testenv.GenerateContent(path, size), 0o600))
	}
	return directory
}

func TestEqualAndSimilarFilesOfABundleCountTogether(t *testing.T) {
	f := startFixture(t, 1)
	base := f.pushDirectory("stable", writeGeneratedFiles(t, map[string]int{"map": 1000, "model": 1000}))
	createPlan := func(modelSize int) object.Digest {
		request := f.pushDirectory("stable", writeGeneratedFiles(t, map[string]int{"map": 300_000, "model": modelSize}))
		request.Bases = []object.Digest{base.Manifest}
		plan, err := servertest.CallRoute(t, f.registry, protocol.CreatePlan, request).Plan.DecodeUnverified()
		require.NoError(t, err)
		return plan.ID
	}
	request := protocol.ComparisonRequest{Others: []object.Digest{createPlan(300_000)}, Plan: createPlan(300_064)}
	shared := servertest.CallRoute(t, f.registry, protocol.ComparePlans, request)[0]

	wholeBundle := protocol.FileParts{Groups: []protocol.SegmentSet{protocol.NewPartSet(1, 2)}}
	require.Equal(t, wholeBundle, shared.Files)
	require.Equal(t, wholeBundle, shared.BaseFiles)
}
