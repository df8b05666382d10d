package rollout

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// candidateFailures are the robots on which the candidate of a rollout has failed since their site was selected for it.
type candidateFailures struct {
	// keys is the union of protocol.Rollout.FailedKeys and reported, and count its size.
	keys  map[string][]protocol.KeyID
	count int
	// reported has those whose latest report shows the failure.
	reported []protocol.BehindRobot
}

// FindPauseReason describes the failures for which the rollout of event must pause, or returns "".
func (f Fleet) FindPauseReason(event protocol.TagEvent) string {
	failures := f.collectFailures(event)
	if len(failures.reported) == 0 || failures.count <= event.Rollout.MaxFailureCount {
		return ""
	}
	first := failures.reported[0]
	return fmt.Sprintf("paused because the health check failed on %s, first on %s at %s: %s",
		english.Plural(failures.count, "robot", ""), first.Name, first.Site, first.Reason)
}

func (f Fleet) collectFailures(event protocol.TagEvent) candidateFailures {
	failures := candidateFailures{keys: map[string][]protocol.KeyID{}}
	siteByKey := map[protocol.KeyID]string{} // A robot counts once, also after a wipe or a move.
	for _, site := range event.Rollout.Sites {
		for _, key := range event.Rollout.FailedKeys[site] {
			siteByKey[f.GetLatestKeyID(key)] = site
		}
	}
	for _, site := range event.Rollout.Sites {
		minSequence := event.GetSiteSequences(site).OverrideRetry
		for _, robot := range f.ListRobots(site) {
			if image := robot.Image; image.Digest == event.Rollout.Candidate && image.HealthFailure != "" && image.Sequence >= minSequence {
				failures.reported = append(failures.reported, protocol.BehindRobot{Name: robot.Name, Site: site, Reason: image.HealthFailure})
				siteByKey[robot.KeyID] = site
			}
		}
	}

	for _, key := range slices.Sorted(maps.Keys(siteByKey)) {
		failures.keys[siteByKey[key]] = append(failures.keys[siteByKey[key]], key)
	}
	failures.count = len(siteByKey)
	return failures
}
