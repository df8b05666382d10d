package snapshotter

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/containerd/containerd/v2/core/mount"
	"github.com/containerd/containerd/v2/core/snapshots"
	"github.com/containerd/errdefs"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// versionLabel marks an image snapshot. containerd passes only labels with this prefix to a snapshotter.
	versionLabel = "containerd.io/snapshot/wisp.version"
	// manifestLabel selects the platform if that is part of the snapshot's name, and boundManifestLabel otherwise.
	manifestLabel      = "containerd.io/snapshot/wisp.manifest"
	boundManifestLabel = manifestLabel + ".bound"
	// memberLabel selects a member if the version is a release.
	memberLabel = "containerd.io/snapshot/wisp.member"
	// sizeLabel has the total size of the files of an image snapshot.
	sizeLabel = "containerd.io/snapshot/wisp.size"
	// directoryLabel is the label in which the overlay snapshotter reports a snapshot's directory.
	directoryLabel = "containerd.io/snapshot/overlay.upperdir"
)

// snapshotter is containerd's overlay snapshotter, plus image snapshots: empty snapshots in whose directory a
// stored version is mounted read-only. The store retains that version for as long as the snapshot exists.
type snapshotter struct {
	snapshots.Snapshotter
	store   *store.Store
	manager *rootfs.Manager
	// verifiesOnAccess is Options.VerifiesOnAccess.
	verifiesOnAccess bool
	// mutex serializes mounting and updates of retained versions.
	mutex sync.Mutex
	// mountStamps has, for the directory of each image snapshot, its manifest and the store's quarantine stamp from before this process mounted it.
	mountStamps map[string]string
	// requestCount numbers the calls of mountImage.
	requestCount atomic.Uint64
	// verifications has the latest successful one for each reference. It requires mutex.
	verifications map[string]verification
	directory     string
	// databaseMutex keeps the database unchanged while it is copied.
	databaseMutex sync.Mutex
}

func (s *snapshotter) Prepare(ctx context.Context, key, parent string, options ...snapshots.Opt) ([]mount.Mount, error) {
	mounts, err := s.addSnapshot(ctx, key, parent, func() ([]mount.Mount, error) { return s.Snapshotter.Prepare(ctx, key, parent, options...) })
	if err != nil || parent != "" {
		return mounts, err
	}
	return mounts, s.updateRetainedVersions(ctx)
}

func (s *snapshotter) View(ctx context.Context, key, parent string, options ...snapshots.Opt) ([]mount.Mount, error) {
	return s.addSnapshot(ctx, key, parent, func() ([]mount.Mount, error) { return s.Snapshotter.View(ctx, key, parent, options...) })
}

// addSnapshot calls create, and syncs the new directories. The overlay snapshotter syncs only its database.
func (s *snapshotter) addSnapshot(ctx context.Context, key, parent string, create func() ([]mount.Mount, error)) (mounts []mount.Mount, err error) {
	imageDirectory, err := s.mountBaseImage(ctx, parent)
	if err != nil {
		return nil, err
	}
	err = s.changeDatabase(func() (err error) {
		mounts, err = create()
		return err
	})
	if err != nil {
		return nil, err
	}
	info, err := s.Stat(ctx, key)
	if err != nil {
		return nil, err
	}
	directory := filepath.Dir(info.Labels[directoryLabel])
	return redirectMounts(mounts, imageDirectory), errors.Join(durable.SyncDirectory(directory), durable.SyncDirectory(filepath.Dir(directory)))
}

// Commit first syncs the files of an ordinary layer, which would otherwise be empty after a power loss.
func (s *snapshotter) Commit(ctx context.Context, name, key string, options ...snapshots.Opt) error {
	if info, err := s.Stat(ctx, key); err == nil && formatSnapshotName(info.Labels) != path.Base(name) {
		if err := durable.SyncFilesystem(s.directory); err != nil {
			return err
		}
	}
	return s.changeDatabase(func() error { return s.Snapshotter.Commit(ctx, name, key, options...) })
}

func (s *snapshotter) Mounts(ctx context.Context, key string) ([]mount.Mount, error) {
	imageDirectory, err := s.mountBaseImage(ctx, key)
	if err != nil {
		return nil, err
	}
	// Under release 2, a power loss could lose the directories of a new container, before any of its writes was durable.
	if info, err := s.Stat(ctx, key); err == nil && info.Kind == snapshots.KindActive {
		upper := info.Labels[directoryLabel]
		if err := errors.Join(os.MkdirAll(upper, 0o755), os.MkdirAll(filepath.Join(upper, "../work"), 0o711)); err != nil {
			return nil, err
		}
	}
	mounts, err := s.Snapshotter.Mounts(ctx, key)
	return redirectMounts(mounts, imageDirectory), err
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
	removeSnapshot := func() error { return s.Snapshotter.Remove(ctx, key) }
	info, err := s.Stat(ctx, key)
	if err != nil || info.Labels[versionLabel] == "" {
		return s.changeDatabase(removeSnapshot)
	}
	if err := mount.UnmountAll(info.Labels[directoryLabel], unix.MNT_DETACH); err != nil {
		return err
	}
	s.mutex.Lock()
	delete(s.mountStamps, info.Labels[directoryLabel])
	clear(s.verifications)
	s.mutex.Unlock()
	if err := s.changeDatabase(removeSnapshot); err != nil {
		return err
	}
	return s.updateRetainedVersions(ctx)
}

