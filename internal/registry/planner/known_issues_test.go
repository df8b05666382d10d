package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// pushOldBuilds returns the manifests of builds that resemble each other, and have one file name of their own.
func (f fixture) pushOldBuilds(buildCount int) (manifests []object.Digest) {
	for index := range byte(buildCount) {
		files := fileContents{fmt.Sprintf("main-%d.js", index): generateContent(10+index, 100)}
		manifests = append(manifests, f.pushWithMarkers(fmt.Sprint("build", index), 3, files).Manifest)
	}
	return manifests
}

func TestKnownIssueOldBuildsHideTheDeltaBaseInAnotherImage(t *testing.T) {
	f := startFixture(t, 1)
	model, builds := generateContent(1, 100_000), f.pushOldBuilds(5)
	tools := f.pushWithMarkers("tools", 0, fileContents{"tools/model.bin": model}).Manifest
	request := f.pushWithMarkers("target", 3, fileContents{"app/model.bin": editContent(model, "edit")})

	_, size := f.requestPlan(request, builds[0], builds[1], tools)
	require.Less(t, size, int64(len(model)/10))
	_, size = f.requestPlan(request, append(builds, tools)...)
	testenv.ExpectFailure(t, size < int64(len(model)/10), "bytes for a site with five old builds:", size)
}

// After a cancelled update, a leader requests the manifest alone, and then the content with the bases of both ListDeltaBases and that plan.
func TestKnownIssueManifestOnlyPlanOmitsADeltaBase(t *testing.T) {
	f := startFixture(t, 1)
	model, builds := generateContent(1, 100_000), f.pushOldBuilds(1)
	oldest := f.pushWithMarkers("oldest", 0, fileContents{"model.bin": model}).Manifest
	request := f.pushWithMarkers("target", 3, fileContents{"model.bin": editContent(model, "edit")})
	request.Bases = []object.Digest{builds[0], oldest}
	listBases := func(mode protocol.PlanMode) []object.Digest {
		request.Mode = mode
		plan, err := servertest.CallRoute(t, f.registry, protocol.CreatePlan, request).Plan.DecodeUnverified()
		require.NoError(t, err)
		return plan.Bases
	}
	require.Contains(t, listBases(protocol.PlanComplete), oldest)
	testenv.ExpectFailure(t, slices.Contains(listBases(protocol.PlanManifestOnly), oldest), "the leader does not learn which image has the base")
}

func TestKnownIssueSmallUpdateWaitsForTheBundlesOfALargeOne(t *testing.T) {
	f := startFixture(t, 1)
	const fileCount, fileSize, stride = 200, 10_000, 10
	files, large, claim := f.startLargeDownload(fileCount, fileSize)
	shared := fileContents{}
	for index := 0; index < fileCount; index += stride {
		name := fmt.Sprintf("file%04d", index)
		shared[name] = files[name]
	}
	request := f.pushContents(shared)
	request.Claims = []protocol.Claim{claim}
	plan, err := servertest.CallRoute(t, f.registry, protocol.CreatePlan, request).Plan.DecodeUnverified()
	require.NoError(t, err)

	var awaitedBytes int64
	for _, source := range plan.Inputs.Sources {
		awaitedBytes += source.Segments.CountBytes(large.listPartSizes())
	}
	testenv.ExpectFailure(t, awaitedBytes <= int64(4*len(shared)*fileSize), "an update of", len(shared)*fileSize, "bytes waits for", awaitedBytes)
}

func TestKnownIssueSecondTagDuringADownloadListsEverySharedFile(t *testing.T) {
	f := startFixture(t, 1)
	const fileCount = 500
	files, _, claim := f.startLargeDownload(fileCount, 500)
	files["version"], claim.IsRecent = []byte("2"), true
	request := f.pushContents(files)
	request.Claims = []protocol.Claim{claim}
	size := len(protocol.Marshal(servertest.CallRoute(t, f.registry, protocol.CreatePlan, request).Plan))
	testenv.ExpectFailure(t, size < 4*fileCount, "bytes of the plan for one changed byte:", size)
}
