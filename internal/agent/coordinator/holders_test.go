package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestLeaderSelectsAHolderOnlyForRequestsThatItDoesNotServe(t *testing.T) {
	t.Parallel()
	manifest := object.ComputeDigest([]byte("manifest"))
	held, plans := []object.Digest{manifest}, []site.Plan{{ID: object.ComputeDigest([]byte("plan")), Manifest: manifest, IsComplete: true}}
	view := site.View{{Name: "leader"}, {Name: "requester", Requests: []site.Request{{Target: site.Target{Manifest: manifest}}}}, {Name: "first"}, {Name: "second"}}
	leader, requester, key := &view[0], &view[1], followerRequest{"requester", manifest}
	require.Empty(t, selectHolders(view, nil))

	view[2].Manifests = held
	selected := selectHolders(view, nil)
	require.Equal(t, map[followerRequest]string{key: "first"}, selected)
	view[3].Manifests = held
	require.Equal(t, selected, selectHolders(view, selected), "a further holder causes no message")
	view[2].Manifests = nil
	require.Equal(t, "second", selectHolders(view, selected)[key])

	leader.Plans, requester.Plans = plans, plans
	require.Empty(t, selectHolders(view, nil), "the requester decodes the plan")
	requester.Requests[0].ExhaustedPlans = []object.Digest{plans[0].ID}
	require.Equal(t, "second", selectHolders(view, nil)[key])
	leader.Manifests = held
	require.Empty(t, selectHolders(view, nil))
}
