package scenario

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/lab/fault/disk"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

// robotDisks gives each robot a filesystem of its own, so that one agent's syncfs does not wait for the
// writes of the others. It is safe for concurrent use.
type robotDisks struct {
	mutex    sync.Mutex
	unmounts []func() error
}

// seedDisks pulls each layout tag once, outside the uplinks, and gives it to its robots.
func (s *shard) seedDisks(ctx context.Context, robotsByTag map[string][]*testbed.Robot) error {
	err := testbed.RunForEach(ctx, -1, slices.Collect(maps.Keys(robotsByTag)), func(ctx context.Context, tag string) error {
		seedDirectory, err := os.MkdirTemp(s.Directory, "seed")
		if err != nil {
			return err
		}
		if _, err := s.testbed.Admin.RunCommand(ctx, "pull", formatStagedReference(tag), "--data-dir", seedDirectory); err != nil {
			return err
		}
		for _, robot := range robotsByTag[tag] {
			if err := s.disks.mountSeededDisk(robot.DataDirectory, seedDirectory); err != nil {
				return fmt.Errorf("create the disk of %s: %w", robot.Name, err)
			}
		}
		return nil
	})
	return errors.Join(err, durable.SyncFilesystem(s.Directory))
}

// mountSeededDisk mounts a new ext4 filesystem on dataDirectory. Its store is an overlay that reads the
// store of seedDirectory and writes to that filesystem, which costs no inode or hardlink per seeded file.
func (d *robotDisks) mountSeededDisk(dataDirectory, seedDirectory string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	filesystem, err := disk.Create(dataDirectory)
	if err != nil {
		return err
	}
	d.unmounts = append(d.unmounts, filesystem.Close)
	target, upper, work := store.GetDirectory(dataDirectory), filepath.Join(dataDirectory, "upper"), filepath.Join(dataDirectory, "work")
	if err := errors.Join(os.Mkdir(target, 0o700), os.Mkdir(upper, 0o700), os.Mkdir(work, 0o700)); err != nil {
		return err
	}
	options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", store.GetDirectory(seedDirectory), upper, work)
	return os.NewSyscallError("mount overlay", unix.Mount("overlay", target, "overlay", 0, options))
}

// unmountAll also detaches the overlays, which are below the disks' mount points.
func (d *robotDisks) unmountAll() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return testbed.RunForEach(context.Background(), -1, d.unmounts, func(_ context.Context, unmount func() error) error { return unmount() })
}
