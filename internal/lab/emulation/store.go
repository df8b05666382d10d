package emulation

import (
	"os"
	"path/filepath"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// StoreTemplate is an empty image store. The stores of sites have their own state files, and share its object directories,
// which stay empty. Creating and syncing those would take a third of the CPU time of a site's start.
type StoreTemplate struct{ directory, layerDirectory string }

// CreateStoreTemplate creates a template in the new dataDirectory.
func CreateStoreTemplate(dataDirectory string) (StoreTemplate, error) {
	created, err := store.Open(dataDirectory)
	if err != nil {
		return StoreTemplate{}, err
	}
	return StoreTemplate{directory: store.GetDirectory(dataDirectory), layerDirectory: created.LayerDirectory()}, nil
}

// createStore returns an empty store in the new dataDirectory.
func (t StoreTemplate) createStore(dataDirectory string) (*store.Store, error) {
	directory := store.GetDirectory(dataDirectory)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(t.directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if err := t.copyEntry(entry, filepath.Join(directory, entry.Name())); err != nil {
			return nil, err
		}
	}
	return store.OpenExisting(dataDirectory)
}

func (t StoreTemplate) copyEntry(entry os.DirEntry, target string) error {
	source := filepath.Join(t.directory, entry.Name())
	switch {
	case entry.Name() == filepath.Base(t.layerDirectory):
		return os.Symlink(t.layerDirectory, target)
	case entry.IsDir():
		return os.CopyFS(target, os.DirFS(source))
	}
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return os.WriteFile(target, content, 0o600)
}
