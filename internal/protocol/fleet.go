package protocol

import (
	"maps"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// MaxRobotImageCount limits the tags that a robot follows, and the images that a report lists for it.
	MaxRobotImageCount = 64
	// maxListLength limits the images that Truncate selects from.
	maxListLength = 1024
	// maxOmittedVersionCount limits RobotState.OmittedVersions.
	maxOmittedVersionCount = 1024
	maxReasonLength        = 400
)

// ImageStatus is one ready image of a robot.
type ImageStatus struct {
	Reference Reference     `cbor:"1,keyasint" json:"reference"`
	Digest    object.Digest `cbor:"2,keyasint" json:"digest"`
	Sequence  uint64        `cbor:"3,keyasint,omitempty" json:"sequence"`
	// ActiveDigest is set while starts use another version than Digest, or another platform of it.
	ActiveDigest object.Digest `cbor:"4,keyasint,omitzero" json:"active_digest,omitzero"`
	// HealthFailure states how Digest failed after its activation, or is empty.
	HealthFailure string `cbor:"5,keyasint,omitempty" json:"health_failure,omitempty"`
	// IsHealthCheckPending is set until the health check of Digest has a result, unless Digest awaits manual activation.
	IsHealthCheckPending bool `cbor:"6,keyasint,omitempty" json:"is_health_check_pending,omitempty"`
	// IsUpdateLocked reports that an application holds the update lock, so the active image cannot change or its hook cannot run.
	IsUpdateLocked bool `cbor:"7,keyasint,omitempty" json:"is_update_locked,omitempty"`
	// WaitReason states what else delays the activation of Digest or its steps, or is empty.
	WaitReason string `cbor:"8,keyasint,omitempty" json:"wait_reason,omitempty"`
	// ActiveFailure states how ActiveDigest has failed, unless HealthFailure is set.
	ActiveFailure string `cbor:"9,keyasint,omitempty" json:"active_failure,omitempty"`
	// OmittedXattrs describes the xattrs of Digest or ActiveDigest that this robot's starts lack, or is empty. It delays nothing.
	OmittedXattrs string `cbor:"10,keyasint,omitempty" json:"omitted_xattrs,omitempty"`
	// HealthIntervalSeconds, unless zero, is the interval at which the robot repeats the health check of the active Digest.
	HealthIntervalSeconds int64 `cbor:"90,keyasint,omitempty" json:"health_interval_seconds,omitempty"`
	// IsDeferred reports that WaitReason is the site's activation policy or the robot's activation check.
	IsDeferred bool `cbor:"40,keyasint,omitempty" json:"is_deferred,omitempty"`
	// IsDamaged marks an entry of "wisp status" that is listed only for its ActiveDigest, because Digest awaits a repair.
	IsDamaged bool `cbor:"-" json:"is_damaged,omitempty"`
}

// IsWaiting reports whether the robot holds Digest, and only lacks the permission to restart with it.
func (s ImageStatus) IsWaiting() bool {
	isPending := s.IsHealthCheckPending || !s.ActiveDigest.IsZero()
	return isPending && s.HealthFailure == "" && (s.IsUpdateLocked || s.IsDeferred)
}

// IsReady reports whether Digest is neither waiting, nor before or in its health check, nor failed.
func (s ImageStatus) IsReady() bool {
	return s.HealthFailure == "" && !s.IsHealthCheckPending && !s.IsWaiting()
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
	// IsOffline means that the robot is out of contact. In a report it comes without other fields. In a RobotStatus
	// they are its last known state.
	IsOffline bool `cbor:"5,keyasint,omitempty" json:"is_offline"`
	// UnfollowedTags are in Images, but the robot does not update them.
	UnfollowedTags []Reference `cbor:"6,keyasint,omitempty" json:"unfollowed_tags,omitempty"`
	// PendingVersions are being installed. They are reported only while IsUpdating or StallReason is set.
	PendingVersions []object.Digest `cbor:"7,keyasint,omitempty" json:"pending_digests,omitempty"`
	// IsTransient marks the report of a command such as "wisp pull", which does not know the tags that the agent follows.
	IsTransient bool `cbor:"8,keyasint,omitempty" json:"-"`
	// DamagedImages are the references that Images lacks because Digest awaits a repair. Each has only its reference and digests.
	DamagedImages []ImageStatus `cbor:"9,keyasint,omitempty" json:"damaged_images,omitempty"`
	// OmittedImageCount is the number of images that Truncate has dropped from Images and DamagedImages.
	OmittedImageCount int `cbor:"10,keyasint,omitempty" json:"omitted_image_count,omitempty"`
	// OmittedVersions has the distinct ready and active versions of those images, for retention.
	OmittedVersions []object.Digest `cbor:"11,keyasint,omitempty" json:"-"`
}

