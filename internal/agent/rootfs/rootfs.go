// Package rootfs turns a stored image into a root filesystem: an overlay mount, a plain copy or a runc
// container. It verifies the image first, and needs no agent, network or clock. See docs/runtime.md.
package rootfs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// Manager creates root filesystems from the store of one data directory. Any number of goroutines and
// processes may use that directory at once.
type Manager struct {
	store *store.Store
	// instancesDirectory has one subdirectory for each mount or container, named like its pin.
	instancesDirectory string
}

// NewManager returns a Manager for the existing store of dataDirectory.
func NewManager(dataDirectory string) (*Manager, error) {
	imageStore, err := store.OpenExisting(dataDirectory)
	if err != nil {
		return nil, err
	}
	instancesDirectory, err := filepath.Abs(filepath.Join(dataDirectory, "instances"))
	return &Manager{store: imageStore, instancesDirectory: instancesDirectory}, err
}

// instance is a pinned image and the private directory of one mount or container.
type instance struct {
	*store.PinnedImage
	directory      string
	layerDirectory string
}

// openInstance pins and verifies an image, and writes its metadata image. The caller must call closeInstance.
func (m *Manager) openInstance(ctx context.Context, reference string) (*instance, error) {
	if err := requireRoot(); err != nil {
		return nil, err
	}
	m.removeStaleInstances()
	pinned, err := m.store.PrepareImage(ctx, reference, writeMetadataImage)
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(m.instancesDirectory, filepath.Base(pinned.PinFile.Name()))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, errors.Join(err, pinned.Close())
	}
	return &instance{PinnedImage: pinned, directory: directory, layerDirectory: m.store.LayerDirectory()}, nil
}

// closeInstance releases this process's reference to the pin. A mounted instance remains.
func (m *Manager) closeInstance(opened *instance) {
	opened.Close()
	m.removeStaleInstances()
}

// removeStaleInstances removes the instances that neither a process nor a mount holds, whether they ended
// normally or by a crash. Failures are only logged, because they must not prevent a start.
func (m *Manager) removeStaleInstances() {
	names, err := m.listStaleInstances()
	for _, name := range names {
		directory := filepath.Join(m.instancesDirectory, name)
		err = errors.Join(err, deleteContainer(directory), os.RemoveAll(directory))
	}
	if err != nil {
		slog.Warn("cannot remove the files of ended mounts and containers", "error", err)
	}
}

// listStaleInstances lists directories before pins, because an instance creates its pin first.
func (m *Manager) listStaleInstances() ([]string, error) {
	entries, err := os.ReadDir(m.instancesDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	pinNames, err := m.store.ListPins()
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if !slices.Contains(pinNames, entry.Name()) {
			names = append(names, entry.Name())
		}
	}
	return names, nil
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