// mountBaseImage verifies and mounts the image snapshot that key descends from, if there is one, and returns its directory.
func (s *snapshotter) mountBaseImage(ctx context.Context, key string) (directory string, _ error) {
	for key != "" {
		info, err := s.Stat(ctx, key)
		if err != nil {
			return "", err
		}
		// The annotations of a pulled layer can set the label, but not the name, which containerd puts last in key.
		if formatSnapshotName(info.Labels) == path.Base(key) {
			reference := store.FormatHeldReference(info.Labels[versionLabel], getManifestLabel(info.Labels))
			return info.Labels[directoryLabel], s.mountImage(ctx, reference, info.Labels[memberLabel], info.Labels[directoryLabel])
		}
		key = info.Parent
	}
	return "", nil
}

// verification is a check of an image that began after the request lastRequestNumber had arrived.
type verification struct {
	lastRequestNumber uint64
	manifest          object.Digest
}

// verifyImage returns the manifest of reference. Requests that were waiting when a check began share it. It requires mutex.
func (s *snapshotter) verifyImage(ctx context.Context, reference string, requestNumber uint64) (object.Digest, error) {
	if latest := s.verifications[reference]; latest.lastRequestNumber >= requestNumber {
		return latest.manifest, nil
	}
	lastRequestNumber := s.requestCount.Load()
	pinned, err := s.store.PinImage(ctx, reference)
	if err != nil {
		return object.Digest{}, err
	}
	s.verifications[reference] = verification{lastRequestNumber, pinned.Image.Manifest}
	return pinned.Image.Manifest, pinned.Close()
}

// resolveManifest is verifyImage, but leaves the verification to the mount if verifiesOnAccess is set.
func (s *snapshotter) resolveManifest(ctx context.Context, reference string, requestNumber uint64) (object.Digest, error) {
	if !s.verifiesOnAccess {
		return s.verifyImage(ctx, reference, requestNumber)
	}
	image, err := s.store.ResolveImage(reference)
	return image.Manifest, err
}

// mountImage verifies an image, and mounts it unless directory has a working mount that is newer than every quarantine.
func (s *snapshotter) mountImage(ctx context.Context, reference, member, directory string) error {
	requestNumber := s.requestCount.Add(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stamp, err := s.store.GetQuarantineStamp()
	if err != nil {
		return err
	}
	root, err := s.resolveManifest(ctx, reference, requestNumber)
	if err != nil {
		return err
	}
	stamp += root.String()

	if hasImageMount(directory) && s.mountStamps[directory] == stamp {
		if !s.verifiesOnAccess {
			return nil
		}
		switch rootfs.ProbeMount(getImagePath(directory)) {
		case rootfs.MountVerifying:
			return nil
		case rootfs.MountWithoutVerifier: // The host has no FUSE.
			_, err := s.verifyImage(ctx, reference, requestNumber)
			return err
		case rootfs.MountUnusable:
		}
	}
	options := rootfs.MountOptions{IsReadOnly: true, IsLowerLayer: true, VerifiesOnAccess: s.verifiesOnAccess}
	err = replaceImageMount(directory, func(mountPoint string) error {
		_, err := s.manager.SelectMember(member).Mount(ctx, reference, mountPoint, options)
		return err
	})
	if err == nil {
		s.mountStamps[directory] = stamp
	}
	return err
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

// ReleaseImages lets collection delete what a Service that is no longer configured has retained or mounted, except the image of
// a running container. The snapshots stay, so a later Service retains their versions again. The caller must hold the lock of dataDirectory.
func ReleaseImages(dataDirectory string, imageStore *store.Store) error {
	return errors.Join(UnmountImages(dataDirectory), imageStore.ClearRetainedVersions())
}

// UnmountImages removes the mounts that a stopped Service has left. A running container keeps its image, and the next
// Service mounts it again. The caller must hold the lock of dataDirectory.
func UnmountImages(dataDirectory string) error {
	directory := filepath.Join(dataDirectory, DirectoryName, "snapshots")
	entries, _ := os.ReadDir(directory) // Without root or a snapshotter, there is nothing to unmount.
	for _, entry := range entries {
		mountPoint := filepath.Join(directory, entry.Name(), "fs")
		if isMounted, _ := mountinfo.Mounted(mountPoint); !isMounted {
			continue
		}
		// Replacing the mount point also detaches the copies in other mount namespaces.
		err := errors.Join(mount.UnmountAll(mountPoint, unix.MNT_DETACH), os.MkdirAll(mountPoint+".new", 0o755), unix.Rename(mountPoint+".new", mountPoint))
		if err != nil {
			return fmt.Errorf("unmount %s: %w", mountPoint, err)
		}
	}
	return nil
}
