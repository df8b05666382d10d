package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// convertSoakDuration rounds up.
func convertSoakDuration(soak time.Duration) (seconds int64, err error) {
	if soak < 0 {
		return 0, fmt.Errorf("invalid --soak %s: expected zero or a positive duration", soak)
	}
	return roundToSeconds(soak), nil
}

// formatStageRows returns the rows of "wisp rollout status" that describe its stages.
func formatStageRows(status protocol.RolloutStatus) (rows [][]any) {
	plan := status.Tag.StagePlan
	if plan == nil {
		return nil
	}
	for index, spec := range plan.Stages {
		rows = append(rows, []any{fmt.Sprintf("Stage %d:", index+1), fmt.Sprintf("%s (%s)", spec, status.Tag.DescribeStage(index))})
	}
	switch plan.State {
	case protocol.StagesRolledBack:
		return append(rows, []any{"Rolled back:", plan.Candidate}, []any{"Reason:", plan.RollbackReason})
	case protocol.StagesExhausted:
		return append(rows, []any{"Next:", "'wisp rollout expand --percent 100' completes the rollout"})
	}
	soak := status.Soak
	if soak == nil {
		return rows
	}

	rows = append(rows,
		[]any{"Soak:", fmt.Sprint(time.Duration(soak.ElapsedSeconds)*time.Second, " of ", plan.GetDuration())},
		[]any{"Robots healthy:", fmt.Sprintf("%d of %d; soak time counts with %d", soak.HealthyCount, soak.RobotCount, soak.RequiredCount)},
		[]any{"On failure:", fmt.Sprintf("%s, after more than %d", plan.FailurePolicy, status.Tag.Rollout.MaxFailureCount)})
	if soak.Refusal != "" {
		rows = append(rows, []any{"Not promoted:", soak.Refusal})
	}
	for _, robot := range soak.Blockers {
		isListed := slices.ContainsFunc(status.Behind, func(behind protocol.BehindRobot) bool { return behind.Name == robot.Name && behind.Site == robot.Site })
		if !isListed {
			rows = append(rows, []any{"Not counted:", formatBehindRobot(robot)})
		}
	}
	return rows
}
