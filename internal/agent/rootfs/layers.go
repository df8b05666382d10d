package rootfs

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// A base is named "base-ID", and a thin layer "MANIFEST_HEX-base-ID-SUFFIX". Names are never reused, because a
// damaged tree may still be mounted when it is replaced.
const (
	basePrefix = "base"
	// rebaseDivisor limits a thin layer to this fraction of its image's entries.
	rebaseDivisor = 4
)

// layerPair shows one image: a thin layer above a base, which other images may share.
type layerPair struct{ thin, base *tree }

func (p layerPair) Close() error { return errors.Join(p.thin.lock.Close(), p.base.lock.Close()) }

// parseThinName returns the manifest and the base that the name of a thin layer states.
func parseThinName(name string) (manifestHex, baseName string, isThin bool) {
	fields := strings.Split(name, "-")
	if len(fields) != 4 {
		return "", "", false
	}
	return fields[0], fields[1] + "-" + fields[2], true
}

func (m *Manager) listTreeNames() ([]string, error) {
	entries, err := os.ReadDir(m.treesDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

// openLayers returns verified layers of the manifest root. It writes them if they are absent or damaged.
func (m *Manager) openLayers(ctx context.Context, root object.Digest) (layerPair, error) {
	names, err := m.listTreeNames()
	if err != nil {
		return layerPair{}, err
	}
	for _, name := range names {
		if manifestHex, baseName, _ := parseThinName(name); manifestHex == root.Hex() {
			pair, err := m.openLayerPair(name, baseName)
			if err == nil {
				return pair, nil
			}
			slog.Debug("skipping an unfinished or damaged layer", "error", err)
		}
	}

	image, err := m.loadTree(ctx, root)
	if err != nil {
		return layerPair{}, err
	}
	return m.createLayers(ctx, root, image, names)
}

func (m *Manager) openLayerPair(thinName, baseName string) (pair layerPair, err error) {
	if pair.thin, err = openTree(filepath.Join(m.treesDirectory, thinName)); err != nil {
		return pair, err
	}
	if pair.base, err = openTree(filepath.Join(m.treesDirectory, baseName)); err != nil {
		return pair, errors.Join(err, pair.thin.lock.Close())
	}
	return pair, nil
}

func (m *Manager) loadTree(ctx context.Context, root object.Digest) (layerdiff.Tree, error) {
	image, err := manifest.Loader{Source: m.store}.Load(ctx, root)
	if err != nil {
		return layerdiff.Tree{}, err
	}
	return layerdiff.NewTree(image), nil
}

// createLayers writes a thin layer, and also a base unless treeNames has a similar one.
func (m *Manager) createLayers(ctx context.Context, root object.Digest, image layerdiff.Tree, treeNames []string) (pair layerPair, err error) {
	var created []*tree
	var thinEntries []manifest.Entry
	if pair.base, thinEntries = m.selectBase(image, treeNames); pair.base == nil {
		base, err := selectBaseTree(image)
		if err != nil {
			return pair, err
		}
		if pair.base, err = m.createTree(ctx, basePrefix, base.Entries, base.Index); err != nil {
			return pair, err
		}
		created, thinEntries = append(created, pair.base), image.ComputeLayer(base.Index)
	}

	if pair.thin, err = m.createTree(ctx, root.Hex()+"-"+pair.base.getName(), hideObjectDirectory(thinEntries), nil); err != nil {
		return pair, errors.Join(err, pair.base.lock.Close())
	}
	if err := commitTrees(append(created, pair.thin)...); err != nil {
		return pair, errors.Join(err, pair.Close())
	}
	return pair, nil
}

// selectBase opens the intact base that needs the smallest thin layer, and returns that layer. It returns nil if a new
// base is better.
func (m *Manager) selectBase(image layerdiff.Tree, treeNames []string) (selected *tree, thinEntries []manifest.Entry) {
	maxEntryCount := len(image.Entries) / rebaseDivisor
	for _, name := range treeNames {
		if !strings.HasPrefix(name, basePrefix+"-") {
			continue
		}
		index, err := layerdiff.ReadIndex(filepath.Join(m.treesDirectory, name, indexFile))
		if err != nil {
			continue
		}
		entries := image.ComputeLayer(index)
		if len(entries) > maxEntryCount {
			continue
		}
		if base, err := openTree(filepath.Join(m.treesDirectory, name)); err == nil {
			if selected != nil {
				selected.lock.Close()
			}
			selected, thinEntries, maxEntryCount = base, entries, len(entries)-1
		}
	}
	return selected, thinEntries
}

// removeUnusedTrees removes thin layers first, and then the bases that have none.
func (m *Manager) removeUnusedTrees() error {
	names, err := m.listTreeNames()
	for _, removesThinLayers := range []bool{true, false} {
		for _, name := range names {
			// The test is repeated under the lock, because a start may have selected the tree meanwhile.
			if _, _, isThin := parseThinName(name); isThin == removesThinLayers {
				if isUnused, _ := m.isTreeUnused(name); isUnused {
					err = errors.Join(err, removeUnlessUsed(filepath.Join(m.treesDirectory, name), func() (bool, error) { return m.isTreeUnused(name) }))
				}
			}
		}
	}
	return err
}

func (m *Manager) isTreeUnused(name string) (bool, error) {
	if manifestHex, _, isThin := parseThinName(name); isThin {
		if _, err := os.Stat(filepath.Join(m.treesDirectory, name, recordFile)); errors.Is(err, fs.ErrNotExist) {
			return true, nil
		}
		required, err := m.store.ListRequiredManifests()
		return err == nil && !slices.ContainsFunc(required, func(root object.Digest) bool { return root.Hex() == manifestHex }), err
	}

	names, err := m.listTreeNames()
	return err == nil && !slices.ContainsFunc(names, func(other string) bool {
		_, baseName, _ := parseThinName(other)
		return baseName == name
	}), err
}
