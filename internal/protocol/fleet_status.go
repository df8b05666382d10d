package protocol

import (
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/wisp-registry/wisp/internal/object"
)

// GetFleetStatus returns every enrolled robot with what its site last reported. All of its times are Unix times by the
// median of the nodes' clocks, and 0 if they are unknown.
var GetFleetStatus = NewRoute[FleetQuery, FleetStatus]("fleet/status", ScopeSiteStatus)

// FleetQuery selects the given sites, or all. A node of release 3 ignores the other fields, and lists everything.
type FleetQuery struct {
	Sites  []string    `cbor:"1,keyasint,omitempty"`
	Detail FleetDetail `cbor:"2,keyasint,omitempty"`
	// AfterSite and PageSize select a page of the lists, and change no total. A page has whole sites, and ends once it has
	// PageSize robots, unless that is 0. A site without robots counts as one.
	AfterSite string `cbor:"3,keyasint,omitempty"`
	PageSize  int    `cbor:"4,keyasint,omitempty"`
	// Selector, unless empty, limits the lists and the totals to the robots whose labels match it, and to their sites.
	Selector string `cbor:"60,keyasint,omitempty"`
}

// FleetDetail selects the lists of a FleetStatus.
type FleetDetail uint8

// The values of FleetDetail.
const (
	DetailRobots FleetDetail = iota
	// DetailSites omits the robots, and DetailTotals the sites too.
	DetailSites
	DetailTotals
)

// FleetStatus lists sites by name, robots by site and name, and followed tags with the most followers first.
type FleetStatus struct {
	Robots   RobotList    `cbor:"1,keyasint" json:"robots"`
	Sites    []SiteStatus `cbor:"2,keyasint" json:"sites"`
	Tags     []TagStatus  `cbor:"3,keyasint" json:"tags"`
	UnixTime int64        `cbor:"4,keyasint" json:"unix_time"`
	// IsRestoreHeld is as in ClusterStatus.
	IsRestoreHeld bool `cbor:"50,keyasint,omitempty" json:"is_restore_held,omitempty"`
	// Totals and Tags cover all sites of the query, whatever the page.
	Totals FleetTotals `cbor:"51,keyasint,omitzero" json:"totals"`
	// LastSite is the FleetQuery.AfterSite of the next page, or empty in the last one.
	LastSite string `cbor:"52,keyasint,omitempty" json:"next_page_after,omitempty"`
	// Selector repeats that of the query, unless a node of release 3 has ignored it.
	Selector string `cbor:"60,keyasint,omitempty" json:"selector,omitempty"`
}

// FleetTotals sums SiteStatus values.
type FleetTotals struct {
	SiteCount  int `cbor:"1,keyasint" json:"site_count"`
	RobotCount int `cbor:"2,keyasint" json:"robot_count"`
	// OfflineSiteCount excludes the sites without robots.
	OfflineSiteCount     int   `cbor:"3,keyasint" json:"offline_site_count"`
	StalledSiteCount     int   `cbor:"4,keyasint" json:"stalled_site_count"`
	DownloadingSiteCount int   `cbor:"5,keyasint" json:"downloading_site_count"`
	UplinkBytes          int64 `cbor:"6,keyasint" json:"uplink_bytes"`
	MonthUplinkBytes     int64 `cbor:"7,keyasint" json:"month_uplink_bytes"`
	LayerPullBytes       int64 `cbor:"8,keyasint" json:"layer_pull_bytes"`
}

// AddSite counts site.
func (t *FleetTotals) AddSite(site *SiteStatus) {
	t.SiteCount++
	t.RobotCount += site.RobotCount
	t.UplinkBytes += site.UplinkBytes
	t.MonthUplinkBytes += site.MonthUplinkBytes
	t.LayerPullBytes += site.LayerPullBytes
	if site.IsOffline && site.RobotCount > 0 {
		t.OfflineSiteCount++
	}
	if site.StallReason != "" {
		t.StalledSiteCount++
	}
	if site.Download != nil {
		t.DownloadingSiteCount++
	}
}

// TagStatus sums the TagProgress of the robots that follow a tag.
type TagStatus struct {
	Tag Reference `cbor:"11,keyasint" json:"tag"`
	// IsMissing reports that the tag was deleted or never set. Event and the digests are then zero.
	IsMissing bool `cbor:"12,keyasint,omitempty" json:"is_missing"`
	// Event is set only within a node, because it has every site of a rollout.
	Event        TagEvent      `cbor:"-" json:"-"`
	Digest       object.Digest `cbor:"14,keyasint,omitzero" json:"digest,omitzero"`
	NewestDigest object.Digest `cbor:"15,keyasint,omitzero" json:"newest_digest,omitzero"`
	TagCounts
	// UplinkBytes is all traffic, since the release of NewestDigest, of the sites that get it. It is nil if the node
	// that answers has started since then.
	UplinkBytes *int64 `cbor:"18,keyasint,omitempty" json:"uplink_bytes_since_release,omitempty"`
}

