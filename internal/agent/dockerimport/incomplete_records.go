package dockerimport

// A container can outlast the record of its image, or the release that has written that record.

import (
	"context"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
)

// listUnrecordedImages returns the IDs of the imports that s knows nothing of. imageIDs is the result of listTags.
func (s *state) listUnrecordedImages(imageIDs map[string]string) (unrecordedIDs []string) {
	for name, imageID := range imageIDs {
		if _, found := s.findRecord(imageID); !found && strings.HasPrefix(name, holdingRepository+":") && !slices.Contains(s.UnknownImages, imageID) {
			unrecordedIDs = append(unrecordedIDs, imageID)
		}
	}
	slices.Sort(unrecordedIDs)
	return slices.Compact(unrecordedIDs)
}

// addUnknownImages must precede the removal of a holding tag, and accompany the first record, which ends the rule of newImportFilter.
func (s *state) addUnknownImages(imageIDs map[string]string) {
	s.UnknownImages = slices.Concat(s.UnknownImages, s.listUnrecordedImages(imageIDs))
}

// findMissingVersions returns, by manifest, the versions that the records of release 4 lack, as far as the store has them.
func (i *Importer) findMissingVersions(ctx context.Context) map[object.Digest]object.Digest {
	versions := map[object.Digest]object.Digest{}
	for _, record := range i.state.Load().listRetained(nil) {
		if record.Version.IsZero() {
			if version := i.images.FindVersion(ctx, record.getManifest()); !version.IsZero() {
				versions[record.getManifest()] = version
			}
		}
	}
	return versions
}

// addVersions applies the result of findMissingVersions.
func (s *state) addVersions(versions map[object.Digest]object.Digest) {
	for _, record := range s.listRetained(nil) {
		if record.Version.IsZero() {
			record.Version = versions[record.getManifest()]
			s.replaceRecord(record)
		}
	}
}

// recordMissingVersions keeps them beyond the collection of their manifests.
func (i *Importer) recordMissingVersions(ctx context.Context) {
	i.importMutex.Lock()
	defer i.importMutex.Unlock()
	if versions := i.findMissingVersions(ctx); len(versions) > 0 {
		i.recordFindings(func(current *state) { current.addVersions(versions) })
	}
}
