package dockerimport

// A record says that its image was intact during a mount. A later finding must void that even if the data disk is full or read-only.
// So a record's MountID also covers a random generation in /run, which is deleted when a finding cannot be stored.

import (
	"crypto/rand"
	"os"
	"path/filepath"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

const generationDirectory = "/run/wisp-imports"

func (i *Importer) getGenerationPath() string {
	directory, err := filepath.EvalSymlinks(i.config.Directory)
	if err != nil {
		directory = i.config.Directory
	}
	return filepath.Join(generationDirectory, object.ComputeDigest([]byte(directory)).Hex())
}

// loadGeneration returns the stored generation, or a new one. If /run is unwritable, no process trusts the verifications of another.
func (i *Importer) loadGeneration() string {
	path, created := i.getGenerationPath(), rand.Text()
	_ = os.Mkdir(generationDirectory, 0o700)
	_ = os.Symlink(created, path) // It is atomic, and fails if a generation exists.
	if stored, err := os.Readlink(path); err == nil {
		return stored
	}
	return created
}

// voidStoredVerifications makes each later process verify every image again. This one keeps its results in memory.
func (i *Importer) voidStoredVerifications() { _ = os.Remove(i.getGenerationPath()) }

// getMountID identifies the generation, and the current mount of the engine's filesystem. It is zero until the engine has named its directory.
func (i *Importer) getMountID() object.Digest {
	if directory := i.imageDirectory.Load(); directory != nil {
		return object.ComputeDigest([]byte(store.ComputeMountID(*directory).Hex() + i.generation))
	}
	return object.Digest{}
}
