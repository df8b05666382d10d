package rollout

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// candidateFailures are the robots on which the candidate of a rollout has failed since they were selected for it.
type candidateFailures struct {
	// keys is the union of protocol.Rollout.FailedKeys and reported, and count its size.
	keys  map[string][]protocol.KeyID
	count int
	// reported has those whose latest report shows the failure.
	reported []protocol.BehindRobot
}

// ErrCandidateFailed is wrapped by the refusal to expand a rollout that must pause or roll back.
var ErrCandidateFailed = errors.New("has failed its health check")

// DescribeExcessFailures describes the failures for which the rollout of event must stop, or returns "".
func (f Fleet) DescribeExcessFailures(event protocol.TagEvent) string {
	failures := f.collectFailures(event)
	if len(failures.reported) == 0 || failures.count <= event.Rollout.MaxFailureCount {
		return ""
	}
	first := failures.reported[0]
	return fmt.Sprintf("the health check failed on %s, first on %s at %s: %s",
		english.Plural(failures.count, "robot", ""), first.Name, first.Site, first.Reason)
}

func (f Fleet) collectFailures(event protocol.TagEvent) candidateFailures {
	failures := candidateFailures{keys: map[string][]protocol.KeyID{}}
	scopeByKey := map[protocol.KeyID]string{} // A robot counts once, also after a wipe or a move.
	scopes := event.Rollout.ListSelectedScopes()
	for _, scope := range scopes {
		for _, key := range event.Rollout.FailedKeys[scope] {
			scopeByKey[f.GetLatestKeyID(key)] = scope
		}
	}
	for _, scope := range scopes {
		site := protocol.GetScopeSite(scope)
		if scope != site && event.Rollout.IsSelected(site) {
			continue // The site includes the robot.
		}
		for _, robot := range f.listRobotsIn(scope) {
			image := robot.Image
			hasFailed := image.Digest == event.Rollout.Candidate && image.HealthFailure != ""
			if hasFailed && image.Sequence >= event.GetSiteSequences(cmp.Or(robot.ID, site)).OverrideRetry {
				failures.reported = append(failures.reported, protocol.BehindRobot{Name: robot.Name, Site: site, Reason: image.HealthFailure})
				scopeByKey[robot.KeyID] = scope
			}
		}
	}

	for _, key := range slices.Sorted(maps.Keys(scopeByKey)) {
		failures.keys[scopeByKey[key]] = append(failures.keys[scopeByKey[key]], key)
	}
	failures.count = len(scopeByKey)
	return failures
}
