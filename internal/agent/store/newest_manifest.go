package store

import "github.com/wisp-registry/wisp/internal/object"

// FindNewestManifest returns the most recently recorded platform of a version, or zero if the store has none.
func (s *Store) FindNewestManifest(versionDigest string) (object.Digest, error) {
	current, err := s.readState()
	if err != nil {
		return object.Digest{}, err
	}
	for _, record := range current.Manifests {
		if record.Version.String() == versionDigest {
			return record.Manifest, nil
		}
	}
	return object.Digest{}, nil
}
