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
