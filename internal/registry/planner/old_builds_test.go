package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestOldBuildsDoNotHideTheDeltaBaseInAnotherImage(t *testing.T) {
	f := startFixture(t, 1)
	model, builds := generateContent(1, 100_000), f.pushOldBuilds(5)
	tools := f.pushWithMarkers("tools", 0, fileContents{"tools/model.bin": model}).Manifest
	request := f.pushWithMarkers("target", 3, fileContents{"app/model.bin": editContent(model, "edit")})

	_, size := f.requestPlan(request, builds[0], builds[1], tools)
	require.Less(t, size, int64(len(model)/10))
	_, size = f.requestPlan(request, append(builds, tools)...)
	require.Less(t, size, int64(len(model)/10))
}

// After a cancelled update, a leader requests the manifest alone, and then the content with the bases of both ListDeltaBases and that plan.
func TestManifestOnlyPlanKeepsADeltaBase(t *testing.T) {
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
	require.Contains(t, listBases(protocol.PlanManifestOnly), oldest)
}
