package protocol

import "time"

// ChangeUplinkSettings returns a site's settings after the change, which may be empty.
var ChangeUplinkSettings = NewRoute[UplinkChange, UplinkSettings]("uplink", ScopeAdmin).WithRequestIDHeader()

// UnmeteredHeader marks each request of a connection through an interface that its robot's operator has declared unmetered.
// The bytes of that connection do not count against UplinkSettings.MonthlyBytes.
const UnmeteredHeader = "Wisp-Unmetered"

// UplinkSettings is what an operator allows a site to download. The zero value has no limit.
type UplinkSettings struct {
	BitsPerSecond int64 `cbor:"1,keyasint,omitempty" json:"bits_per_second"`
	// Windows are daily periods such as "22:00-06:00", in TimeZone. Downloads run only inside one, if any is set.
	Windows []string `cbor:"2,keyasint,omitempty" json:"windows"`
	// TimeZone is an IANA name; empty means UTC.
	TimeZone string `cbor:"3,keyasint,omitempty" json:"time_zone"`
	IsPaused bool   `cbor:"4,keyasint,omitempty" json:"is_paused"`
	// MonthlyBytes limits the site's IP bytes in each UTC calendar month.
	MonthlyBytes int64 `cbor:"5,keyasint,omitempty" json:"monthly_bytes"`
	// HeartbeatSeconds, unless zero, replaces the default interval at which an idle leader hears from the registry.
	HeartbeatSeconds int64 `cbor:"6,keyasint,omitempty" json:"heartbeat_seconds"`
	// MaxMeteredBytes, unless zero, holds each download with more bytes left until the leader's connection is unmetered.
	MaxMeteredBytes int64 `cbor:"42,keyasint,omitempty" json:"max_metered_update_bytes"`
}

// UplinkChange replaces those of a site's UplinkSettings that are not nil.
type UplinkChange struct {
	Site             string    `cbor:"1,keyasint" json:"site"`
	BitsPerSecond    *int64    `cbor:"2,keyasint" json:"bits_per_second,omitempty"`
	Windows          *[]string `cbor:"3,keyasint" json:"windows,omitempty"`
	TimeZone         *string   `cbor:"4,keyasint" json:"time_zone,omitempty"`
	IsPaused         *bool     `cbor:"5,keyasint" json:"is_paused,omitempty"`
	MonthlyBytes     *int64    `cbor:"6,keyasint" json:"monthly_bytes,omitempty"`
	HeartbeatSeconds *int64    `cbor:"7,keyasint,omitempty" json:"heartbeat_seconds,omitempty"`
	MaxMeteredBytes  *int64    `cbor:"42,keyasint,omitempty" json:"max_metered_update_bytes,omitempty"`
}

// UplinkPolicy is what a site's UplinkSettings allow now. The registry evaluates them, because robots have no
// reliable clock. The zero value has no limit.
type UplinkPolicy struct {
	// BitsPerSecond, unless zero, limits the rate of downloads.
	BitsPerSecond int64 `cbor:"1,keyasint,omitempty"`
	// HoldReason, unless empty, forbids requests for plans and parts, and is the stall reason to report.
	HoldReason string `cbor:"2,keyasint,omitempty"`
	// RemainingBytes, unless zero, is how much the leader may download until the next UplinkPolicy arrives.
	RemainingBytes int64 `cbor:"3,keyasint,omitempty"`
	// AreTagsWithheld reports that the registry sends no tag record either, so HoldReason applies to every robot of the site.
	AreTagsWithheld bool `cbor:"4,keyasint,omitempty"`
	// HeartbeatInterval is that of UplinkSettings.
	HeartbeatInterval time.Duration `cbor:"5,keyasint,omitempty"`
	// MaxMeteredBytes is that of UplinkSettings, or zero for an unmetered session.
	MaxMeteredBytes int64 `cbor:"42,keyasint,omitempty"`
}
