package fleet

import (
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// deduplicateRobots returns the stored form of r, in which robots with equal states refer to the first of them. That is
// most robots of a site, and a release rewrites the record of every site.
func (r siteRecord) deduplicateRobots() siteRecord {
	r.Robots = maps.Clone(r.Robots)
	templates := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(r.Robots)) {
		robot := r.Robots[name]
		shared := string(protocol.Marshal(robotRecord{}.copySharedFields(robot)))
		if robot.Template = templates[shared]; robot.Template == "" {
			templates[shared] = name
		} else {
			r.Robots[name] = robot.copySharedFields(robotRecord{})
		}
	}
	return r
}

// Expand implements metadata.Expander. It reverses deduplicateRobots and compressRobots.
func (r *siteRecord) Expand() {
	if r.CompressedRobots != nil {
		r.Robots, r.CompressedRobots = r.CompressedRobots, nil
	}
	for name, robot := range r.Robots {
		if template := robot.Template; template != "" {
			robot.Template = ""
			r.Robots[name] = robot.copySharedFields(r.Robots[template])
		}
	}
}

func (r robotRecord) copySharedFields(source robotRecord) robotRecord {
	r.State, r.PreviousVersions, r.ReplacedImages, r.Agent = source.State, source.PreviousVersions, source.ReplacedImages, source.Agent
	r.FallbackImages = source.FallbackImages
	return r
}