// TagCounts counts the robots that follow a tag.
type TagCounts struct {
	RolloutCounts
	// FollowerCount covers all sites. UpToDateCount counts the followers that are ready with their own site's version, and
	// whose active version is not withdrawn.
	FollowerCount int `cbor:"16,keyasint" json:"follower_count"`
	UpToDateCount int `cbor:"17,keyasint" json:"up_to_date_count"`
	// InactiveCount counts the followers that are ready but start another version, WithdrawnCount those that start a
	// withdrawn one, and FailedFollowerCount those with TagProgress.HasFailure.
	InactiveCount       int `cbor:"19,keyasint,omitempty" json:"inactive_count"`
	WithdrawnCount      int `cbor:"20,keyasint,omitempty" json:"withdrawn_count"`
	FailedFollowerCount int `cbor:"21,keyasint,omitempty" json:"failed_follower_count"`
	// WaitingCount counts the followers in StateWaiting. BehindCount counts those that are neither ready nor waiting, or
	// that start a withdrawn version.
	WaitingCount int `cbor:"40,keyasint,omitempty" json:"waiting_count"`
	BehindCount  int `cbor:"41,keyasint,omitempty" json:"behind_count"`
	// ReadyFollowerCount counts the followers in StateReady. It is set only within a node.
	ReadyFollowerCount int `cbor:"-" json:"-"`
}

// ProgressState is how far a robot is with the version that its site should have.
type ProgressState string

// The values of ProgressState.
const (
	// StateReady means that the robot holds the version, and has passed its health check or awaits manual activation.
	StateReady  ProgressState = "ready"
	StateBehind ProgressState = "behind"
	StateFailed ProgressState = "failed"
	// StateWaiting is ImageStatus.IsWaiting. It says nothing about the health of the version.
	StateWaiting ProgressState = "waiting"
)

// TagProgress is the state of one robot for one tag that it follows.
type TagProgress struct {
	Tag Reference `cbor:"1,keyasint" json:"tag"`
	// TargetDigest is the version that the robot gets, ReadyDigest the latest that the robot holds, and
	// ActiveDigest the one that its starts use.
	TargetDigest object.Digest `cbor:"2,keyasint,omitzero" json:"target_digest,omitzero"`
	ReadyDigest  object.Digest `cbor:"3,keyasint,omitzero" json:"ready_digest,omitzero"`
	ActiveDigest object.Digest `cbor:"4,keyasint,omitzero" json:"active_digest,omitzero"`
	State        ProgressState `cbor:"5,keyasint" json:"state"`
	// Reason is set unless State is StateReady.
	Reason string `cbor:"6,keyasint,omitempty" json:"reason,omitempty"`
	// InactiveReason is set if State is StateReady, and another version is active.
	InactiveReason string `cbor:"7,keyasint,omitempty" json:"inactive_reason,omitempty"`
	// IsCounted reports that TargetDigest is the tag's newest version, and that a staged rollout has selected the robot.
	// RolloutCounts then includes it.
	IsCounted bool `cbor:"8,keyasint,omitempty" json:"is_counted"`
	// ReadyTime is the element of RobotStatus.ReadyTimes for ReadyDigest.
	ReadyTime int64 `cbor:"9,keyasint,omitempty" json:"ready_unix_time,omitempty"`
	// IsActiveWithdrawn reports that the site has returned from ActiveDigest to an earlier version.
	IsActiveWithdrawn bool `cbor:"10,keyasint,omitempty" json:"is_active_withdrawn,omitempty"`
	// WithheldFailure is set if the candidate has failed on the robot, and State no longer shows that, as after a pause or a pin.
	// RolloutCounts.FailedCount includes the robot, whatever its State.
	WithheldFailure string `cbor:"11,keyasint,omitempty" json:"withheld_failure,omitempty"`
	// FailedKeyID is the robot's key if the candidate has failed on it. It is set only within a node.
	FailedKeyID KeyID `cbor:"-" json:"-"`
	// IsSelected and IsPinned report that the rollout names this single robot. IsWithheld is Rollout.IsWithheld. They are set only within a node.
	IsSelected, IsPinned, IsWithheld bool `cbor:"-" json:"-"`
}

// DownloadStatus is DownloadProgress by the registry's clock.
type DownloadStatus struct {
	Percent         int   `cbor:"1,keyasint" json:"percent"`
	FinishTime      int64 `cbor:"2,keyasint,omitempty" json:"estimated_finish_unix_time,omitempty"`
	HasQueuedUpdate bool  `cbor:"3,keyasint,omitempty" json:"has_queued_update,omitempty"`
	// ReportTime is when the site reported Percent. It is zero if a node of release 3 received that report.
	ReportTime int64 `cbor:"4,keyasint,omitempty" json:"report_unix_time,omitempty"`
}

