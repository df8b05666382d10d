package planner_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// pushTwoDeferredBundles returns the request for a first pull whose last two bundles are deferred, and cheap to model.
func (f fixture) pushTwoDeferredBundles() protocol.PlanRequest {
	const textFileCount = 1200 // Each counts as 1 KiB, and the first deferred bundle ends at 1 MiB.
	directory, source := f.TempDir(), rand.NewChaCha8([32]byte{})
	incompressible := make([]byte, recipe.MaxModelledFirstPullSize)
	_, _ = source.Read(incompressible) // It never fails.
	require.NoError(f, os.WriteFile(filepath.Join(directory, "random"), incompressible, 0o600))
	for index := range textFileCount {
		var text []byte
		for len(text) < 100 {
			text = fmt.Appendf(text, "%x ", uint32(source.Uint64()%200*2654435761))
		}
		require.NoError(f, os.WriteFile(filepath.Join(directory, fmt.Sprint("text", index)), text, 0o600))
	}
	return f.pushDirectory("stable", directory)
}

func TestEncodingFollowsTheUplinkSpeedAndKeepsBegunBundles(t *testing.T) {
	f := startFixture(t, 1)
	request := f.pushTwoDeferredBundles()
	direct, err := servertest.CallRoute(t, f.registry, protocol.CreatePlan, request).Plan.DecodeUnverified()
	require.NoError(t, err)
	begunIndex, lastIndex := direct.PartCount-2, direct.PartCount-1
	getQuickPart := func(index int) object.Info {
		return f.describeBundle(f.registry, protocol.DescriptorRequest{Plan: direct.ID, Index: index}).Part
	}

	robot := f.cluster.NewClient(f.enrollLimitedRobot("robot").Token)
	session, err := robot.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()
	request.Epoch = session.Decision.Epoch
	createPlan := func() protocol.Plan {
		plan, err := servertest.CallRoute(t, robot, protocol.CreatePlan, request).Plan.DecodeUnverified()
		require.NoError(t, err)
		return plan
	}
	reviewPlan := func(current protocol.Plan, speed protocol.UplinkSpeed) protocol.ReviewVerdict {
		review := request
		review.Current, review.IsReview, review.UplinkSpeed = current.ID, true, speed
		return servertest.CallRoute(t, robot, protocol.CreatePlan, review).Verdict
	}
	getPart := func(plan protocol.Plan, index int) object.Info {
		return f.describeBundle(robot, protocol.DescriptorRequest{Epoch: request.Epoch, Plan: plan.ID, Index: index}).Part
	}
	var modelled protocol.Plan
	testenv.WaitUntil(t, func() bool { modelled = createPlan(); return !modelled.HasDeferredParts })

	request.Claims = []protocol.Claim{{Plan: modelled.ID, Received: protocol.NewPartSet(1, lastIndex)}}
	require.Equal(t, protocol.VerdictKeep, reviewPlan(modelled, protocol.UplinkUnmeasured))
	require.Equal(t, protocol.VerdictKeep, reviewPlan(modelled, protocol.UplinkSlow))
	require.Equal(t, protocol.VerdictReplace, reviewPlan(modelled, protocol.UplinkFast))

	unrelated := f.pushContents(fileContents{"other": testenv.GenerateContent("other", 200_000)})
	unrelated.Epoch = request.Epoch
	other, err := servertest.CallRoute(t, robot, protocol.CreatePlan, unrelated).Plan.DecodeUnverified()
	require.NoError(t, err)
	request.Claims = append(request.Claims, protocol.Claim{Plan: other.ID, Scheduled: protocol.NewPartSet(1, other.PartCount)})
	require.Equal(t, protocol.VerdictReplace, reviewPlan(modelled, protocol.UplinkFast), "beside another download")

	request.UplinkSpeed = protocol.UplinkFast
	quick := createPlan()
	require.Empty(t, quick.Inputs.Objects, "inputs would become the bases of modelled deltas")
	require.Equal(t, getPart(modelled, begunIndex), getPart(quick, begunIndex))
	require.NotEqual(t, getQuickPart(begunIndex), getPart(quick, begunIndex))
	require.Equal(t, getQuickPart(lastIndex), getPart(quick, lastIndex))
	require.Greater(t, getPart(quick, lastIndex).Size, getPart(modelled, lastIndex).Size)

	request.Claims = append(request.Claims, protocol.Claim{Plan: quick.ID, Received: protocol.NewPartSet(1, lastIndex)})
	require.Equal(t, protocol.VerdictKeep, reviewPlan(quick, protocol.UplinkFast))
	require.Equal(t, protocol.VerdictReplace, reviewPlan(quick, protocol.UplinkSlow))

	// A restarted pull has not measured its uplink yet.
	artifactCount := f.countArtifacts()
	require.Equal(t, protocol.VerdictKeep, reviewPlan(quick, protocol.UplinkUnmeasured))
	require.Equal(t, artifactCount, f.countArtifacts(), "the review has computed a plan with inputs")
}
