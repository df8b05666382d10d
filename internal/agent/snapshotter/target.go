package snapshotter

import (
	"context"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// target is what one image record starts: an image, or one member of a release.
type target struct {
	store.Image
	member string
}

// listTargets returns image itself, or each of its members.
func (s *Service) listTargets(ctx context.Context, image store.Image) (targets []target, err error) {
	members, err := s.members.ListMemberNames(ctx, image)
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		targets = append(targets, target{image, member})
	}
	if len(targets) == 0 {
		return []target{{Image: image}}, nil
	}
	return targets, nil
}

// measuredImage is the latest result of measureTarget for one name.
type measuredImage struct {
	counted manifest.Counted
	size    int64
}

// measureTarget returns the config of image and the size of its files. After the first call for a name, it decodes
// only the entries that have changed. It requires registrationMutex.
func (s *Service) measureTarget(ctx context.Context, image target) (config []byte, size int64, err error) {
	imageStore, previous := s.snapshotter.store, s.measuredImages[image.formatName()]
	changes, err := manifest.LoadChanges(ctx, imageStore, previous.counted, image.Manifest)
	if err != nil { // There is no previous manifest, or it has been collected.
		previous.size = 0
		changes = manifest.Comparison{Old: &manifest.Manifest{}, Counted: manifest.Counted{Root: image.Manifest}}
		if changes.New, err = (manifest.Loader{Source: imageStore}).Load(ctx, image.Manifest); err != nil {
			return nil, 0, err
		}
	}

	size = previous.size + image.sumFileSizes(changes.New) - image.sumFileSizes(changes.Old)
	s.measuredImages[image.formatName()] = measuredImage{changes.Counted, size}
	config, err = manifest.SelectMemberConfig(changes.New.Config, image.member)
	return config, size, err
}

// sumFileSizes returns the TotalSize of the entries of subset that belong to t, and deletes the others.
func (t target) sumFileSizes(subset *manifest.Manifest) int64 {
	subset.Entries = slices.DeleteFunc(subset.Entries, func(entry manifest.Entry) bool { return t.member != "" && !manifest.IsBelow(entry.Path, t.member) })
	return subset.TotalSize()
}

// formatName returns "localhost/REPOSITORY[/MEMBER]", followed by the reference's tag or digest.
func (t target) formatName() string {
	if t.member == "" {
		return namePrefix + t.Reference
	}
	return namePrefix + store.FormatMemberReference(t.Reference, t.member)
}

func (t target) getLabels() map[string]string {
	labels := map[string]string{versionLabel: t.Version.String()}
	if t.member != "" {
		labels[memberLabel] = t.member
	}
	return labels
}

func (t target) getSnapshotName() string { return formatSnapshotName(t.getLabels()) }

// formatSnapshotName returns the only name that an image snapshot with labels may have: the digest of its placeholder
// layer, which is the version object or the result of formatMemberLayer.
func formatSnapshotName(labels map[string]string) string {
	if labels[memberLabel] == "" {
		return labels[versionLabel]
	}
	return object.ComputeDigest(formatMemberLayer(labels)).String()
}

func formatMemberLayer(labels map[string]string) []byte {
	return fmt.Appendf(nil, "member %s of Wisp version %s\n", labels[memberLabel], labels[versionLabel])
}
