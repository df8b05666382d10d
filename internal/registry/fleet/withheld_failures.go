package fleet

import (
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// describeWithheldFailure returns protocol.TagProgress.WithheldFailure. The robot no longer reports that failure, so it
// comes from the keys that the pause has stored.
func (t *tagAssessor) describeWithheldFailure(robotID string, robot member, rollout protocol.Rollout) string {
	isRobot := func(key protocol.KeyID) bool {
		return key == robot.record.KeyID || t.getLatestKeyID(key) == robot.enrollment.KeyID
	}
	hasFailed := slices.ContainsFunc(rollout.FailedKeys[protocol.GetScopeSite(robotID)], isRobot) || slices.ContainsFunc(rollout.FailedKeys[robotID], isRobot)
	if !hasFailed || !rollout.IsWithheld(robotID) {
		return ""
	}
	return fmt.Sprintf("version %.12s failed its health check here before the rollout was paused", rollout.Candidate.Hex())
}
