package store

import (
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/wire"
)

// formatVersion covers the state files and the layout of the store directory.
const formatVersion = 2

// state is the content of the state files. It changes atomically.
type state struct {
	FormatVersion int `json:"format_version"`
	// Generation counts the writes.
	Generation uint64               `json:"generation"`
	Tags       map[string]TagRecord `json:"tags"`
	Pointers   map[string]Pointer   `json:"pointers"`
	// Manifests is ordered by the time of the last SetReady, newest first.
	Manifests []manifestRecord `json:"manifests"`
	// HasUnreferencedContent reports that the last collection found objects outside of all images.
	HasUnreferencedContent bool `json:"has_unreferenced_content"`
	// UnclaimedCount counts the objects added since, and not known to be in an image. It grows before they are added.
	UnclaimedCount int `json:"unclaimed_count,omitempty"`
	// ReplacedBytes bounds the space that has passed to older images since. LastReplacedBytes is the part of the last
	// update, which passes to them with the next.
	ReplacedBytes     int64 `json:"replaced_bytes,omitempty"`
	LastReplacedBytes int64 `json:"last_replaced_bytes,omitempty"`
	// SurplusBytes is the space that the last collection left beyond that of the ready images.
	SurplusBytes int64 `json:"surplus_bytes,omitempty"`
	// UnreferencedBytes is the size of the unreferenced content that the last collection kept.
	UnreferencedBytes int64 `json:"unreferenced_bytes"`
	// UnreferencedAge counts the new images that became ready since UnreferencedBytes last grew.
	UnreferencedAge    int  `json:"unreferenced_age"`
	IsActivationManual bool `json:"is_activation_manual,omitempty"`
	// HasActivationCheck, ActivationPolicy and RestartSlot are described in restart.go.
	HasActivationCheck bool             `json:"has_activation_check,omitempty"`
	ActivationPolicy   ActivationPolicy `json:"activation_policy,omitzero"`
	RestartSlot        RestartSlot      `json:"restart_slot,omitzero"`
	// CheckedReferences have an activation hook or a health check.
	CheckedReferences []string `json:"checked_references,omitempty"`
	Limits            Limits   `json:"limits,omitzero"`
	// RetainedVersions is the argument of the last SetRetainedVersions.
	RetainedVersions []object.Digest `json:"retained_versions,omitempty"`
	Publishers       publisherPolicy `json:"publishers,omitzero"`
	// Directories is the argument of the last SetPublishedDirectories.
	Directories map[string]PublishedDirectory `json:"directories,omitempty"`
	// Site and RobotKey are the arguments of the last SetIdentity.
	Site     string            `json:"site,omitempty"`
	RobotKey protocol.RobotKey `json:"robot_key,omitempty"`
	// IsExtended is false after a write by release 3 or 4. It is described in state_extension.go.
	IsExtended bool `json:"is_extended,omitempty"`

	// hasCurrentAgent means that the latest agent to start was of this release.
	hasCurrentAgent bool
	// publishedImages has, by reference, the image that a directory still shows in place of the active one. That image is zero
	// if the directory has no files of a held image. Only readState sets it.
	publishedImages map[string]Image
	// versionsWithoutFiles are the ready and active versions of the references whose directories have the files of no held image, but others.
	versionsWithoutFiles []object.Digest
}

// Pointer is the state of one reference. Current is its ready image.
type Pointer struct {
	Current  Image `json:"current"`
	Previous Image `json:"previous,omitzero"`
	Activation
}

type manifestRecord struct {
	HeldManifest
	IsDamaged bool `json:"is_damaged,omitempty"`
	// IsRetired marks an image that is no longer offered, and whose files the next collection deletes.
	IsRetired bool `json:"is_retired,omitempty"`
	// AdoptionCount is the number of new images for which an adopted image is still kept.
	AdoptionCount int `json:"adoption_count,omitempty"`
	// SeededReference, unless empty, is the reference whose next image starts the countdown of AdoptionCount.
	SeededReference string `json:"seeded_reference,omitempty"`
	// Repositories are those for which the image was stored. Earlier releases omit and drop them.
	Repositories []string `json:"repositories,omitempty"`
}

func (r *manifestRecord) addRepository(repository string) {
	if repository != "" && !slices.Contains(r.Repositories, repository) {
		r.Repositories = append(r.Repositories, repository)
	}
}

func (r manifestRecord) isComplete() bool { return !r.IsDamaged && !r.IsRetired }

func (s *state) hasUnreferencedContent() bool {
	return s.HasUnreferencedContent || s.UnclaimedCount > 0
}

func newState() *state {
	return &state{FormatVersion: formatVersion, Tags: map[string]TagRecord{}, Pointers: map[string]Pointer{}}
}

// decodeState returns an error that wraps wire.ErrUnsupportedVersion or durable.ErrDamaged.
func decodeState(content []byte) (*state, error) {
	var decoded state
	err := durable.DecodeJSON(content, &decoded)
	if version := decoded.FormatVersion; version > formatVersion {
		return nil, wire.CheckFormatVersion(formatVersion, version, err)
	}
	if err != nil {
		return nil, err
	}

	if decoded.FormatVersion < 1 || decoded.Tags == nil || decoded.Pointers == nil {
		return nil, fmt.Errorf("%w: expected the fields %q, %q and %q", durable.ErrDamaged, "format_version", "tags", "pointers")
	}
	if decoded.FormatVersion == 1 {
		return &decoded, decoded.migrateFormat1(content)
	}
	return &decoded, nil
}
