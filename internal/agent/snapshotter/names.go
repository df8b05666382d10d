package snapshotter

import (
	"context"
	"errors"
	"path"
	"strings"

	"github.com/containerd/containerd/v2/core/snapshots"
	"github.com/containerd/errdefs"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// The first platform of a version gets a name that omits the manifest, as in the snapshots that release 2 has stored, and
// boundManifestLabel keeps the snapshot to that platform. Any other gets a name that includes its manifest.

// emptyParentInfix is in the name of the empty parent that release 3 gave each snapshot of such another platform.
const emptyParentInfix = "/release-2/"

func (s *snapshotter) listImageSnapshots(ctx context.Context) (images []snapshots.Info, err error) {
	err = s.Walk(ctx, func(_ context.Context, info snapshots.Info) error {
		if formatSnapshotName(info.Labels) == path.Base(info.Name) && !strings.Contains(info.Name, emptyParentInfix) {
			images = append(images, info)
		}
		return nil
	})
	if errdefs.IsNotFound(err) { // The database has never had a snapshot.
		return nil, nil
	}
	return images, err
}

// bindSnapshots gives each snapshot of release 2 the boundManifestLabel of the platform that it shows now.
func (s *snapshotter) bindSnapshots(ctx context.Context) error {
	images, err := s.listImageSnapshots(ctx)
	for _, info := range images {
		if getManifestLabel(info.Labels) != "" {
			continue
		}
		if image, resolveErr := s.store.ResolveImage(store.FormatHeldReference(info.Labels[versionLabel], "")); resolveErr == nil {
			info.Labels[boundManifestLabel] = image.Manifest.String()
			err = errors.Join(err, s.storeLabel(ctx, info, boundManifestLabel))
		}
	}
	return err
}

func (s *snapshotter) storeLabel(ctx context.Context, info snapshots.Info, key string) error {
	return s.changeDatabase(func() error {
		_, err := s.Update(ctx, info, "labels."+key)
		return err
	})
}

// snapshotOwners maps the name of an image snapshot to the digest of its manifest.
type snapshotOwners map[string]string

func (s *snapshotter) listOwners(ctx context.Context) (snapshotOwners, error) {
	images, err := s.listImageSnapshots(ctx)
	owners := snapshotOwners{}
	for _, info := range images {
		owners[path.Base(info.Name)] = getManifestLabel(info.Labels)
	}
	return owners, err
}

// assignName sets image.hasManifestInName, and records the resulting name.
func (o snapshotOwners) assignName(image target) target {
	owner, isTaken := o[image.getSnapshotName()]
	image.hasManifestInName = true
	_, exists := o[image.getSnapshotName()]
	hasOtherOwner := isTaken && owner != image.Manifest.String()
	image.hasManifestInName = exists || hasOtherOwner
	o[image.getSnapshotName()] = image.Manifest.String()
	return image
}