// FormatQueueSuffix returns the text that follows Percent.
func (d DownloadStatus) FormatQueueSuffix() string {
	if d.HasQueuedUpdate {
		return ", and another update follows"
	}
	return ""
}

// RobotStatus is one robot's enrollment and last reported state.
type RobotStatus struct {
	Name string `cbor:"101,keyasint" json:"name"`
	Site string `cbor:"102,keyasint" json:"site"`
	RobotState
	// ReadyTimes has, for each of Images, the time of its first report or, if later, of the one that ended its wait, health check or failure.
	ReadyTimes  []int64         `cbor:"103,keyasint,omitempty" json:"ready_unix_times,omitempty"`
	ContactTime int64           `cbor:"104,keyasint" json:"last_contact_unix_time"`
	Download    *DownloadStatus `cbor:"105,keyasint,omitempty" json:"download,omitempty"`
	// LayerPullBytes is the size of the new layers of all updates since the robot's first report.
	LayerPullBytes int64 `cbor:"106,keyasint" json:"layer_pull_bytes"`
	// AgentVersion is empty before the first report, and for release 1.
	AgentVersion string `cbor:"107,keyasint,omitempty" json:"agent_version"`
	// IsReported is false, and Images empty, until the first report after the enrollment and after each restore.
	IsReported bool `cbor:"108,keyasint,omitempty" json:"is_reported"`
	// IsEnrolled is false for a robot that its site reports and a restored backup lacks, until it has registered again.
	IsEnrolled bool `cbor:"109,keyasint,omitempty" json:"is_enrolled"`
	// Warning describes a problem of the robot's identity or update formats, and the xattrs that its starts omit.
	Warning string        `cbor:"110,keyasint,omitempty" json:"warning,omitempty"`
	Tags    []TagProgress `cbor:"111,keyasint,omitempty" json:"tags"`
	// BehindReason is the first TagProgress.Reason of a state other than StateWaiting.
	BehindReason string `cbor:"112,keyasint,omitempty" json:"behind_reason,omitempty"`
	Platform     string `cbor:"113,keyasint,omitempty" json:"platform,omitempty"`
	// Labels include those of the robot's site.
	Labels Labels `cbor:"160,keyasint,omitempty" json:"labels,omitempty"`
}

// FindTag returns the robot's progress with tag, if it follows that.
func (r *RobotStatus) FindTag(tag Reference) (TagProgress, bool) {
	if index := slices.IndexFunc(r.Tags, func(progress TagProgress) bool { return progress.Tag == tag }); index >= 0 {
		return r.Tags[index], true
	}
	return TagProgress{}, false
}

// SiteStatus is the state of one site.
type SiteStatus struct {
	Name        string `cbor:"1,keyasint" json:"name"`
	RobotCount  int    `cbor:"2,keyasint" json:"robot_count"`
	ContactTime int64  `cbor:"3,keyasint" json:"last_contact_unix_time"`
	// IsOffline reports that none of the site's robots is in contact.
	IsOffline bool            `cbor:"4,keyasint" json:"is_offline"`
	Download  *DownloadStatus `cbor:"5,keyasint,omitempty" json:"download,omitempty"`
	// StallReason is that of the first stalled robot that is in contact.
	StallReason string `cbor:"6,keyasint,omitempty" json:"stall_reason,omitempty"`
	// UplinkBytes counts IP bytes in both directions at the registry's sockets. MonthUplinkBytes is the metered part in
	// the current UTC month.
	UplinkBytes      int64 `cbor:"7,keyasint" json:"uplink_bytes"`
	MonthUplinkBytes int64 `cbor:"8,keyasint" json:"month_uplink_bytes"`
	LayerPullBytes   int64 `cbor:"9,keyasint" json:"layer_pull_bytes"`
	// Labels are the site's own.
	Labels Labels `cbor:"60,keyasint,omitempty" json:"labels,omitempty"`
	// Transport is zero for a site that is offline, or whose leader or node runs release 3.
	Transport Transport `cbor:"42,keyasint,omitzero" json:"transport,omitzero"`
	// RobotSummary is set only within a node.
	RobotSummary `cbor:"-" json:"-"`
}

// FormatAge describes a time of a FleetStatus relative to now, its UnixTime, so that the reader's clock does not matter.
func FormatAge(unixTime, now int64) string {
	if unixTime == 0 {
		return "unknown"
	}
	return humanize.RelTime(time.Unix(unixTime, 0), time.Unix(now, 0), "ago", "from now")
}
