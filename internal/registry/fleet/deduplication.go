package fleet

import (
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// deduplicateRobots returns the stored form of r, in which robots with equal states refer to the first of them. That is
// most robots of a site, and a release rewrites the record of every site.
func (r siteRecord) deduplicateRobots() siteRecord {
	if r.Robots = maps.Clone(r.Robots); len(r.Robots) < 2 {
		return r
	}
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

// versionDigest is a protocol.Reference without a tag.
type versionDigest struct {
	_          struct{} `cbor:",toarray"`
	Repository string
	Digest     object.Digest
}

// shortenPreviousVersions modifies r, a result of deduplicateRobots. It needs metadata format 5.
func (r siteRecord) shortenPreviousVersions() {
	for name, robot := range r.Robots {
		for _, version := range robot.PreviousVersions {
			robot.PreviousDigests = append(robot.PreviousDigests, versionDigest{Repository: version.Repository, Digest: version.Digest})
		}
		robot.PreviousVersions = nil
		r.Robots[name] = robot
	}
}

// Expand implements metadata.Expander. It reverses deduplicateRobots, shortenPreviousVersions and compressRobots.
func (r *siteRecord) Expand() {
	if r.CompressedRobots != nil {
		r.Robots, r.CompressedRobots = r.CompressedRobots, nil
	}
	for name, robot := range r.Robots {
		if robot.PreviousDigests == nil {
			continue
		}
		for _, version := range robot.PreviousDigests {
			robot.PreviousVersions = append(robot.PreviousVersions, protocol.Reference{Repository: version.Repository, Digest: version.Digest})
		}
		robot.PreviousDigests = nil
		r.Robots[name] = robot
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
