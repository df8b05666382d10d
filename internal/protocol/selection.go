package protocol

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
)

// A scope is what a rollout selects or pins: the name of a site, or the ID of one robot. A robot has the assignment of
// its site, unless it has its own.

// RobotKey is the start of the digest of a robot's public key. It tells the robots of one site apart, and authenticates
// nothing. Zero is no robot.
type RobotKey uint64

// ComputeRobotKey takes a public key in PKIX DER form.
func ComputeRobotKey(publicKey []byte) RobotKey {
	digest := object.ComputeDigest(publicKey)
	return RobotKey(binary.BigEndian.Uint64(digest[:]))
}

// FormatRobotID returns the scope of the robot with key, under any name, while it is enrolled at site. Without a key, that is site.
func FormatRobotID(site string, key RobotKey) string {
	if key == 0 {
		return site
	}
	return site + "/" + hex.EncodeToString(binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(key)))
}

// ParseRobotID is the inverse of FormatRobotID.
func ParseRobotID(scope string) (site string, key RobotKey) {
	site, digits, _ := strings.Cut(scope, "/")
	value, _ := strconv.ParseUint(digits, 16, 64) // It is zero for a site.
	return site, RobotKey(value)
}

// GetScopeSite returns the site of a robot's ID, and any other scope unchanged.
func GetScopeSite(scope string) string {
	site, _, _ := strings.Cut(scope, "/")
	return site
}

// IsRobotID reports whether scope is one robot.
func IsRobotID(scope string) bool { return strings.Contains(scope, "/") }

// Selection adds the robots that follow a tag and meet all of its nonzero limits to a rollout.
type Selection struct {
	Sites []string `cbor:"1,keyasint,omitempty"`
	// Percent is the share of the sites that meet the other limits.
	Percent int `cbor:"2,keyasint,omitempty"`
	// Selector is a label selector of Kubernetes.
	Selector      string `cbor:"3,keyasint,omitempty"`
	RobotsPerSite int    `cbor:"4,keyasint,omitempty"`
}

// NamedRobot describes the ID of a robot that a rollout selects or pins.
type NamedRobot struct {
	ID   string `cbor:"1,keyasint" json:"id"`
	Site string `cbor:"2,keyasint" json:"site"`
	// Name is empty if the robot is no longer enrolled at Site.
	Name string `cbor:"3,keyasint,omitempty" json:"name"`
	// PinSeconds is about the uptime of the cluster that remains until the robot's pin expires. It is nil without an expiry.
	PinSeconds *int64 `cbor:"4,keyasint,omitempty" json:"pin_remaining_seconds,omitempty"`
}

// RobotOverrides has the ways in which the records of some robots differ from that of their site.
type RobotOverrides []RobotOverride

// RobotOverride describes the robots with Keys. No key is in two overrides of a record.
type RobotOverride struct {
	Keys []RobotKey `cbor:"1,keyasint"`
	// Version, unless empty, is the encoded version that replaces the site's. It is part of the signed record, because an
	// agent of release 3 drops the unknown fields of a Resolution that it relays.
	Version []byte `cbor:"2,keyasint,omitempty"`
	// RetrySequence, unless nil, replaces that of the site.
	RetrySequence *uint64 `cbor:"3,keyasint,omitempty"`
	// Withdrawn is added to the site's list, and Released is removed from it.
	Withdrawn VersionPrefixes `cbor:"4,keyasint,omitempty"`
	Released  VersionPrefixes `cbor:"5,keyasint,omitempty"`
	// Truncation, unless nil, replaces TagRecord.UnlistedWithdrawalSequence and OmittedWithdrawalSequence.
	Truncation *[2]uint64 `cbor:"6,keyasint,omitempty"`
	// IsPinnedToCandidate clears TagRecord.Soaking, because no rollout has given the robots that version. Release 4 ignores it.
	IsPinnedToCandidate bool `cbor:"7,keyasint,omitempty"`
}

// NewRobotOverride returns the override, without Keys, Version and IsPinnedToCandidate, that makes site into robot.
func NewRobotOverride(site, robot TagRecord) (override RobotOverride) {
	if robot.RetrySequence != site.RetrySequence {
		override.RetrySequence = &robot.RetrySequence
	}
	if robot.Withdrawn != site.Withdrawn {
		override.Withdrawn, override.Released = robot.Withdrawn.RemoveVersions(site.Withdrawn), site.Withdrawn.RemoveVersions(robot.Withdrawn)
	}
	if truncation := robot.getTruncation(); truncation != site.getTruncation() {
		override.Truncation = &truncation
	}
	return override
}

// HasEffect reports whether o changes a record.
func (o RobotOverride) HasEffect() bool {
	return len(o.Version) > 0 || o.RetrySequence != nil || o.Withdrawn != "" || o.Released != "" || o.Truncation != nil || o.IsPinnedToCandidate
}

func (r TagRecord) getTruncation() [2]uint64 {
	return [2]uint64{r.UnlistedWithdrawalSequence, r.OmittedWithdrawalSequence}
}

// ApplyOverride returns the record of the robot with key, which has no Robots. encodedVersion is nil unless the robot gets
// another version than its site.
func (r TagRecord) ApplyOverride(key RobotKey) (_ TagRecord, encodedVersion []byte) {
	overrides := r.Robots
	if r.Robots = nil; overrides == nil {
		return r, nil
	}
	index := slices.IndexFunc(*overrides, func(override RobotOverride) bool { return slices.Contains(override.Keys, key) })
	if index < 0 {
		return r, nil
	}

	override := (*overrides)[index]
	if len(override.Version) > 0 {
		r.Version, encodedVersion = object.ComputeDigest(override.Version), override.Version
	}
	if override.RetrySequence != nil {
		r.RetrySequence = *override.RetrySequence
	}
	if override.Truncation != nil {
		r.UnlistedWithdrawalSequence, r.OmittedWithdrawalSequence = override.Truncation[0], override.Truncation[1]
	}
	if override.IsPinnedToCandidate {
		r.Soaking = ""
	}
	r.Withdrawn = r.Withdrawn.RemoveVersions(override.Released).AppendMissing(override.Withdrawn)
	return r, encodedVersion
}

// ListAllWithdrawals returns the versions that r withdraws from any robot.
func (r TagRecord) ListAllWithdrawals() VersionPrefixes {
	if r.Robots != nil {
		for _, override := range *r.Robots {
			r.Withdrawn = r.Withdrawn.AppendMissing(override.Withdrawn)
		}
	}
	return r.Withdrawn
}

// RemoveVersions returns the versions of p that removed lacks, without their groups.
func (p VersionPrefixes) RemoveVersions(removed VersionPrefixes) VersionPrefixes {
	prefixes := strings.Fields(strings.ReplaceAll(string(p), ",", " "))
	isRemoved := func(prefix string) bool { return strings.Contains(string(removed), prefix) }
	return VersionPrefixes(strings.Join(slices.DeleteFunc(prefixes, isRemoved), " "))
}
