package snapshotter

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/containerd/containerd/v2/core/mount"
	"github.com/containerd/containerd/v2/core/snapshots"
	"github.com/containerd/errdefs"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// versionLabel marks an image snapshot. containerd passes only labels with this prefix to a snapshotter.
	versionLabel = "containerd.io/snapshot/wisp.version"
	// memberLabel selects a member if the version is a release.
	memberLabel = "containerd.io/snapshot/wisp.member"
	// sizeLabel has the total size of the files of an image snapshot.
	sizeLabel = "containerd.io/snapshot/wisp.size"
	// directoryLabel is the label in which the overlay snapshotter reports a snapshot's directory.
	directoryLabel = "containerd.io/snapshot/overlay.upperdir"
	// stampFile, beside a mount point, holds the store's quarantine stamp from before the mount.
	stampFile = "quarantine-stamp"
)

// snapshotter is containerd's overlay snapshotter, plus image snapshots: empty snapshots on whose directory a
// stored version is mounted read-only. The store retains that version for as long as the snapshot exists.
type snapshotter struct {
	snapshots.Snapshotter
	store   *store.Store
	manager *rootfs.Manager
	// mutex serializes mounting and updates of retained versions.
	mutex sync.Mutex
}

func (s *snapshotter) Prepare(ctx context.Context, key, parent string, options ...snapshots.Opt) ([]mount.Mount, error) {
	if err := s.mountBaseImage(ctx, parent); err != nil {
		return nil, err
	}
	mounts, err := s.Snapshotter.Prepare(ctx, key, parent, options...)
	if err != nil || parent != "" {
		return mounts, err
	}
	return mounts, s.updateRetainedVersions(ctx)
}

func (s *snapshotter) View(ctx context.Context, key, parent string, options ...snapshots.Opt) ([]mount.Mount, error) {
	if err := s.mountBaseImage(ctx, parent); err != nil {
		return nil, err
	}
	return s.Snapshotter.View(ctx, key, parent, options...)
}

func (s *snapshotter) Mounts(ctx context.Context, key string) ([]mount.Mount, error) {
	if err := s.mountBaseImage(ctx, key); err != nil {
		return nil, err
	}
	return s.Snapshotter.Mounts(ctx, key)
}

// Usage reports the size of an image snapshot's files, which are in the store.
func (s *snapshotter) Usage(ctx context.Context, key string) (snapshots.Usage, error) {
	info, err := s.Stat(ctx, key)
	if size, parseErr := strconv.ParseInt(info.Labels[sizeLabel], 10, 64); err == nil && parseErr == nil {
		return snapshots.Usage{Size: size}, nil
	}
	return s.Snapshotter.Usage(ctx, key)
}

// Remove is called by containerd's garbage collector, for children before their parent.
func (s *snapshotter) Remove(ctx context.Context, key string) error {
	info, err := s.Stat(ctx, key)
	if err != nil || info.Labels[versionLabel] == "" {
		return s.Snapshotter.Remove(ctx, key)
	}
	if err := mount.UnmountAll(info.Labels[directoryLabel], unix.MNT_DETACH); err != nil {
		return err
	}
	if err := s.Snapshotter.Remove(ctx, key); err != nil {
		return err
	}
	return s.updateRetainedVersions(ctx)
}

// mountBaseImage verifies and mounts the image snapshot that key descends from, if there is one.
func (s *snapshotter) mountBaseImage(ctx context.Context, key string) error {
	for key != "" {
		info, err := s.Stat(ctx, key)
		if err != nil {
			return err
		}
		// The annotations of a pulled layer can set the label, but not the name, which containerd puts last in key.
		if formatSnapshotName(info.Labels) == path.Base(key) {
			return s.mountImage(ctx, "snapshot@"+info.Labels[versionLabel], info.Labels[memberLabel], info.Labels[directoryLabel])
		}
		key = info.Parent
	}
	return nil
}

// mountImage verifies an image, and mounts it unless mountPoint has a mount that is newer than every quarantine.
func (s *snapshotter) mountImage(ctx context.Context, reference, member, mountPoint string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stamp, err := s.store.GetQuarantineStamp()
	if err != nil {
		return err
	}
	stampPath := filepath.Join(filepath.Dir(mountPoint), stampFile)
	isMounted, mountErr := mountinfo.Mounted(mountPoint)
	mountStamp, err := os.ReadFile(stampPath)
	if err := errors.Join(mountErr, err); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if isMounted && string(mountStamp) == stamp {
		pinned, err := s.store.PinImage(ctx, reference)
		if err != nil {
			return err
		}
		return pinned.Close()
	}
	if err := mount.UnmountAll(mountPoint, unix.MNT_DETACH); err != nil {
		return err
	}
	if _, err := s.manager.SelectMember(member).Mount(ctx, reference, mountPoint, rootfs.MountOptions{IsReadOnly: true}); err != nil {
		return err
	}
	return os.WriteFile(stampPath, []byte(stamp), 0o600) // It needs no sync, because no mount survives power loss.
}

func (s *snapshotter) updateRetainedVersions(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var versions []object.Digest
	err := s.Walk(ctx, func(_ context.Context, info snapshots.Info) error {
		if version, err := object.ParseDigest(info.Labels[versionLabel]); err == nil {
			versions = append(versions, version)
		}
		return nil
	})
	if err != nil && !errdefs.IsNotFound(err) { // A database that never had a snapshot reports NotFound.
		return fmt.Errorf("list snapshots: %w", err)
	}
	return s.store.SetRetainedVersions(versions)
}
