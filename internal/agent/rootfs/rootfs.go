// Package rootfs turns a stored image into a root filesystem: an overlay mount, a plain copy or a runc
// container. It verifies each file before its use, and needs no agent, network or clock. See docs/reference/runtimes.md.
package rootfs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// Manager creates root filesystems from the store of one data directory. Any number of goroutines and
// processes may use that directory at once.
type Manager struct {
	store *store.Store
	// treesDirectory holds the bases and thin layers.
	treesDirectory string
	// member is the argument of SelectMember.
	member string
}

// NewManager returns a Manager for the existing store of dataDirectory.
func NewManager(dataDirectory string) (*Manager, error) {
	imageStore, err := store.OpenExisting(dataDirectory)
	if err != nil {
		return nil, err
	}
	return newManager(dataDirectory, imageStore)
}

func newManager(dataDirectory string, imageStore *store.Store) (*Manager, error) {
	treesDirectory, err := filepath.Abs(filepath.Join(dataDirectory, "trees"))
	return &Manager{store: imageStore, treesDirectory: treesDirectory}, err
}

// PrepareImage calls PrepareLayers with the store, and then setReady.
func (m *Manager) PrepareImage(ctx context.Context, image store.Image, setReady func() error) error {
	release := m.PrepareLayers(ctx, image, m.store)
	defer release()
	return setReady()
}

// PrepareLayers writes the layers of image, so that its first start is as quick as any other. It reads only the pages of the
// manifest, from source, so it may run during the download. The layers stay until release is called, and then while the image
// is required. Without root or disk space it does nothing, because a start can build the layers itself.
func (m *Manager) PrepareLayers(ctx context.Context, image store.Image, source object.Source) (release func()) {
	if requireRoot() != nil {
		return func() {}
	}

	m.RemoveUnusedFiles()
	references, _ := m.store.ListReferences() // The previous image is only a hint.
	request := layerRequest{root: image.Manifest, source: source, previousRoot: references[image.Reference].Current.Manifest, isForLaterStart: true}
	layers, err := m.openLayers(ctx, request)
	if err == nil {
		m.recordOmittedXattrs(ctx, layers, request)
	} else if !errors.Is(err, object.ErrNotFound) && !errors.Is(err, errNoSpaceForTree) && ctx.Err() == nil {
		slog.Warn("cannot prepare the root filesystem; its first start will", "reference", image.Reference, "error", err)
	}
	return func() { _ = layers.Close() } // No file is open for writing.
}

// RemoveUnusedFiles removes ended mounts and containers, and the layers that no required image uses. It does nothing
// without root. Failures are only logged, because they must not prevent a start or an update.
func (m *Manager) RemoveUnusedFiles() {
	if requireRoot() != nil {
		return
	}

	m.removeStaleInstances()
	m.removeOldTrees()
}

func (m *Manager) removeOldTrees() {
	if err := m.removeUnusedTrees(); err != nil && !errors.Is(err, unix.EROFS) {
		slog.Warn("cannot remove the layers of old images", "error", err)
	}
}

// RemoveLayers removes all layers of dataDirectory, whose store is imageStore. It fails if a mount or container exists.
func RemoveLayers(dataDirectory string, imageStore *store.Store) error {
	m, err := newManager(dataDirectory, imageStore)
	if err != nil {
		return err
	}

	m.removeStaleInstances()
	instances, err := imageStore.ListInstances()
	if err != nil {
		return err
	}
	if len(instances) > 0 {
		return fmt.Errorf("%s its images; \"findmnt -t overlay\" lists the mounts, with the source %s*",
			english.Plural(len(instances), "mount or container uses", "mounts or containers use"), mountSourcePrefix)
	}
	markedNames, err := imageStore.PruneMemoryMarkers()
	if err != nil {
		return err
	}
	hasMountPin, err := imageStore.HasMountPin()
	if err != nil {
		return err
	}
	if len(markedNames) > 0 || hasMountPin {
		return errors.New(`a mount or container with another /run or another path of the data directory uses its images; stop it or run "wisp unmount" there, or reboot`)
	}
	return os.RemoveAll(m.treesDirectory)
}

func requireRoot() error {
	if userID := os.Geteuid(); userID != 0 {
		return fmt.Errorf("mounts and containers need root, but the user ID is %d; \"wisp export\" works without root", userID)
	}
	return nil
}

// requireEmptyDirectory returns an error that wraps fs.ErrNotExist if directory does not exist.
func requireEmptyDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	if len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty", directory)
	}
	return err
}

// getDescriptorPath returns a path of the open file that has no special characters and does not depend on
// the file's name.
func getDescriptorPath(file *os.File) string { return "/proc/self/fd/" + strconv.Itoa(int(file.Fd())) }
