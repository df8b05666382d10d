package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// formatVersion covers the state file and the layout of the store directory.
const formatVersion = 1

// state is the content of the state file, which is always replaced atomically.
type state struct {
	FormatVersion int                  `json:"format_version"`
	Tags          map[string]TagRecord `json:"tags"`
	Pointers      map[string]Pointer   `json:"pointers"`
	// Manifests is ordered by the time of the last SetReady, newest first.
	Manifests []manifestRecord `json:"manifests"`
	// HasUnreferencedContent is set before objects are added and recomputed by Collect.
	HasUnreferencedContent bool `json:"has_unreferenced_content"`
	// UnreferencedBytes is the size of the unreferenced content that the last collection kept.
	UnreferencedBytes int64 `json:"unreferenced_bytes"`
	// UnreferencedAge counts the new images that became ready since UnreferencedBytes last grew.
	UnreferencedAge    int  `json:"unreferenced_age"`
	IsActivationManual bool `json:"is_activation_manual,omitempty"`
	// CheckedReferences have an activation hook or a health check.
	CheckedReferences []string `json:"checked_references,omitempty"`
	// RetainedVersions is the argument of the last SetRetainedVersions.
	RetainedVersions []object.Digest `json:"retained_versions,omitempty"`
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
}

func newState() *state {
	return &state{FormatVersion: formatVersion, Tags: map[string]TagRecord{}, Pointers: map[string]Pointer{}}
}

func decodeState(data []byte) (*state, error) {
	var decoded state
	err := json.Unmarshal(data, &decoded)
	if err := wire.CheckFormatVersion(formatVersion, decoded.FormatVersion, err); err != nil {
		return nil, err
	}
	if decoded.Tags == nil || decoded.Pointers == nil {
		return nil, fmt.Errorf("expected the fields %q and %q", "tags", "pointers")
	}
	return &decoded, nil
}

// readState returns a durable state, so a power loss cannot revert a sequence that a caller has seen.
func (s *Store) readState() (*state, error) {
	data, err := os.ReadFile(s.getPath(stateFile))
	if err != nil {
		return nil, err
	}
	// The marker exists if a writer is between its rename and its directory sync, or crashed there.
	if _, err := os.Lstat(s.getPath(unsyncedMarkerFile)); !errors.Is(err, fs.ErrNotExist) {
		if err := durable.SyncDirectory(s.directory); err != nil {
			return nil, err
		}
	}
	decoded, err := decodeState(data)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", s.getPath(stateFile), err)
	}
	return decoded, nil
}

func (s *Store) writeState(updated *state) error {
	data, err := json.MarshalIndent(updated, "", "  ")
	if err != nil {
		return err
	}
	if err := s.ensureFile(unsyncedMarkerFile); err != nil {
		return err
	}
	if err := durable.WriteFile(s.getPath(stateFile), data, sharedFileMode); err != nil {
		return err
	}
	return os.Remove(s.getPath(unsyncedMarkerFile))
}

// updateState calls modify under the state lock and, if it returns true, durably stores the result.
func (s *Store) updateState(modify func(*state) (isModified bool)) error {
	lock, err := s.lockState()
	if err != nil {
		return err
	}
	defer lock.Close()
	current, err := s.readState()
	if err != nil || !modify(current) {
		return err
	}
	return s.writeState(current)
}
