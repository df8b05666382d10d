package protocol

import "github.com/wisp-registry/wisp/internal/object"

// GetFleetStatus returns what site leaders last reported.
var GetFleetStatus = NewRoute[Empty, FleetStatus]("fleet/status", ScopePull)

// ImageStatus is one ready image of a robot.
type ImageStatus struct {
	Reference Reference     `cbor:"1,keyasint" json:"reference"`
	Digest    object.Digest `cbor:"2,keyasint" json:"digest"`
	Sequence  uint64        `cbor:"3,keyasint,omitempty" json:"sequence"`
}

// RobotState is what a robot reports about itself.
type RobotState struct {
	Images []ImageStatus `cbor:"1,keyasint,omitempty" json:"images"`
	// StallReason says why an update makes no progress, or is empty.
	StallReason string `cbor:"2,keyasint,omitempty" json:"stall_reason,omitempty"`
}

// StatusGroup reports robots that are in the same state, so that each costs only its name.
type StatusGroup struct {
	Robots []string   `cbor:"1,keyasint"`
	State  RobotState `cbor:"2,keyasint"`
}

// RobotStatus is one robot's last reported state.
type RobotStatus struct {
	Name string `cbor:"101,keyasint" json:"name"`
	Site string `cbor:"102,keyasint" json:"site"`
	RobotState
}

// FleetStatus lists robots by site and name.
type FleetStatus struct {
	Robots []RobotStatus `cbor:"1,keyasint" json:"robots"`
}

// DownloadProgress describes a site's running download. The zero value means that none runs.
type DownloadProgress struct {
	IsRunning bool `cbor:"1,keyasint" json:"-"`
	Percent   int  `cbor:"2,keyasint,omitempty" json:"percent"`
	// RemainingSeconds is the leader's estimate at the time of its report, or zero if it has none.
	RemainingSeconds int64 `cbor:"3,keyasint,omitempty" json:"-"`
}
