package cli

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() {
	registerGroup("activation", "Limit when a site's robots restart, and how many at once",
		newActivationSetCommand, newActivationGetCommand, newActivationListCommand, newActivationClearCommand)
}

// newActivationCommand returns a command that sends the change that fill completes, and prints the site's policy.
func newActivationCommand(name, summary string, fill func(*cobra.Command, *protocol.ActivationChange)) *cobra.Command {
	return addJSONFlag(&cobra.Command{Use: name + " SITE", Short: summary, Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
		change := protocol.ActivationChange{Site: arguments[0]}
		fill(command, &change)
		site, err := callRegistry(command, protocol.ChangeActivationPolicy, change)
		if err != nil {
			return err
		}
		var rows [][]any
		for index, value := range formatSiteActivation(command, &site) {
			rows = append(rows, []any{activationLabels[index] + ":", value})
		}
		return printResult(command, site, rows...)
	}})
}

var activationLabels = []string{"Site", "Windows", "Time zone", "Window now", "Max concurrent", "Restarting"}

// formatSiteActivation returns the values of activationLabels, and warns of an outdated robot. It replaces the nil lists of site.
func formatSiteActivation(command *cobra.Command, site *protocol.SiteActivation) []any {
	if site.OutdatedRobot != "" {
		command.PrintErrf("Warning: robot %q of site %q may run an agent of release 3, which gets only its own binary until it is upgraded\n", site.OutdatedRobot, site.Site)
	}
	site.Windows, site.RestartingRobots = append([]string{}, site.Windows...), append([]string{}, site.RestartingRobots...)

	formatTime := func(unixTime int64) string { return time.Unix(unixTime, 0).UTC().Format("Mon 2006-01-02 15:04 UTC") }
	state, limit := "open", "no limit"
	switch {
	case site.NextWindow != nil && site.IsWindowOpen:
		state = "open until " + formatTime(site.NextWindow.End)
	case site.NextWindow != nil:
		state = "closed until " + formatTime(site.NextWindow.Start)
	}
	if site.MaxConcurrent > 0 {
		limit = strconv.Itoa(site.MaxConcurrent)
	}
	windows := cmp.Or(strings.Join(site.Windows, "; "), "always")
	return []any{site.Site, windows, cmp.Or(site.TimeZone, "UTC"), state, limit, cmp.Or(strings.Join(site.RestartingRobots, ", "), "none")}
}

// windowSeparator is a comma after a time of day. Other commas separate weekdays.
var windowSeparator = regexp.MustCompile(`(\d)\s*,`)

func splitWindows(arguments []string) []string {
	windows := []string{}
	for text := range strings.SplitSeq(windowSeparator.ReplaceAllString(strings.Join(arguments, ";"), "$1;"), ";") {
		if text = strings.Join(strings.Fields(text), " "); text != "" {
			windows = append(windows, text)
		}
	}
	return windows
}

func newActivationSetCommand() *cobra.Command {
	var windows []string
	var timeZone string
	var maxConcurrent int
	command := newActivationCommand("set", "Change the given parts of a site's activation policy", func(command *cobra.Command, change *protocol.ActivationChange) {
		change.Windows = selectIfChanged(command, "window", splitWindows(windows))
		change.TimeZone = selectIfChanged(command, "time-zone", timeZone)
		change.MaxConcurrent = selectIfChanged(command, "max-concurrent", maxConcurrent)
	})
	flags := command.Flags()
	flags.StringArrayVar(&windows, "window", nil, `period in which robots may restart, such as "Mon-Fri 02:00-04:00"; may be repeated; "" removes all`)
	flags.StringVar(&timeZone, "time-zone", "UTC", "IANA time zone of the windows")
	flags.IntVar(&maxConcurrent, "max-concurrent", 0, "robots that may restart at once; 0 removes the limit")
	command.MarkFlagsOneRequired("window", "time-zone", "max-concurrent")
	return command
}

func newActivationGetCommand() *cobra.Command {
	return newActivationCommand("get", "Show a site's activation policy, its next window and the robots that are restarting", func(*cobra.Command, *protocol.ActivationChange) {})
}

func newActivationClearCommand() *cobra.Command {
	return newActivationCommand("clear", "Let a site's robots restart at any time", func(_ *cobra.Command, change *protocol.ActivationChange) {
		change.Windows, change.TimeZone, change.MaxConcurrent = &[]string{}, new(""), new(0)
	})
}

func newActivationListCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{Use: "list", Short: "List the sites that have an activation policy", Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		sites, err := callRegistry(command, protocol.ListActivationPolicies, protocol.Empty{})
		if err != nil {
			return err
		}
		rows := [][]any{nil}
		for _, label := range activationLabels {
			rows[0] = append(rows[0], strings.ToUpper(label))
		}
		for index := range sites {
			rows = append(rows, formatSiteActivation(command, &sites[index]))
		}
		return printResult(command, sites, rows...)
	}})
}
