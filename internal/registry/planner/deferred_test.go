package planner_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// describeFirstBundle returns the descriptor of part 1 of the plan for request.
func (f fixture) describeFirstBundle(caller *client.Client, request protocol.PlanRequest) protocol.Descriptor {
	plan, err := servertest.CallRoute(f.TB, caller, protocol.CreatePlan, request).Plan.DecodeUnverified()
	require.NoError(f, err)
	return f.describeBundle(caller, protocol.DescriptorRequest{Epoch: request.Epoch, Plan: plan.ID, Index: 1})
}

func (f fixture) describeBundle(caller *client.Client, request protocol.DescriptorRequest) protocol.Descriptor {
	descriptor, err := servertest.CallRoute(f.TB, caller, protocol.GetDescriptor, request).DecodeUnverified()
	require.NoError(f, err)
	return descriptor
}

func TestLaterSitesGetTheBundlesOfTheBackground(t *testing.T) {
	f := startFixture(t, 1)
	directory, random := f.TempDir(), rand.New(rand.NewPCG(1, 1))
	var text []byte
	for len(text) < 1<<20 {
		text = fmt.Appendf(text, "%x ", uint32(random.IntN(2000)*2654435761))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a"), text, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "b"), archivetest.GenerateText(1, recipe.MaxModelledFirstPullSize), 0o600))
	request := f.pushDirectory("stable", directory)
	quick := f.describeFirstBundle(f.registry, request)

	robot := f.cluster.NewClient(f.enrollLimitedRobot("robot").Token)
	session, err := robot.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()
	siteRequest := request
	siteRequest.Epoch = session.Decision.Epoch
	fastPlan, err := servertest.CallRoute(t, robot, protocol.CreatePlan, siteRequest).Plan.DecodeUnverified()
	require.NoError(t, err)
	require.True(t, fastPlan.HasDeferredParts)
	first := f.describeBundle(robot, protocol.DescriptorRequest{Epoch: siteRequest.Epoch, Plan: fastPlan.ID, Index: 1})
	f.describeBundle(robot, protocol.DescriptorRequest{Epoch: siteRequest.Epoch, Plan: fastPlan.ID, Index: fastPlan.PartCount - 1})
	testenv.WaitUntil(t, func() bool { return f.describeFirstBundle(robot, siteRequest).Part.Size < quick.Part.Size })

	servertest.CallRoute(t, f.registry, protocol.CollectGarbage, protocol.CollectionRequest{})
	require.Equal(t, first, f.describeBundle(robot, protocol.DescriptorRequest{Epoch: siteRequest.Epoch, Plan: first.Plan, Index: 1}), "a plan never changes")
	require.Equal(t, quick, f.describeFirstBundle(f.registry, request), "a direct pull keeps the quick encoding")
}
