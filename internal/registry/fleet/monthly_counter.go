package fleet

import (
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// monthlyCounter counts bytes in the two months in which it was last used. The earlier count thus outlasts the end of its month,
// until archiveUsage has stored it. Its keys are those of siteActivity, which embeds it.
type monthlyCounter struct {
	MonthBytes         int64  `cbor:"2,keyasint"`
	Month              string `cbor:"3,keyasint"`
	PreviousMonthBytes int64  `cbor:"20,keyasint,omitempty"`
	PreviousMonth      string `cbor:"21,keyasint,omitempty"`
}

func formatMonth(now time.Time) string { return now.UTC().Format(protocol.MonthLayout) }

// addToMonth makes month the current one. A clock that returns to the previous month continues that count.
func (c *monthlyCounter) addToMonth(month string, byteCount int64) {
	if month != c.Month {
		*c = monthlyCounter{Month: month, MonthBytes: c.getMonthBytes(month), PreviousMonth: c.Month, PreviousMonthBytes: c.MonthBytes}
	}
	c.MonthBytes += byteCount
}

func (c monthlyCounter) getMonthBytes(month string) int64 {
	switch month {
	case c.Month:
		return c.MonthBytes
	case c.PreviousMonth:
		return c.PreviousMonthBytes
	default:
		return 0
	}
}

// listMonths yields each month with a nonzero count.
func (c monthlyCounter) listMonths(yield func(month string, byteCount int64) bool) {
	if c.MonthBytes > 0 && !yield(c.Month, c.MonthBytes) {
		return
	}
	if c.PreviousMonthBytes > 0 {
		yield(c.PreviousMonth, c.PreviousMonthBytes)
	}
}