// HasAllVersions reports whether s names the versions of all images, also of the omitted ones.
func (s RobotState) HasAllVersions() bool { return len(s.OmittedVersions) < maxOmittedVersionCount }

// addOmittedVersions adds the versions of images that s does not list.
func (s *RobotState) addOmittedVersions(images []ImageStatus) {
	if s.OmittedImageCount == 0 {
		s.OmittedVersions = nil
		return
	}
	isOmitted := map[object.Digest]bool{}
	for _, image := range images {
		isOmitted[image.Digest], isOmitted[image.ActiveDigest] = true, true
	}
	for _, image := range s.ListHeldImages() {
		delete(isOmitted, image.Digest)
		delete(isOmitted, image.ActiveDigest)
	}
	for _, version := range s.OmittedVersions {
		isOmitted[version] = true
	}
	delete(isOmitted, object.Digest{})
	versions := slices.SortedFunc(maps.Keys(isOmitted), object.Digest.Compare)
	s.OmittedVersions = slices.Clone(versions[:min(len(versions), maxOmittedVersionCount)])
}

// ListHeldImages returns every reported image of which the robot has files, complete or not.
func (s RobotState) ListHeldImages() []ImageStatus {
	if len(s.DamagedImages) == 0 {
		return s.Images
	}
	return slices.Concat(s.Images, s.DamagedImages)
}

// ListFollowedTags returns the tags that the robot keeps up to date.
func (s RobotState) ListFollowedTags() []Reference {
	tags := slices.Clone(s.AwaitedTags)
	for _, image := range s.Images {
		if image.Reference.IsTag() && !slices.Contains(s.UnfollowedTags, image.Reference) {
			tags = append(tags, image.Reference)
		}
	}
	return tags
}

// SetFollowedTags derives AwaitedTags and UnfollowedTags from tags and Images.
func (s *RobotState) SetFollowedTags(tags []Reference) {
	s.AwaitedTags, s.UnfollowedTags = nil, nil
	for _, image := range s.Images {
		if image.Reference.IsTag() && !slices.Contains(tags, image.Reference) {
			s.UnfollowedTags = append(s.UnfollowedTags, image.Reference)
		}
	}
	for _, tag := range tags {
		if _, found := s.FindImage(tag); !found {
			s.AwaitedTags = append(s.AwaitedTags, tag)
		}
	}
}

// Truncate returns s within the limits of a report. Images of followed tags are dropped last.
func (s RobotState) Truncate() RobotState {
	heldImages := s.ListHeldImages()
	s.OmittedImageCount = max(s.OmittedImageCount, 0) + max(len(s.Images)-MaxRobotImageCount, 0) + max(len(s.DamagedImages)-MaxRobotImageCount, 0)
	s.DamagedImages = slices.Clone(s.DamagedImages[:min(len(s.DamagedImages), MaxRobotImageCount)])
	for index, image := range s.DamagedImages {
		s.DamagedImages[index] = ImageStatus{Reference: image.Reference, Digest: image.Digest, Sequence: image.Sequence, ActiveDigest: image.ActiveDigest}
	}

	s.UnfollowedTags = s.UnfollowedTags[:min(len(s.UnfollowedTags), maxListLength)]
	s.Images = s.Images[:min(len(s.Images), maxListLength)]
	followed := slices.DeleteFunc(s.ListFollowedTags(), func(reference Reference) bool { return !reference.IsTag() })
	followed = followed[:min(len(followed), MaxRobotImageCount)]
	s.Images = slices.Clone(s.Images)
	if len(s.Images) > MaxRobotImageCount {
		getRank := func(image ImageStatus) int { return -slices.Index(followed, image.Reference) }
		slices.SortStableFunc(s.Images, func(left, right ImageStatus) int { return getRank(left) - getRank(right) })
		s.Images = slices.Clone(s.Images[:MaxRobotImageCount])
	}
	s.SetFollowedTags(followed)
	s.addOmittedVersions(heldImages)

	for index, image := range s.Images {
		s.Images[index].HealthFailure = TruncateText(image.HealthFailure, maxReasonLength)
		s.Images[index].WaitReason = TruncateText(image.WaitReason, maxReasonLength)
		s.Images[index].ActiveFailure = TruncateText(image.ActiveFailure, maxReasonLength)
		s.Images[index].OmittedXattrs = TruncateText(image.OmittedXattrs, maxReasonLength)
	}
	s.StallReason = TruncateText(s.StallReason, maxReasonLength)
	s.PendingVersions = slices.Clone(s.PendingVersions[:min(len(s.PendingVersions), MaxRobotImageCount)])
	return s
}

