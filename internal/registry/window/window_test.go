package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestWindowsFollowTheWallClockAcrossDaylightSavingChanges(t *testing.T) {
	t.Parallel()
	// Berlin skips 02:00 to 03:00 on Sunday, 28 March 2027, and repeats that hour on Sunday, 31 October.
	for _, test := range []struct {
		window, start string
		expected      []string
	}{
		{"02:00-04:00", "2027-03-27", []string{"Sat 01:00-03:00", "Sun 01:00-02:00", "Mon 00:00-02:00"}},
		{"02:00-03:00", "2027-03-27", []string{"Sat 01:00-02:00", "Mon 00:00-01:00"}},
		{"Sat 22:00-06:00", "2027-03-27", []string{"Sat 21:00-04:00"}},
		{"02:00-04:00", "2027-10-30", []string{"Sat 00:00-02:00", "Sun 00:00-03:00", "Mon 01:00-03:00"}},
		{"sunday 02:15-02:45", "2027-10-30", []string{"Sun 00:15-00:45", "Sun 01:15-01:45"}},
		{"Mon-Fri 02:00-04:00", "2027-10-30", []string{"Mon 01:00-03:00"}},
		{"Fri-Sat, Mon 12:00-13:00", "2027-10-30", []string{"Sat 10:00-11:00", "Mon 11:00-12:00"}},
		{"Sun 00:00-24:00", "2027-10-30", []string{"Sat 22:00-23:00"}},
	} {
		set, err := ParseSet([]string{test.window}, "Europe/Berlin")
		require.NoError(t, err)
		start, err := time.Parse(time.DateOnly, test.start)
		require.NoError(t, err)
		var actual []string
		for _, interval := range set.ListIntervals(start, 3*24*time.Hour) {
			actual = append(actual, time.Unix(interval.Start, 0).UTC().Format("Mon 15:04-")+time.Unix(interval.End, 0).UTC().Format("15:04"))
		}
		require.Equal(t, test.expected, actual, "UTC times of %s from %s", test.window, test.start)
	}
}

func TestIntervalsAgreeWithTheWallClock(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for _, timeZone := range []string{"Europe/Berlin", "America/Santiago", "Australia/Lord_Howe", "Asia/Kathmandu", "Africa/Casablanca"} {
		set, err := ParseSet([]string{"Sat,Tue 23:30-02:30", "Sun 02:15-03:00"}, timeZone)
		require.NoError(t, err)
		start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
		intervals := set.ListIntervals(start, 366*24*time.Hour)
		for instant := start; instant.Year() == 2027; instant = instant.Add(time.Duration(random.IntN(1200)) * time.Second) {
			local := instant.In(set.location)
			day, clock := local.Format("Mon"), local.Format("15:04")
			isEvening := (day == "Sat" || day == "Tue") && clock >= "23:30"
			isMorning := (day == "Sun" && clock < "03:00") || (day == "Wed" && clock < "02:30")
			isListed := slices.ContainsFunc(intervals, func(interval protocol.Interval) bool {
				return interval.Start <= instant.Unix() && instant.Unix() < interval.End
			})
			if expected := isEvening || isMorning; expected != isListed || expected != set.HasTime(instant) {
				require.Failf(t, "wrong window", "at %s: expected %t", local, expected)
			}
		}
	}
}

func TestInvalidWindowsAreRefused(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"", "Mon", "02:00", "02:00-02:00", "25:00-26:00", "Mon- 02:00-04:00", "Mo 02:00-04:00", "Mon,,Tue 02:00-04:00", "02:00-04:00 Mon"} {
		_, err := ParseSet([]string{text}, "")
		require.ErrorContains(t, err, "invalid window", text)
	}
	for _, timeZone := range []string{"Local", "Berlin", "../etc/passwd"} {
		_, err := ParseSet(nil, timeZone)
		require.ErrorContains(t, err, "invalid time zone", timeZone)
	}
}

func FuzzParseWindow(f *testing.F) {
	f.Add("22:00-06:00")
	f.Add(" 6:30 - 24:00")
	f.Add("Sat-Mon,Wed 00:00-24:00")
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, isValid := parsePeriod(text); isValid {
			require.True(t, 0 <= parsed.start && parsed.start <= secondsPerDay, "start %d", parsed.start)
			require.True(t, 0 < parsed.duration && parsed.duration <= secondsPerDay, "duration %d", parsed.duration)
			require.Contains(t, parsed.days, true)
		}
	})
}
