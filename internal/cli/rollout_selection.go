package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const selectorUsage = "only robots whose labels match this selector of Kubernetes, such as region=eu,hardware!=orin"

// requireSelector refuses an empty --selector, such as that of an unset shell variable.
func requireSelector(command *cobra.Command, selector string) error {
	if command.Flags().Changed("selector") && selector == "" {
		return errors.New("invalid --selector: expected a requirement such as region=eu")
	}
	return nil
}

// addSelectionFlags adds the flags with which action addresses single robots. The result moves the Sites and Percent of a
// change into the fields for those, if any flag is set.
func addSelectionFlags(command *cobra.Command, action protocol.RolloutAction) func(*protocol.RolloutChange) error {
	if action.ChangesPins() {
		return addRobotPinFlags(command, action)
	}
	var selection protocol.Selection
	if action == protocol.RolloutStart || action == protocol.RolloutExpand {
		command.Flags().StringVar(&selection.Selector, "selector", "", selectorUsage)
		command.Flags().IntVar(&selection.RobotsPerSite, "robots-per-site", 0, "at most this many robots of each site")
	}
	return func(change *protocol.RolloutChange) error {
		if command.Flags().Changed("robots-per-site") && selection.RobotsPerSite < 1 {
			return fmt.Errorf("invalid --robots-per-site %d: expected 1 or more", selection.RobotsPerSite)
		}
		if selection.Selector == "" && selection.RobotsPerSite == 0 {
			return requireSelector(command, selection.Selector)
		}
		// In a selection, a zero limit is none.
		if command.Flags().Changed("percent") && change.Percent == 0 {
			return errors.New("invalid --percent 0: expected 1 to 100")
		}
		if command.Flags().Changed("site") && len(change.Sites) == 0 {
			return errors.New("invalid --site: expected the name of a site")
		}
		selection.Sites, selection.Percent = change.Sites, change.Percent
		change.Sites, change.Percent, change.Selection = nil, 0, &selection
		return requireSelector(command, selection.Selector)
	}
}

func addRobotPinFlags(command *cobra.Command, action protocol.RolloutAction) func(*protocol.RolloutChange) error {
	var duration time.Duration
	names := command.Flags().StringSlice("robot", nil, "only these robots of the one --site; comma-separated, and may be repeated")
	if action == protocol.RolloutPin {
		command.Flags().DurationVar(&duration, "expires", 0, "let the registry unpin the robots after this time (default: never)")
	}
	return func(change *protocol.RolloutChange) error {
		hasRobots := command.Flags().Changed("robot")
		switch {
		case command.Flags().Changed("expires") && (duration <= 0 || !hasRobots):
			return fmt.Errorf("invalid --expires %s: expected a positive duration, and --robot", duration)
		case !hasRobots:
			return nil
		case len(*names) == 0, len(change.Sites) != 1:
			return errors.New("invalid --robot: expected the name of a robot, and exactly one --site")
		}
		for _, name := range *names {
			change.Robots = append(change.Robots, protocol.RobotRequest{Site: change.Sites[0], Robot: name})
		}
		change.Sites, change.PinDuration = nil, duration
		return nil
	}
}

func indexNamedRobots(status protocol.RolloutStatus) map[string]protocol.NamedRobot {
	robots := map[string]protocol.NamedRobot{}
	for _, robot := range status.NamedRobots {
		robots[robot.ID] = robot
	}
	return robots
}

// formatNamedRobot gives the ID of a robot that has left its site, because an unpin then needs that.
func formatNamedRobot(robot protocol.NamedRobot) string {
	if robot.Name == "" {
		return robot.ID + " (no longer enrolled there)"
	}
	return robot.Site + "/" + robot.Name
}

func formatSelectedRobots(status protocol.RolloutStatus) string {
	var names []string
	named, selected := indexNamedRobots(status), status.Tag.Rollout.Robots
	for _, robotID := range selected {
		if robot, found := named[robotID]; found {
			names = append(names, formatNamedRobot(robot))
		}
	}
	slices.Sort(names)
	if omittedCount := len(selected) - len(names); omittedCount > 0 {
		names = append(names, fmt.Sprintf("and %d more", omittedCount))
	}
	return strings.Join(names, ", ")
}

func formatPins(status protocol.RolloutStatus) (rows [][]any) {
	named, pins := indexNamedRobots(status), status.Tag.Rollout.Pins
	for _, scope := range slices.Sorted(maps.Keys(pins)) {
		name, suffix := scope, ""
		if robot, found := named[scope]; found {
			if name = formatNamedRobot(robot); robot.PinSeconds != nil {
				suffix = fmt.Sprint(", expires in ", time.Duration(*robot.PinSeconds)*time.Second)
			}
		}
		rows = append(rows, []any{"Pinned:", fmt.Sprint(name, " at ", pins[scope], suffix)})
	}
	return rows
}