// TruncateText returns at most the first maxLength bytes of text, as valid UTF-8.
func TruncateText(text string, maxLength int) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxLength)], ""))
}

// FindImage returns the index of reference in Images.
func (s RobotState) FindImage(reference Reference) (index int, found bool) {
	index = slices.IndexFunc(s.Images, func(image ImageStatus) bool { return image.Reference == reference })
	return index, index >= 0
}

// AgentInfo describes the process of a robot. It is zero for release 1.
type AgentInfo struct {
	Version string `cbor:"1,keyasint,omitempty"`
	// Codecs are the IDs of the update formats that the agent decodes.
	Codecs []uint8 `cbor:"2,keyasint,omitempty"`
	// IsDuplicate reports that another robot has the same key, and that this one has not yet enrolled separately.
	IsDuplicate bool `cbor:"3,keyasint,omitempty"`
	// Platform selects the robot's image from each version.
	Platform string `cbor:"4,keyasint,omitempty"`
	// FeatureLevel is the agent's CurrentFeatureLevel. It is zero for release 3, and if a leader of release 3 relays the report.
	FeatureLevel int `cbor:"20,keyasint,omitempty"`
	// RequiresSignatures reports that the robot has publisher keys for every repository. A leader of release 3 drops it.
	RequiresSignatures bool `cbor:"71,keyasint,omitempty"`
	// VerifiedTags are the followed tags that have publisher keys, if RequiresSignatures is false. A leader of release 4 drops it.
	VerifiedTags []Reference `cbor:"72,keyasint,omitempty"`
}

// The values of AgentInfo.FeatureLevel. Each includes the lower ones.
const (
	// NodeRevocationFeatureLevel agents apply RevocationList.NodeKeys.
	NodeRevocationFeatureLevel = 1
	CurrentFeatureLevel        = NodeRevocationFeatureLevel
)

// DescribeDuplicate returns a warning if IsDuplicate is set.
func (a AgentInfo) DescribeDuplicate() string {
	if a.IsDuplicate {
		return "duplicate identity: several robots have this key, and each copy needs a valid site token to enroll separately"
	}
	return ""
}

// StatusGroup reports robots that are in the same state, so that each costs only its name.
type StatusGroup struct {
	Robots []string   `cbor:"1,keyasint"`
	State  RobotState `cbor:"2,keyasint"`
	// KeyIDs has an element for each of Robots. It and Agent are omitted if the session has already reported them.
	KeyIDs []KeyID   `cbor:"3,keyasint,omitempty"`
	Agent  AgentInfo `cbor:"4,keyasint,omitzero"`
	// AbsentSeconds is the time since the last contact, if State.IsOffline.
	AbsentSeconds uint32 `cbor:"5,keyasint,omitempty"`
}

// DownloadProgress is a leader's estimate of its running downloads. The zero value means that none runs.
type DownloadProgress struct {
	IsRunning bool `cbor:"1,keyasint,omitempty"`
	Percent   int  `cbor:"2,keyasint,omitempty"`
	// RemainingSeconds is zero if it is unknown.
	RemainingSeconds int64 `cbor:"3,keyasint,omitempty"`
	// HasQueuedUpdate reports that a download of unknown size follows, which Percent excludes.
	HasQueuedUpdate bool `cbor:"4,keyasint,omitempty"`
}
