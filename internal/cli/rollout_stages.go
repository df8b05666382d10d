package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	defaultSoakDuration   = 10 * time.Minute
	minActivePercentUsage = "share of the selected robots that must be active, healthy and in contact for soak time to count"
	allowUncheckedUsage   = "count a robot that repeats no health check as healthy while it is active"
)

// addStageFlags adds the flags of a rollout that advances by itself, and returns the function that applies them to change.
func addStageFlags(command *cobra.Command, change *protocol.RolloutChange) (apply func() error) {
	flags := command.Flags()
	if change.Action == protocol.RolloutExpand || change.Action == protocol.RolloutResume {
		flags.IntVar(&change.MinActivePercent, "min-active-percent", 0, "new "+minActivePercentUsage)
	}
	if change.Action != protocol.RolloutStart {
		return func() error { return nil }
	}

	var plan protocol.StagePlan
	flags.StringArrayVar(&plan.Stages, "stage", nil,
		"`SPEC` of a stage that the registry begins by itself: robots-per-site=N, site=NAME, selector=SELECTOR or percent=N; percent=100 completes the rollout (repeatable)")
	soak := flags.Duration("soak", defaultSoakDuration, "how long the robots of each stage must be healthy before the next one")
	flags.IntVar(&plan.MinActivePercent, "min-active-percent", 100, minActivePercentUsage)
	flags.BoolVar(&plan.AllowsUnchecked, "allow-unchecked", false, allowUncheckedUsage)
	flags.StringVar((*string)(&plan.FailurePolicy), "on-failure", string(protocol.PauseOnFailure), "pause or rollback, once more than --max-failures robots have failed")
	return func() (err error) {
		if !slices.ContainsFunc([]string{"stage", "soak", "min-active-percent", "allow-unchecked", "on-failure"}, flags.Changed) {
			return nil
		}
		if first := moveSelectionToStage(change); first != "" {
			plan.Stages = slices.Insert(plan.Stages, 0, first)
		}
		if len(plan.Stages) == 0 {
			return errors.New("the rollout has no stage: add --stage SPEC")
		}
		plan.SoakSeconds, err = convertSoakDuration(*soak)
		change.StagePlan = &plan
		return err
	}
}

// convertSoakDuration rounds up.
func convertSoakDuration(soak time.Duration) (seconds int64, err error) {
	if soak < 0 {
		return 0, fmt.Errorf("invalid --soak %s: expected zero or a positive duration", soak)
	}
	if seconds = int64(soak / time.Second); soak%time.Second != 0 {
		seconds++
	}
	return seconds, nil
}

// moveSelectionToStage clears the selection of change, and returns it as the argument of --stage.
func moveSelectionToStage(change *protocol.RolloutChange) string {
	selection := protocol.Selection{Sites: change.Sites, Percent: change.Percent}
	if change.Selection != nil {
		selection = *change.Selection
	}
	change.Sites, change.Percent, change.Selection = nil, 0, nil

	var settings []string
	for _, site := range selection.Sites {
		settings = append(settings, "site="+site)
	}
	if selection.Percent != 0 {
		settings = append(settings, fmt.Sprint("percent=", selection.Percent))
	}
	if selection.RobotsPerSite != 0 {
		settings = append(settings, fmt.Sprint("robots-per-site=", selection.RobotsPerSite))
	}
	if selection.Selector != "" {
		settings = append(settings, "selector="+selection.Selector)
	}
	return strings.Join(settings, ",")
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
