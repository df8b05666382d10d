package protocol

import "math"

// ListUplinkUsage returns the usage by month and site, in that order.
var ListUplinkUsage = NewRoute[UsageQuery, []SiteUsage]("uplink/usage", ScopeSiteStatus).WithResponseLimit(math.MaxInt32)

// MonthLayout is the time layout of a calendar month. Months are in UTC, and sort chronologically.
const MonthLayout = "2006-01"

// UsageQuery selects all sites and months, except for its nonempty fields.
type UsageQuery struct {
	Site  string `cbor:"1,keyasint,omitempty" json:"site,omitempty"`
	Month string `cbor:"2,keyasint,omitempty" json:"month,omitempty"`
}

// SiteUsage is the traffic of one site in one month.
type SiteUsage struct {
	Month string `cbor:"1,keyasint" json:"month"`
	Site  string `cbor:"2,keyasint" json:"site"`
	// UplinkBytes are IP bytes in both directions.
	UplinkBytes int64 `cbor:"3,keyasint" json:"uplink_bytes"`
	// LayerPullBytes is what the same updates would have cost if each robot had pulled the layers that it lacked. It omits
	// versions whose layers are unknown.
	LayerPullBytes int64 `cbor:"4,keyasint,omitempty" json:"layer_pull_bytes"`
}
