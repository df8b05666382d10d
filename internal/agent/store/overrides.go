package store

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// A rollout or pin gives a version only to some sites and robots, and withdraws it only from those. A robot that changes its site
// or key therefore learns no more about such a version. It may keep running it, but never returns to it unless a record names it.

// hasOverride reports whether r.Version may be other than the tag's own.
func (r TagRecord) hasOverride() bool {
	_, signed := decodeTagRecord(r.Signed)
	return (signed.Site != "" && !signed.IsTagVersion) || (signed.Version != r.Version && !signed.Version.IsZero())
}

// hasRobotOverride reports whether the record has a part for r.RobotKey, which release 3 ignores.
func (r TagRecord) hasRobotOverride() bool {
	_, signed := decodeTagRecord(r.Signed)
	hasKey := func(override protocol.RobotOverride) bool { return slices.Contains(override.Keys, r.RobotKey) }
	return signed.Robots != nil && slices.ContainsFunc(*signed.Robots, hasKey)
}

// setOverrideVersions sets that field and FormerVersions of next, which replaces stored. held is from listHeldVersions.
func setOverrideVersions(next *TagRecord, stored TagRecord, held []object.Digest) {
	if stored.OverrideVersions == nil && stored.hasOverride() {
		stored.OverrideVersions = []object.Digest{stored.Version}
	}
	hasMoved := stored.Site != "" && next.Site != "" && stored.Site != next.Site
	hasNewKey := stored.RobotKey != 0 && next.RobotKey != 0 && stored.RobotKey != next.RobotKey

	if next.OverrideVersions, next.FormerVersions = nil, nil; next.hasOverride() {
		next.OverrideVersions = []object.Digest{}
	}
	for _, version := range held {
		if version == next.Version {
			continue
		}
		isOverride := slices.Contains(stored.OverrideVersions, version)
		switch {
		case slices.Contains(stored.FormerVersions, version), isOverride && (hasMoved || hasNewKey), hasMoved && stored.hasWithdrawal(version):
			next.FormerVersions = append(next.FormerVersions, version)
		case isOverride:
			next.OverrideVersions = append(next.OverrideVersions, version)
		}
	}

	wasOwnVersion := slices.Contains(held, next.Version) && !slices.Contains(slices.Concat(stored.OverrideVersions, stored.FormerVersions), next.Version)
	if next.hasOverride() && !wasOwnVersion {
		next.OverrideVersions = append(next.OverrideVersions, next.Version)
	}
}

// isFormerVersion reports whether image is among TagRecord.FormerVersions.
func (s *state) isFormerVersion(image Image) bool {
	return slices.Contains(s.Tags[image.Reference].FormerVersions, image.Version)
}
