package dockerimport

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	stateFile = "state.json"
	// stateCopyFile may be outdated, which is safe because records are compared with the engine's images.
	stateCopyFile = "state-copy.json"
	// indexDirectory has the layerdiff.Index of each tree that a later layer may build on.
	indexDirectory = "indexes"
)

// state records what the engine holds durably. Losing it costs an import, because no other image is trusted.
type state struct {
	// Images is keyed by the root digest of the manifest.
	Images map[object.Digest]imageRecord `json:"images"`
	// ReplacedImages has, by image ID, the earlier imports of a manifest that the engine still has, as for a container.
	ReplacedImages map[string]imageRecord `json:"replaced_images,omitempty"`
	// UnknownImages has the IDs of the imports whose records were lost, while the engine has them. They cannot be verified.
	UnknownImages []string `json:"unknown_images,omitempty"`
	// RetainedMountID is that of the engine's filesystem at the latest complete verifyRetainedImages.
	RetainedMountID object.Digest `json:"retained_mount_id,omitzero"`
	// UnfinishedLayers is the stack of an import that may have left its top layer in the engine, without an image.
	UnfinishedLayers []layerRecord `json:"unfinished_layers,omitempty"`
	// UnfinishedSalt is that of the latest load into podman, until its image is recorded.
	UnfinishedSalt string `json:"unfinished_salt,omitempty"`
	// References lists the references that have a tag in the engine.
	References []string `json:"references,omitempty"`
	// DamagedPaths has, by diff ID, the sorted paths at which the stack up to that layer may differ from its index.
	// manifest.RootPath means all. A path need not be UTF-8. It stays listed while an image has the layer.
	// Each layer directly above either lists the path too, or was loaded later and has replaced or hidden it.
	DamagedPaths map[object.Digest][][]byte `json:"damaged_paths,omitempty"`
	// CorruptImages has, by image ID, the reference of each image that was found corrupt, while the engine has it.
	CorruptImages map[string]string `json:"corrupt_images,omitempty"`
	// RestartedImages has the IDs of the corrupt images for whose containers or tags the activation hook was requested.
	RestartedImages []string `json:"restarted_images,omitempty"`
	// Rejections has, by reference, the first verification after its ready image was rejected.
	Rejections map[string]rejectionRecord `json:"rejections,omitempty"`
	// UnpreservedAttributes lists the layerdiff.Difference.Attributes that the engine has changed during a load, so that
	// they are no sign of damage.
	UnpreservedAttributes []string `json:"unpreserved_attributes,omitempty"`
}

func newState() *state {
	return &state{
		Images: map[object.Digest]imageRecord{}, ReplacedImages: map[string]imageRecord{},
		DamagedPaths: map[object.Digest][][]byte{}, CorruptImages: map[string]string{}, Rejections: map[string]rejectionRecord{},
	}
}

func (s *state) countRecords() int {
	return len(s.Images) + len(s.ReplacedImages) + len(s.UnknownImages) + len(s.DamagedPaths) + len(s.CorruptImages)
}

// copyWith returns a copy of s after modify, which may change its maps, but not the elements of a slice.
func (s *state) copyWith(modify func(*state)) *state {
	updated := *s
	updated.Images, updated.DamagedPaths, updated.CorruptImages = maps.Clone(s.Images), maps.Clone(s.DamagedPaths), maps.Clone(s.CorruptImages)
	updated.ReplacedImages, updated.Rejections = maps.Clone(s.ReplacedImages), maps.Clone(s.Rejections)
	modify(&updated)
	return &updated
}

type imageRecord struct {
	// ID is the engine's image ID.
	ID     string        `json:"id"`
	Layers []layerRecord `json:"layers"`
	// Reference and ContentDigest, a result of layerdiff.ComputeContentDigest, let the image be verified after its manifest
	// has been collected. An import of release 3 gets them at its first verification.
	Reference     string        `json:"reference,omitempty"`
	ContentDigest object.Digest `json:"content_digest,omitzero"`
	// Version is the latest with this manifest. Releases up to 4 omit it.
	Version object.Digest `json:"version,omitzero"`
	// HasExactACLs is false for an import of release 2, whose files inherit default ACLs, until it is known to have none.
	HasExactACLs bool `json:"has_exact_acls,omitempty"`
	// MountID is the result of getMountID when the image was last loaded or compared with its manifest, and Condition
	// is the result. It is zero until a repair has been read back, and after VerifyImages has omitted the image.
	MountID   object.Digest `json:"mount_id,omitzero"`
	Condition condition     `json:"condition,omitempty"`
}

type layerRecord struct {
	DiffID object.Digest `json:"diff_id"`
	// DiskBytes estimates the space of the unpacked layer.
	DiskBytes int64 `json:"disk_bytes"`
	// Manifest is the tree that the stack shows up to this layer.
	Manifest object.Digest `json:"manifest"`
	// InexactDirectories lists the directories below which that tree may have inherited ACLs. A path need not be UTF-8.
	InexactDirectories [][]byte `json:"inexact_directories,omitempty"`
}

func (i *Importer) loadState() error {
	loaded, err := readState(i.config.Directory)
	i.state.Store(loaded)
	if errors.Is(err, durable.ErrDamaged) {
		i.config.Logger.Warn("the images will be imported again", "error", err)
		return nil
	}
	return err
}

// readState returns an empty state if directory has no readable one.
func readState(directory string) (_ *state, err error) {
	for _, name := range []string{stateFile, stateCopyFile} {
		loaded := newState()
		readErr := durable.ReadJSON(filepath.Join(directory, name), loaded)
		if readErr == nil {
			if name == stateCopyFile { // It may lack the latest damage.
				loaded.RetainedMountID = object.Digest{}
				for root, record := range loaded.Images {
					record.MountID = object.Digest{}
					loaded.Images[root] = record
				}
			}
			return loaded, nil
		}
		if !errors.Is(readErr, fs.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
	}
	return newState(), err
}

// updateState durably applies modify to a copy of the state. It requires importMutex.
func (i *Importer) updateState(modify func(*state)) error {
	updated := i.state.Load().copyWith(modify)
	if err := durable.WriteJSON(filepath.Join(i.config.Directory, stateFile), updated, 0o600); err != nil {
		return err
	}
	i.state.Store(updated)
	_ = durable.WriteJSON(filepath.Join(i.config.Directory, stateCopyFile), updated, 0o600) // See stateCopyFile.
	return nil
}

// recordFindings is updateState for the result of a verification, which a full or read-only disk must not hide. The next process
// then verifies again.
func (i *Importer) recordFindings(modify func(*state)) {
	if err := i.updateState(modify); err != nil {
		i.voidStoredVerifications()
		i.config.Logger.Warn("cannot record the verification of an image", "error", err)
		i.state.Store(i.state.Load().copyWith(modify))
	}
}

func (i *Importer) getIndexPath(root object.Digest) string {
	return filepath.Join(i.config.Directory, indexDirectory, root.Hex())
}

func (i *Importer) writeIndex(root object.Digest, index layerdiff.Index) error {
	return durable.WriteFile(i.getIndexPath(root), index.Encode(), 0o600)
}

// removeUnusedIndexes keeps those of the bases and of the top layers.
func (i *Importer) removeUnusedIndexes() error {
	var usedPaths []string
	for root, image := range i.state.Load().Images {
		usedPaths = append(usedPaths, i.getIndexPath(root), i.getIndexPath(image.Layers[0].Manifest))
	}

	directory := filepath.Join(i.config.Directory, indexDirectory)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if path := filepath.Join(directory, entry.Name()); !slices.Contains(usedPaths, path) {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}
