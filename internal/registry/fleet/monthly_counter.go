package fleet

import (
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// monthRetention exceeds every month, so a month that has not been the current one for that much uptime is over, or was the
// result of a wrong clock.
const monthRetention = 32 * 24 * time.Hour

// monthlyCounter counts bytes by month. No change of the wall clock deletes a count: only pruneMonths does.
// Its keys are those of siteActivity, which embeds it.
type monthlyCounter struct {
	MonthBytes int64  `cbor:"2,keyasint"`
	Month      string `cbor:"3,keyasint"`
	// OtherMonths has only nonzero counts. The slice is replaced, never modified.
	OtherMonths []monthCount `cbor:"22,keyasint,omitempty"`
}

type monthCount struct {
	_         struct{} `cbor:",toarray"`
	Month     string
	ByteCount int64
	// EndUptime is the cluster's uptime at the first pruneMonths after the month was the current one, or zero before that.
	EndUptime time.Duration
}

func formatMonth(now time.Time) string { return now.UTC().Format(protocol.MonthLayout) }

// addToMonth makes month the current one. A clock that returns to an earlier month continues that count.
func (c *monthlyCounter) addToMonth(month string, byteCount int64) {
	if month != c.Month {
		next := monthlyCounter{Month: month, MonthBytes: c.getMonthBytes(month)}
		for _, other := range append(slices.Clip(c.OtherMonths), monthCount{Month: c.Month, ByteCount: c.MonthBytes}) {
			if other.Month != month && other.ByteCount > 0 {
				next.OtherMonths = append(next.OtherMonths, other)
			}
		}
		*c = next
	}
	c.MonthBytes += byteCount
}

// pruneMonths deletes the months that ended over monthRetention before uptime, which is zero if it is unknown.
func (c *monthlyCounter) pruneMonths(uptime time.Duration) {
	var kept []monthCount
	for _, other := range c.OtherMonths {
		if other.EndUptime == 0 {
			other.EndUptime = uptime
		}
		if uptime-other.EndUptime <= monthRetention {
			kept = append(kept, other)
		}
	}
	c.OtherMonths = kept
}

func (c monthlyCounter) getMonthBytes(month string) int64 {
	if month == c.Month {
		return c.MonthBytes
	}
	for _, other := range c.OtherMonths {
		if other.Month == month {
			return other.ByteCount
		}
	}
	return 0
}

// listMonths yields each month with a nonzero count.
func (c monthlyCounter) listMonths(yield func(month string, byteCount int64) bool) {
	if c.MonthBytes > 0 && !yield(c.Month, c.MonthBytes) {
		return
	}
	for _, other := range c.OtherMonths {
		if !yield(other.Month, other.ByteCount) {
			return
		}
	}
}
