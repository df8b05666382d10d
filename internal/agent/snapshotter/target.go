package snapshotter

import (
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
}

// listTargets returns image itself, or each of its members.
func (s *Service) listTargets(ctx context.Context, image store.Image) (targets []target, err error) {
	config, err := manifest.LoadConfig(ctx, s.snapshotter.store, image.Manifest)
	if err != nil {
		return nil, err
	}
	for _, member := range slices.Sorted(maps.Keys(manifest.ListMembers(config))) {
		targets = append(targets, target{image, member})
	}
	if len(targets) == 0 {
		return []target{{Image: image}}, nil
	}
	return targets, nil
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
