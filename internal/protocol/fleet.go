package protocol

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// GetFleetStatus returns what site leaders last reported.
var GetFleetStatus = NewRoute[Empty, FleetStatus]("fleet/status", ScopeFleet)

// MaxRobotImageCount limits the tags that a robot follows, and the images that a report lists for it.
const MaxRobotImageCount = 64

// ImageStatus is one ready image of a robot.
type ImageStatus struct {
	Reference Reference     `cbor:"1,keyasint" json:"reference"`
	Digest    object.Digest `cbor:"2,keyasint" json:"digest"`
	Sequence  uint64        `cbor:"3,keyasint,omitempty" json:"sequence"`
	// ActiveDigest is set while starts use another version than Digest.
	ActiveDigest object.Digest `cbor:"4,keyasint,omitzero" json:"active_digest,omitzero"`
	// HealthFailure states how Digest failed after its activation, or is empty.
	HealthFailure string `cbor:"5,keyasint,omitempty" json:"health_failure,omitempty"`
	// IsHealthCheckPending is set until the health check of Digest has a result, unless Digest awaits manual activation.
	IsHealthCheckPending bool `cbor:"6,keyasint,omitempty" json:"is_health_check_pending,omitempty"`
	// IsUpdateLocked reports that an application holds the update lock, so the active image cannot change.
	IsUpdateLocked bool `cbor:"7,keyasint,omitempty" json:"is_update_locked,omitempty"`
}

// IsHealthyAt reports whether the image is version, and has neither failed a health check nor awaits one.
func (s ImageStatus) IsHealthyAt(version object.Digest) bool {
	return s.Digest == version && s.HealthFailure == "" && !s.IsHealthCheckPending
}

// RobotState is what a site leader reports about a robot.
type RobotState struct {
	Images []ImageStatus `cbor:"1,keyasint,omitempty" json:"images"`
	// StallReason states why an update makes no progress, or is empty.
	StallReason string `cbor:"2,keyasint,omitempty" json:"stall_reason,omitempty"`
	// AwaitedTags are followed but not yet in Images.
	AwaitedTags []Reference `cbor:"3,keyasint,omitempty" json:"awaited_tags,omitempty"`
	// IsUpdating is reported only for a download that is long enough to report progress.
	IsUpdating bool `cbor:"4,keyasint,omitempty" json:"is_updating"`
	// IsOffline means that the leader does not reach the robot. The other fields are its last known state.
	IsOffline bool `cbor:"5,keyasint,omitempty" json:"is_offline"`
	// UnfollowedTags are in Images, but the robot does not update them.
	UnfollowedTags []Reference `cbor:"6,keyasint,omitempty" json:"unfollowed_tags,omitempty"`
}

// IsFollowing reports whether the robot keeps tag up to date.
func (s RobotState) IsFollowing(tag Reference) bool {
	_, found := s.FindImage(tag)
	return found && !slices.Contains(s.UnfollowedTags, tag) || slices.Contains(s.AwaitedTags, tag)
}

// FindImage returns the index of reference in Images.
func (s RobotState) FindImage(reference Reference) (index int, found bool) {
	index = slices.IndexFunc(s.Images, func(image ImageStatus) bool { return image.Reference == reference })
	return index, index >= 0
}

// StatusGroup reports robots that are in the same state, so that each costs only its name.
type StatusGroup struct {
	Robots []string   `cbor:"1,keyasint"`
	State  RobotState `cbor:"2,keyasint"`
}

// DownloadProgress is a leader's estimate of its running download. The zero value means that none runs.
type DownloadProgress struct {
	IsRunning bool `cbor:"1,keyasint,omitempty"`
	Percent   int  `cbor:"2,keyasint,omitempty"`
	// RemainingSeconds is zero if it is unknown.
	RemainingSeconds int64 `cbor:"3,keyasint,omitempty"`
}

// DownloadStatus is DownloadProgress by the registry's clock.
type DownloadStatus struct {
	Percent    int   `cbor:"1,keyasint" json:"percent"`
	FinishTime int64 `cbor:"2,keyasint,omitempty" json:"estimated_finish_unix_time,omitempty"`
}

// RobotStatus is one robot's last reported state.
type RobotStatus struct {
	Name string `cbor:"101,keyasint" json:"name"`
	Site string `cbor:"102,keyasint" json:"site"`
	RobotState
	// ReadyTimes has, for each of Images, the Unix time of its first report.
	ReadyTimes  []int64         `cbor:"103,keyasint,omitempty" json:"ready_unix_times,omitempty"`
	ContactTime int64           `cbor:"104,keyasint" json:"last_contact_unix_time"`
	Download    *DownloadStatus `cbor:"105,keyasint,omitempty" json:"download,omitempty"`
	// LayerPullBytes is the size of the new layers of all updates since the robot's first report.
	LayerPullBytes int64 `cbor:"106,keyasint" json:"layer_pull_bytes"`
}

// SiteStatus is the state of one site.
type SiteStatus struct {
	Name        string          `cbor:"1,keyasint" json:"name"`
	RobotCount  int             `cbor:"2,keyasint" json:"robot_count"`
	ContactTime int64           `cbor:"3,keyasint" json:"last_contact_unix_time"`
	IsOffline   bool            `cbor:"4,keyasint" json:"is_offline"`
	Download    *DownloadStatus `cbor:"5,keyasint,omitempty" json:"download,omitempty"`
	// StallReason is that of the first stalled robot.
	StallReason string `cbor:"6,keyasint,omitempty" json:"stall_reason,omitempty"`
	// UplinkBytes counts IP bytes in both directions at the registry's sockets. MonthUplinkBytes is the part in
	// the current UTC month.
	UplinkBytes      int64 `cbor:"7,keyasint" json:"uplink_bytes"`
	MonthUplinkBytes int64 `cbor:"8,keyasint" json:"month_uplink_bytes"`
	LayerPullBytes   int64 `cbor:"9,keyasint" json:"layer_pull_bytes"`
}

// FleetStatus lists sites by name, and robots by site and name.
type FleetStatus struct {
	Robots []RobotStatus `cbor:"1,keyasint" json:"robots"`
	Sites  []SiteStatus  `cbor:"2,keyasint" json:"sites"`
}
