package coordinator

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
)

// followerRequest identifies the request of one follower for one manifest.
type followerRequest struct {
	name     string
	manifest object.Digest
}

// announceHolders makes a leader ask a holder to send its state to each follower that can get an image only from other followers.
// Followers otherwise exchange states with their heartbeats, which are minutes apart in a large site.
func (c *Coordinator) announceHolders() {
	var holders map[followerRequest]string
	if c.snapshot.Decision.Lease.Role == site.RoleLeader {
		holders = selectHolders(c.snapshot.View, c.announcedHolders)
	}
	for request, holder := range holders {
		if c.announcedHolders[request] != holder {
			c.config.Mesh.RequestStateDelivery(holder, request.name)
		}
	}
	c.announcedHolders = holders
}

// selectHolders returns a holder for each request that the leader view[0] does not serve itself. It keeps the valid ones of previous.
func selectHolders(view site.View, previous map[followerRequest]string) map[followerRequest]string {
	selected, holdersByManifest := map[followerRequest]string{}, map[object.Digest][]string{}
	for index := 1; index < len(view); index++ {
		member := &view[index]
		for _, request := range member.Requests {
			if isServedByLeader(&view[0], member, request) {
				continue
			}
			key := followerRequest{member.Name, request.Target.Manifest}
			holders, isListed := holdersByManifest[key.manifest]
			if !isListed {
				holders = view.ListHolders(key.manifest)
				holdersByManifest[key.manifest] = holders
			}
			if slices.Contains(holders, previous[key]) {
				selected[key] = previous[key]
			} else if len(holders) > 0 {
				selected[key] = holders[index%len(holders)]
			}
		}
	}
	return selected
}

// isServedByLeader reports whether leader holds the image of request, or all of a plan that follower is using.
func isServedByLeader(leader, follower *site.Member, request site.Request) bool {
	return leader.HasManifest(request.Target.Manifest) || slices.ContainsFunc(follower.Plans, func(plan site.Plan) bool {
		return plan.Manifest == request.Target.Manifest && leader.HasCompletePlan(plan.ID) && !slices.Contains(request.ExhaustedPlans, plan.ID)
	})
}
