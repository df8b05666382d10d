package cli

import (
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// parseDuration is time.ParseDuration that also accepts whole days, such as 90d.
func parseDuration(text string) (time.Duration, error) {
	if digits, isInDays := strings.CutSuffix(text, "d"); isInDays {
		if dayCount, err := strconv.ParseUint(digits, 10, 16); err == nil {
			return time.Duration(dayCount) * 24 * time.Hour, nil
		}
	}
	return time.ParseDuration(text)
}

// durationValue is the pflag.Value of parseDuration.
type durationValue time.Duration

func (v *durationValue) Set(text string) error {
	parsed, err := parseDuration(text)
	*v = durationValue(parsed)
	return err
}

func (v *durationValue) Type() string { return "duration" }

func (v *durationValue) String() string {
	if *v == 0 {
		return "0" // The help then states no default.
	}
	return time.Duration(*v).String()
}

// addDurationFlag is pflag.FlagSet.Duration with parseDuration.
func addDurationFlag(flags *pflag.FlagSet, name string, value time.Duration, usage string) *time.Duration {
	flags.Var((*durationValue)(&value), name, usage)
	return &value
}
