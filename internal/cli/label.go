package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func newSiteLabelCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:   "label SITE [KEY=VALUE | KEY-]...",
		Short: "Show, set or remove the labels of a site, which its robots have too",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runLabelChange(command, protocol.LabelChange{Site: arguments[0]}, arguments[1:])
		},
	})
}

func newRobotLabelCommand() *cobra.Command {
	command := addJSONFlag(newRobotCommand("label", "Show, set or remove the labels of a robot, which outrank those of its site",
		func(command *cobra.Command, robot protocol.RobotRequest) error {
			if err := protocol.ValidateName("robot", robot.Robot); err != nil { // An empty name would mean the site.
				return err
			}
			return runLabelChange(command, protocol.LabelChange{Site: robot.Site, Robot: robot.Robot}, command.Flags().Args()[1:])
		}))
	command.Use, command.Args = command.Use+" [KEY=VALUE | KEY-]...", cobra.MinimumNArgs(1)
	return command
}

// runLabelChange adds edits to change, sends it, and prints the resulting labels.
func runLabelChange(command *cobra.Command, change protocol.LabelChange, edits []string) error {
	change.Added = protocol.Labels{}
	for _, edit := range edits {
		key, value, hasValue := strings.Cut(edit, "=")
		earlier, isRepeated := change.Added[key]
		switch {
		case hasValue && isRepeated && earlier != value:
			return fmt.Errorf("label %q has two values, %q and %q", key, earlier, value)
		case hasValue:
			change.Added[key] = value
		case strings.HasSuffix(edit, "-"):
			change.RemovedKeys = append(change.RemovedKeys, strings.TrimSuffix(edit, "-"))
		default:
			return fmt.Errorf("invalid label %q: expected KEY=VALUE, or KEY- to remove one", edit)
		}
	}
	result, err := callRegistry(command, protocol.ChangeLabels, change)
	if err != nil {
		return err
	}

	var rows [][]any
	for _, key := range slices.Sorted(maps.Keys(result.Labels)) {
		rows = append(rows, []any{key + "=" + result.Labels[key]})
	}
	for _, key := range slices.Sorted(maps.Keys(result.SiteLabels)) {
		if _, isOutranked := result.Labels[key]; !isOutranked {
			rows = append(rows, []any{key + "=" + result.SiteLabels[key], "(from the site)"})
		}
	}
	if result.Labels == nil {
		result.Labels = protocol.Labels{}
	}
	return printResult(command, result, rows...)
}
