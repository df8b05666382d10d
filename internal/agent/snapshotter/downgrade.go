package snapshotter

import (
	"context"
	"errors"
	"strings"

	"github.com/containerd/containerd/v2/core/mount"
	"github.com/containerd/containerd/v2/core/snapshots"
	"golang.org/x/sys/unix"
)

// A snapshot whose name includes its manifest has an empty parent, whose name ends in release 2's name of the version.
// After a downgrade, release 2 mounts the image there, so the snapshot's containers still start.
const downgradeParentInfix = "/release-2/"

// createDowngradeParent returns the parent for a snapshot with imageLabels, or "" if release 2 can mount the snapshot itself.
func (s *Service) createDowngradeParent(ctx context.Context, imageLabels map[string]string) (string, error) {
	if imageLabels[manifestLabel] == "" {
		return "", nil
	}
	labels := map[string]string{versionLabel: imageLabels[versionLabel], memberLabel: imageLabels[memberLabel]}
	name := formatSnapshotName(imageLabels) + downgradeParentInfix + formatSnapshotName(labels)
	return name, s.createSnapshot(ctx, name, labels)
}

// updateDowngradeParents removes the mounts that release 2 has left on those parents. Release 2 mounts a version's
// newest platform, so only that platform's parent keeps versionLabel, without which it stays empty.
func (s *snapshotter) updateDowngradeParents(ctx context.Context) error {
	images, err := s.listImageSnapshots(ctx)
	for _, image := range images {
		if strings.Contains(image.Parent, downgradeParentInfix) {
			err = errors.Join(err, s.updateDowngradeParent(ctx, image))
		}
	}
	return err
}

func (s *snapshotter) updateDowngradeParent(ctx context.Context, image snapshots.Info) error {
	parent, err := s.Stat(ctx, image.Parent)
	if err != nil {
		return err
	}
	if err := mount.UnmountAll(parent.Labels[directoryLabel], unix.MNT_DETACH); err != nil {
		return err
	}

	version := image.Labels[versionLabel]
	newest, err := s.store.FindNewestManifest(version)
	if newest.String() != image.Labels[manifestLabel] {
		version = ""
	}
	if err != nil || parent.Labels[versionLabel] == version {
		return err
	}
	parent.Labels[versionLabel] = version
	return s.storeLabel(ctx, parent, versionLabel)
}
