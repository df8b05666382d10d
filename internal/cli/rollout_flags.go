package cli

import (
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	minActivePercentUsage = "share of the selected robots that must be active, healthy and in contact for soak time to count"
	allowUncheckedUsage   = "count a robot that repeats no health check as healthy while it is active"
)

// addRolloutFlags gives command the flags that action accepts, and returns the function that reads them after parsing.
func addRolloutFlags(command *cobra.Command, action protocol.RolloutAction) (readRequest func() protocol.RolloutRequest) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	sites := flags.StringSlice("site", nil, "comma-separated site names; may be repeated")
	percent := flags.Int("percent", 0, "share of the sites that follow the tag, 1 to 100")
	selector := flags.String("selector", "", selectorUsage)
	robotsPerSite := flags.Int("robots-per-site", 0, "at most this many robots of each site")
	robots := flags.StringSlice("robot", nil, "only these robots of the one --site; comma-separated, and may be repeated")
	pinDuration := addDurationFlag(flags, "expires", 0, "let the registry unpin the robots after this time (default: never)")
	stages := flags.StringArray("stage", nil,
		"`SPEC` of a stage that the registry begins by itself: robots-per-site=N, site=NAME, selector=SELECTOR or percent=N; percent=100 completes the rollout (repeatable)")
	soak := addDurationFlag(flags, "soak", protocol.DefaultSoakDuration, "how long the robots of each stage must be healthy before the next one")
	var minActivePercent int
	if action == protocol.RolloutStart {
		flags.IntVar(&minActivePercent, "min-active-percent", protocol.DefaultMinActivePercent, minActivePercentUsage)
	} else {
		flags.IntVar(&minActivePercent, "min-active-percent", 0, "new "+minActivePercentUsage)
	}
	// This lets a soak end although robots repeat no health check. It is off because such a robot proves only that it is active and in
	// contact. Turn it on for robots without a health check, or with agents of release 3. See journal/stages.md.
	allowsUnchecked := flags.Bool("allow-unchecked", false, allowUncheckedUsage)
	failurePolicy := flags.String("on-failure", string(protocol.PauseOnFailure), "pause or rollback, once more than --max-failures robots have failed")
	maxFailureCount := flags.Int("max-failures", 0, "robots that may fail the health check before the rollout pauses or rolls back by itself")
	isForced := flags.Bool("force", false, "release the version even if it lacks a platform or a signature that the tag's followers need")
	ignoresWindow := flags.Bool("ignore-window", false, "let robots leave the withdrawn version outside their site's activation window; needs an admin token")
	expectedSequence := flags.Uint64("if-sequence", 0, "fail unless TAG_REF has this sequence, as in 'wisp rollout status'")
	flags.VisitAll(func(flag *pflag.Flag) {
		if action.AcceptsFlag(flag.Name) {
			command.Flags().AddFlag(flag)
		}
	})

	return func() protocol.RolloutRequest {
		return protocol.RolloutRequest{
			Action: action, IsForced: *isForced, IgnoresWindow: *ignoresWindow,
			Sites:            selectIfChanged(command, "site", *sites),
			Percent:          selectIfChanged(command, "percent", *percent),
			Selector:         selectIfChanged(command, "selector", *selector),
			RobotsPerSite:    selectIfChanged(command, "robots-per-site", *robotsPerSite),
			Robots:           selectIfChanged(command, "robot", *robots),
			PinSeconds:       selectIfChanged(command, "expires", roundToSeconds(*pinDuration)),
			Stages:           selectIfChanged(command, "stage", *stages),
			SoakSeconds:      selectIfChanged(command, "soak", roundToSeconds(*soak)),
			MinActivePercent: selectIfChanged(command, "min-active-percent", minActivePercent),
			AllowsUnchecked:  selectIfChanged(command, "allow-unchecked", *allowsUnchecked),
			FailurePolicy:    selectIfChanged(command, "on-failure", protocol.FailurePolicy(*failurePolicy)),
			MaxFailureCount:  selectIfChanged(command, "max-failures", *maxFailureCount),
			IfSequence:       selectIfChanged(command, "if-sequence", *expectedSequence),
		}
	}
}

// roundToSeconds rounds away from zero.
func roundToSeconds(duration time.Duration) int64 {
	return int64(duration/time.Second) + int64(min(max(duration%time.Second, -1), 1))
}
