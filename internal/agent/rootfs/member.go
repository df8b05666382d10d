package rootfs

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
)

// releaseDirectory is the temporary mount point of a whole release.
const releaseDirectory = "release"

// SelectMember returns a Manager that uses the member name of each release, and refuses other images unless name is empty.
func (m *Manager) SelectMember(name string) *Manager {
	selected := *m
	selected.member = name
	return &selected
}

// loadConfig returns the OCI config of image, or of its selected member.
func (m *Manager) loadConfig(ctx context.Context, image store.Image) ([]byte, error) {
	config, err := manifest.LoadConfig(ctx, m.store, image.Manifest)
	if err != nil {
		return nil, err
	}
	return manifest.SelectMemberConfig(config, m.member)
}

// mountImage mounts the image, or the directory of its selected member. All members share the release's layers.
func (i *instance) mountImage(ctx context.Context, mountPoint string, options MountOptions) error {
	if _, err := i.manager.loadConfig(ctx, i.image); err != nil {
		return err
	}
	if i.manager.member == "" {
		return i.mountTree(ctx, mountPoint, options)
	}

	mountRelease := func(directory string) error { return i.mountTree(ctx, directory, options) }
	return i.useTemporaryMount(releaseDirectory, mountRelease, func(directory string) error {
		memberPath := filepath.Join(directory, i.manager.member)
		if info, err := os.Lstat(memberPath); err != nil || !info.IsDir() { // A symlink would lead to the host's files.
			return fmt.Errorf("the release has no directory for its member %s", i.manager.member)
		}
		return os.NewSyscallError("mount", unix.Mount(memberPath, mountPoint, "", unix.MS_BIND, ""))
	})
}
