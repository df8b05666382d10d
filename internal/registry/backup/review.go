package backup

import (
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Review shows what the confirmation of a restore would release, and to whom.
type Review struct {
	// Differences reveal the releases, rollbacks and pins that the snapshot lacks. They are in the order of their sites.
	Differences []VersionDifference `json:"differences"`
	// ReportedCount counts the robots that have reported since the restore.
	ReportedCount int `json:"reported_count"`
	// UnreportedRobots has SITE/NAME of the others. Their versions are unknown, and some may have been revoked.
	UnreportedRobots []string `json:"unreported_robots"`
	// PullTokens are the pull and status tokens that are not revoked.
	PullTokens []protocol.TokenInfo `json:"pull_tokens"`
}

// VersionDifference names the robots of one site that have the same SiteVersions.
type VersionDifference struct {
	SiteVersions
	Robots []string `json:"robots"`
}

// SiteVersions has the digests of protocol.TagProgress. TargetDigest is zero if the tag does not exist.
type SiteVersions struct {
	Tag          protocol.Reference `json:"tag"`
	Site         string             `json:"site"`
	ActiveDigest object.Digest      `json:"active_digest,omitzero"`
	ReadyDigest  object.Digest      `json:"ready_digest,omitzero"`
	TargetDigest object.Digest      `json:"target_digest,omitzero"`
}

// BuildReview compares the robots' reports in status with the tags of the restored registry. No list of the result is nil.
func BuildReview(status protocol.FleetStatus, tokens []protocol.TokenInfo) Review {
	review := Review{Differences: listDifferences(status.Robots), UnreportedRobots: []string{}, PullTokens: []protocol.TokenInfo{}}
	for _, robot := range status.Robots {
		if robot.IsReported {
			review.ReportedCount++
		} else {
			review.UnreportedRobots = append(review.UnreportedRobots, robot.Site+"/"+robot.Name)
		}
	}
	for _, token := range tokens {
		if token.Scope.IsReadOnly() && !token.IsRevoked {
			review.PullTokens = append(review.PullTokens, token)
		}
	}
	return review
}

func listDifferences(robots []protocol.RobotStatus) []VersionDifference {
	differences, indexes := []VersionDifference{}, map[SiteVersions]int{}
	for _, robot := range robots {
		for _, progress := range robot.Tags {
			hasTarget := progress.ActiveDigest == progress.TargetDigest && progress.ReadyDigest == progress.TargetDigest
			if !robot.IsReported || hasTarget {
				continue
			}

			versions := SiteVersions{
				Tag: progress.Tag, Site: robot.Site,
				ActiveDigest: progress.ActiveDigest, ReadyDigest: progress.ReadyDigest, TargetDigest: progress.TargetDigest,
			}
			index, exists := indexes[versions]
			if !exists {
				index = len(differences)
				indexes[versions] = index
				differences = append(differences, VersionDifference{SiteVersions: versions})
			}
			differences[index].Robots = append(differences[index].Robots, robot.Name)
		}
	}
	return differences
}
