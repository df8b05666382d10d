package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/lab/fault/disk"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

// robotDisks gives each robot a filesystem of its own, so that one agent's syncfs does not wait for the
// writes of the others. It is safe for concurrent use.
type robotDisks struct {
	mutex    sync.Mutex
	unmounts []func() error
}

// upperDirectoryName is the subdirectory of a robot's data directory that receives the writes to its store.
const upperDirectoryName = "upper"

// seedDisks gives each layout tag to its robots. All tags are pulled into one store, outside the uplinks,
// so the files that they share are downloaded and cached once.
func (s *shard) seedDisks(ctx context.Context, robotsByTag map[string][]*testbed.Robot) error {
	directory, err := os.MkdirTemp(cmp.Or(s.options.SeedDirectory, s.Directory), "seeds")
	if err != nil {
		return err
	}
	if err := s.pullInitialImages(ctx, s.fleet, directory); err != nil {
		return err
	}
	pulled, err := store.OpenExisting(directory)
	if err != nil {
		return err
	}
	if err := pulled.UnsealObjects(); err != nil { // Seeds link the same objects concurrently.
		return err
	}
	err = testbed.RunForEach(ctx, -1, slices.Collect(maps.Keys(robotsByTag)), func(ctx context.Context, tag string) error {
		image, err := readStoredImage(ctx, directory, formatStagedReference(tag))
		if err != nil {
			return err
		}
		seedDirectory := filepath.Join(directory, "seed-"+tag)
		if err := image.linkToNewStore(ctx, seedDirectory); err != nil {
			return fmt.Errorf("create the seed of tag %q: %w", tag, err)
		}
		return testbed.RunForEach(ctx, runtime.GOMAXPROCS(0), robotsByTag[tag], func(_ context.Context, robot *testbed.Robot) error {
			return s.disks.mountSeededDisk(robot.DataDirectory, seedDirectory)
		})
	})
	return errors.Join(err, durable.SyncFilesystem(s.Directory))
}

// pullInitialImages uses the same order for every caller, so the registry encodes each difference once.
func (r *runner) pullInitialImages(ctx context.Context, fleet *Fleet, dataDirectory string) error {
	for _, tag := range fleet.InitialTags {
		if _, err := r.testbed.Admin.RunCommand(ctx, "pull", formatStagedReference(tag), "--data-dir", dataDirectory); err != nil {
			return err
		}
		r.Logger.Info("pulled an initial image", "tag", tag)
	}
	return nil
}

// mountSeededDisk mounts a new ext4 filesystem on dataDirectory. Its store is an overlay that reads the
// store of seedDirectory and writes to that filesystem, which costs no inode or hardlink per seeded file.
func (d *robotDisks) mountSeededDisk(dataDirectory, seedDirectory string) error {
	filesystem, err := disk.Create(dataDirectory)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	d.unmounts = append(d.unmounts, filesystem.Close)
	d.mutex.Unlock()
	target, upper, work := store.GetDirectory(dataDirectory), filepath.Join(dataDirectory, upperDirectoryName), filepath.Join(dataDirectory, "work")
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
