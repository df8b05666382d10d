package snapshotter

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// target is what one image record starts: an image, or one member of a release.
type target struct {
	store.Image
	member string
	// name is that of the record, without namePrefix.
	name string
	// isVersionName is as in store.NamedPointer.
	isVersionName bool
	// isShared means that an activation of another reference may have released the name.
	isShared bool
	// hasManifestInName means that another platform has had the snapshot name without the manifest.
	hasManifestInName bool
}

// listTargets returns the records that each reference needs. Those with a version name are first, because they keep an
// image when the other names leave it. The error reports images that are omitted.
func (s *Service) listTargets(ctx context.Context, owners snapshotOwners) (map[string][]target, error) {
	pointers, err := s.members.ListPointers(ctx)
	for _, pointer := range maps.Clone(pointers) {
		// Without a record, a rollback would have to create a snapshot, which needs disk space.
		for _, image := range append([]store.Image{pointer.Fallback}, pointer.DisplacedImages...) {
			name := s.members.FormatVersionName(image)
			if image.Version.IsZero() || pointers[name].IsVersionName || (image.Version == pointer.Active.Version && image.Manifest == pointer.Active.Manifest) {
				continue
			}
			lacksFiles, filesErr := s.members.LacksFiles(image)
			if err = cmp.Or(err, filesErr); !lacksFiles {
				pointers[name] = store.NamedPointer{Active: image, Owner: image.Reference, IsVersionName: true}
			}
		}
	}

	targets := map[string][]target{}
	for _, isVersionName := range []bool{true, false} {
		for _, name := range slices.Sorted(maps.Keys(pointers)) {
			if pointer := pointers[name]; pointer.IsVersionName == isVersionName && !pointer.Active.Version.IsZero() {
				origin, member := s.members.GetOrigin(pointer.Active)
				image := store.Image{Reference: pointer.Owner, Version: pointer.Active.Version, Manifest: origin.Manifest}
				named := owners.assignName(target{Image: image, member: member, name: name, isVersionName: isVersionName, isShared: len(pointer.DisplacedImages) > 0})
				targets[pointer.Owner] = append(targets[pointer.Owner], named)
			}
		}
	}
	return targets, err
}

// measuredImage is the latest result of measureTarget for one series.
type measuredImage struct {
	counted manifest.Counted
	size    int64
}

// measureTarget returns the config of image and the size of its files. After the first call for a series, it decodes
// only the entries that have changed. It requires registrationMutex.
func (s *Service) measureTarget(ctx context.Context, image target) (config []byte, size int64, err error) {
	imageStore, previous := s.snapshotter.store, s.measuredImages[image.getSeries()]
	changes, err := manifest.LoadChanges(ctx, imageStore, previous.counted, image.Manifest)
	if err != nil { // There is no previous manifest, or it has been collected.
		previous.size = 0
		changes = manifest.Comparison{Old: &manifest.Manifest{}, Counted: manifest.Counted{Root: image.Manifest}}
		if changes.New, err = (manifest.Loader{Source: imageStore}).Load(ctx, image.Manifest); err != nil {
			return nil, 0, err
		}
	}

	size = previous.size + image.sumFileSizes(changes.New) - image.sumFileSizes(changes.Old)
	s.measuredImages[image.getSeries()] = measuredImage{changes.Counted, size}
	config, err = manifest.SelectMemberConfig(changes.New.Config, image.member)
	return config, size, err
}

// sumFileSizes returns the TotalSize of the entries of subset that belong to t, and deletes the others.
func (t target) sumFileSizes(subset *manifest.Manifest) int64 {
	subset.Entries = slices.DeleteFunc(subset.Entries, func(entry manifest.Entry) bool { return t.member != "" && !manifest.IsBelow(entry.Path, t.member) })
	return subset.TotalSize()
}

func (t target) formatName() string { return namePrefix + t.name }

// getSeries identifies the successive versions of t.
func (t target) getSeries() string { return t.Reference + " " + t.member }

func (t target) getLabels() map[string]string {
	labels := map[string]string{versionLabel: t.Version.String()}
	if t.hasManifestInName {
		labels[manifestLabel] = t.Manifest.String()
	} else {
		labels[boundManifestLabel] = t.Manifest.String()
	}
	if t.member != "" {
		labels[memberLabel] = t.member
	}
	return labels
}

func (t target) getSnapshotName() string { return formatSnapshotName(t.getLabels()) }

// getVersionLabel returns the version in the labels of a snapshot or a record.
func getVersionLabel(labels map[string]string) string {
	return cmp.Or(labels[versionLabel], labels[recordVersionLabel])
}

func getManifestLabel(labels map[string]string) string {
	return cmp.Or(labels[manifestLabel], labels[boundManifestLabel])
}

// formatSnapshotName returns the only name that an image snapshot with labels may have: the digest of its placeholder
// layer. That is the result of formatLayer or, without manifestLabel and memberLabel, the version object.
func formatSnapshotName(labels map[string]string) string {
	if labels[memberLabel] == "" && labels[manifestLabel] == "" {
		return getVersionLabel(labels)
	}
	return object.ComputeDigest(formatLayer(labels)).String()
}

func formatLayer(labels map[string]string) []byte {
	return fmt.Appendf(nil, "member %s of Wisp version %s\n%s", labels[memberLabel], getVersionLabel(labels), labels[manifestLabel])
}
