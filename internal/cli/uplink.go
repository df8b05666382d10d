package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() {
	registerGroup("uplink", "Limit a site's downloads, and list its usage", newUplinkUsageCommand, newUplinkShowCommand, newUplinkSetCommand,
		defineUplinkPauseCommand("pause", "Stop a site's downloads; they continue later at the same byte", true),
		defineUplinkPauseCommand("resume", "Continue a site's downloads", false))
}

// newUplinkCommand returns a command that sends the change that fill completes, and prints the site's settings.
func newUplinkCommand(name, summary string, fill func(*cobra.Command, *protocol.UplinkChange) error) *cobra.Command {
	return addJSONFlag(&cobra.Command{Use: name + " SITE", Short: summary, Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
		change := protocol.UplinkChange{Site: arguments[0]}
		if err := fill(command, &change); err != nil {
			return err
		}
		settings, err := callRegistry(command, protocol.ChangeUplinkSettings, change)
		if err != nil {
			return err
		}
		isIgnored := func(requested *int64, stored int64) bool { return requested != nil && *requested != stored }
		if isIgnored(change.MaxMeteredBytes, settings.MaxMeteredBytes) || isIgnored(change.HeartbeatSeconds, settings.HeartbeatSeconds) {
			return errors.New("a node of release 3 has ignored --max-metered-update and --heartbeat-interval, and applied any other flag: repeat the command after the upgrade")
		}
		return printResult(command, settings,
			[]any{"Paused:", settings.IsPaused},
			[]any{"Rate limit:", formatLimit(settings.BitsPerSecond, "bit/s")},
			[]any{"Monthly budget:", formatLimit(settings.MonthlyBytes, "B")},
			[]any{"Largest metered update:", formatLimit(settings.MaxMeteredBytes, "B")},
			[]any{"Download windows:", cmp.Or(strings.Join(settings.Windows, ", "), "always")},
			[]any{"Time zone:", cmp.Or(settings.TimeZone, "UTC")},
			[]any{"Heartbeat interval:", formatHeartbeatInterval(settings.HeartbeatSeconds)})
	}})
}

func formatLimit(limit int64, unit string) string {
	if limit == 0 {
		return "none"
	}
	return humanize.SI(float64(limit), unit)
}

func formatHeartbeatInterval(seconds int64) string {
	if seconds == 0 {
		return "default"
	}
	return (time.Duration(seconds) * time.Second).String()
}

func newUplinkShowCommand() *cobra.Command {
	return newUplinkCommand("show", "Show a site's limits", func(*cobra.Command, *protocol.UplinkChange) error { return nil })
}

func defineUplinkPauseCommand(name, summary string, isPaused bool) func() *cobra.Command {
	return func() *cobra.Command {
		return newUplinkCommand(name, summary, func(_ *cobra.Command, change *protocol.UplinkChange) error {
			change.IsPaused = &isPaused
			return nil
		})
	}
}

func newUplinkSetCommand() *cobra.Command {
	var megabitRate float64
	var windows []string
	var timeZone, budget, maxMeteredUpdate string
	var heartbeatInterval time.Duration
	command := newUplinkCommand("set", "Change the given limits of a site", func(command *cobra.Command, change *protocol.UplinkChange) error {
		monthlyBytes, budgetErr := parseByteLimit("monthly-budget", budget)
		maxMeteredBytes, meteredErr := parseByteLimit("max-metered-update", maxMeteredUpdate)
		if err := cmp.Or(budgetErr, meteredErr); err != nil {
			return err
		}
		if megabitRate != 0 && !(megabitRate >= 0.064 && megabitRate <= 1e6) {
			return fmt.Errorf("invalid --mbps %v: expected 0.064 to 1000000, or 0 for no limit", megabitRate)
		}
		if heartbeatInterval%time.Second != 0 {
			return fmt.Errorf("invalid --heartbeat-interval %s: expected whole seconds", heartbeatInterval)
		}
		change.HeartbeatSeconds = selectIfChanged(command, "heartbeat-interval", int64(heartbeatInterval/time.Second))
		change.BitsPerSecond = selectIfChanged(command, "mbps", int64(megabitRate*1e6))
		change.Windows = selectIfChanged(command, "window", splitWindows(windows))
		change.TimeZone = selectIfChanged(command, "time-zone", timeZone)
		change.MonthlyBytes = selectIfChanged(command, "monthly-budget", monthlyBytes)
		change.MaxMeteredBytes = selectIfChanged(command, "max-metered-update", maxMeteredBytes)
		return nil
	})
	flags := command.Flags()
	flags.Float64Var(&megabitRate, "mbps", 0, "download rate in Mbit/s; 0 removes the limit")
	flags.StringArrayVar(&windows, "window", nil, `download period, such as 22:00-06:00 or "Sat,Sun 00:00-24:00"; may be repeated; "" removes all`)
	flags.StringVar(&timeZone, "time-zone", "UTC", "IANA time zone of the windows")
	flags.StringVar(&budget, "monthly-budget", "0", "uplink bytes per UTC month, such as 20GB; 0 removes the limit")
	// This keeps large updates off the metered link. It is off because they wait indefinitely at a site without an unmetered interface.
	// Set it where a robot regularly has one. See journal/unmetered-uplinks.md.
	flags.StringVar(&maxMeteredUpdate, "max-metered-update", "0", "larger updates wait for a robot with an --unmetered-interface, such as 50MB; 0 removes the limit")
	flags.DurationVar(&heartbeatInterval, "heartbeat-interval", 0, "5s to 1h: a longer one saves idle bytes, and delays a release after a dropped connection by that long; 0 restores the default")
	command.MarkFlagsOneRequired("mbps", "window", "time-zone", "monthly-budget", "max-metered-update", "heartbeat-interval")
	return command
}

func parseByteLimit(flagName, text string) (int64, error) {
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || strings.Contains(text, ",") {
		return 0, fmt.Errorf("invalid --%s %q: expected a size such as 1.5GB, or 0 for no limit", flagName, text)
	}
	return int64(byteCount), nil
}

func selectIfChanged[Value any](command *cobra.Command, flagName string, value Value) *Value {
	if !command.Flags().Changed(flagName) {
		return nil
	}
	return &value
}
