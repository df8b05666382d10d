// Package window parses and evaluates the weekly periods of download windows and activation windows.
//
// A window has the instants at which the wall clock of its time zone shows one of its times. A change to or from daylight
// saving time therefore shortens or lengthens a window that spans it, and a window within the skipped hour does not open.
package window

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	maxWindowCount = 24
	maxTextLength  = 64
	secondsPerDay  = 24 * 60 * 60
	daysPerWeek    = 7
)

// period begins start seconds after midnight on each of days, and lasts for up to a day.
type period struct {
	days            [daysPerWeek]bool
	start, duration int64
}

// Set is the union of windows in one time zone. A Set without windows has every instant.
type Set struct {
	periods  []period
	location *time.Location
}

// ParseSet takes windows such as "22:00-06:00" or "Mon-Thu,Sat 02:00-04:00", whose days are those of the start.
// timeZone is an IANA name, or empty for UTC.
func ParseSet(windows []string, timeZone string) (set Set, err error) {
	if len(windows) > maxWindowCount {
		return set, fmt.Errorf("%d windows exceed the limit of %d", len(windows), maxWindowCount)
	}
	if set.location, err = loadLocation(timeZone); err != nil {
		return set, err
	}
	for _, text := range windows {
		parsed, isValid := parsePeriod(text)
		if !isValid {
			return set, fmt.Errorf("invalid window %.64q: expected two different times of day, optionally after weekdays, such as 22:00-06:00 or 'Mon-Fri 02:00-04:00'", text)
		}
		set.periods = append(set.periods, parsed)
	}
	return set, nil
}

// NeedsRelease4 reports whether release 3 cannot parse a valid window, because it has weekdays or lasts for the whole day.
func NeedsRelease4(text string) bool {
	parsed, _ := parsePeriod(text)
	return strings.ContainsFunc(text, unicode.IsLetter) || parsed.duration == secondsPerDay
}

func parsePeriod(text string) (parsed period, isValid bool) {
	timeIndex := strings.IndexAny(text, "0123456789")
	if timeIndex < 0 || len(text) > maxTextLength {
		return parsed, false
	}
	startText, endText, _ := strings.Cut(text[timeIndex:], "-")
	start, isStartValid := parseTimeOfDay(startText)
	end, isEndValid := parseTimeOfDay(endText)
	days, areDaysValid := parseDays(text[:timeIndex])

	parsed = period{days: days, start: start, duration: end - start}
	if parsed.duration < 0 {
		parsed.duration += secondsPerDay
	}
	return parsed, isStartValid && isEndValid && areDaysValid && parsed.duration > 0
}

func parseTimeOfDay(text string) (seconds int64, isValid bool) {
	if text = strings.TrimSpace(text); text == "24:00" {
		return secondsPerDay, true
	}
	parsed, err := time.Parse("15:04", text)
	return int64(parsed.Hour()*3600 + parsed.Minute()*60), err == nil
}

// parseDays takes blank text for every day. A range may span the end of the week.
func parseDays(text string) (days [daysPerWeek]bool, isValid bool) {
	for item := range strings.SplitSeq(cmp.Or(strings.TrimSpace(text), "Sun-Sat"), ",") {
		firstName, lastName, isRange := strings.Cut(item, "-")
		if !isRange {
			lastName = firstName
		}
		first, last := findWeekday(firstName), findWeekday(lastName)
		if first < 0 || last < 0 {
			return days, false
		}
		for offset := range (last-first+daysPerWeek)%daysPerWeek + 1 {
			days[(first+offset)%daysPerWeek] = true
		}
	}
	return days, true
}

// findWeekday returns the time.Weekday with the given English name or abbreviation, or -1.
func findWeekday(name string) int {
	name = strings.TrimSpace(name)
	for day := range daysPerWeek {
		if fullName := time.Weekday(day).String(); strings.EqualFold(name, fullName) || strings.EqualFold(name, fullName[:3]) {
			return day
		}
	}
	return -1
}

// HasTime reports whether instant is inside a window.
func (s Set) HasTime(instant time.Time) bool {
	return len(s.ListIntervals(instant, time.Second)) > 0
}

// ListIntervals returns the parts of the duration after start that are inside a window. They are sorted and not adjacent.
func (s Set) ListIntervals(start time.Time, duration time.Duration) (merged []protocol.Interval) {
	whole := protocol.Interval{Start: start.Unix(), End: start.Add(duration).Unix()}
	if len(s.periods) == 0 {
		return []protocol.Interval{whole}
	}

	var intervals []protocol.Interval
	for part := whole; part.Start < whole.End; part = (protocol.Interval{Start: part.End, End: whole.End}) {
		localTime := time.Unix(part.Start, 0).In(s.location)
		if _, zoneEnd := localTime.ZoneBounds(); zoneEnd.After(localTime) {
			part.End = min(part.End, zoneEnd.Unix())
		}
		_, offset := localTime.Zone()
		intervals = append(intervals, s.listIntervalsAtOffset(part, int64(offset))...)
	}

	slices.SortFunc(intervals, func(left, right protocol.Interval) int { return cmp.Compare(left.Start, right.Start) })
	for _, interval := range intervals {
		if last := len(merged) - 1; last >= 0 && interval.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, interval.End)
		} else {
			merged = append(merged, interval)
		}
	}
	return merged
}

// listIntervalsAtOffset returns the windows within bounds, during which the wall clock is offset seconds ahead of UTC.
func (s Set) listIntervalsAtOffset(bounds protocol.Interval, offset int64) (intervals []protocol.Interval) {
	firstDay := (bounds.Start+offset)/secondsPerDay - 2 // A window of the previous day may still be open, and the division rounds to zero.
	for midnight := firstDay * secondsPerDay; midnight-offset < bounds.End; midnight += secondsPerDay {
		weekday := time.Unix(midnight, 0).UTC().Weekday()
		for _, current := range s.periods {
			start := midnight + current.start - offset
			clipped := protocol.Interval{Start: max(start, bounds.Start), End: min(start+current.duration, bounds.End)}
			if current.days[weekday] && clipped.Start < clipped.End {
				intervals = append(intervals, clipped)
			}
		}
	}
	return intervals
}
