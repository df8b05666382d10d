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

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// A base is named "base-ID", and a thin layer "MANIFEST_HEX-base-ID-SUFFIX". Names are never reused, because a
// damaged tree may still be mounted when it is replaced.
const (
	basePrefix = "base"
	// rebaseDivisor limits a thin layer to this fraction of its base's entries.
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

// layerRequest selects the layers of one manifest.
type layerRequest struct {
	root object.Digest
	// previousRoot, unless zero, is a manifest whose base probably suits root.
	previousRoot object.Digest
	// isForLaterStart skips the verification of an existing base, which takes most of the time and which a start repeats.
	isForLaterStart bool
}

// openLayers returns the requested layers. It writes them if they are absent or damaged.
func (m *Manager) openLayers(ctx context.Context, request layerRequest) (layerPair, error) {
	names, err := m.listTreeNames()
	if err != nil {
		return layerPair{}, err
	}
	for _, name := range names {
		if manifestHex, baseName, _ := parseThinName(name); manifestHex == request.root.Hex() {
			pair, err := m.openLayerPair(name, baseName)
			if err == nil {
				return pair, nil
			}
			slog.Debug("skipping an unfinished or damaged layer", "error", err)
		}
	}
	return m.createLayers(ctx, request, names)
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

// createLayers writes a thin layer, and also a base unless treeNames has a similar one.
func (m *Manager) createLayers(ctx context.Context, request layerRequest, treeNames []string) (pair layerPair, err error) {
	var created []*tree
	var thinEntries []manifest.Entry
	if pair.base, thinEntries = m.selectBase(ctx, request, treeNames); pair.base == nil {
		if pair.base, thinEntries, err = m.createBase(ctx, request); err != nil {
			return pair, err
		}
		created = append(created, pair.base)
	}

	if pair.thin, err = m.createTree(ctx, request, request.root.Hex()+"-"+pair.base.getName(), hideObjectDirectory(thinEntries)); err != nil {
		return pair, errors.Join(err, pair.base.lock.Close())
	}
	if err := commitTrees(append(created, pair.thin)...); err != nil {
		return pair, errors.Join(err, pair.Close())
	}
	return pair, nil
}

// selectBase locks the first base that is similar to the requested manifest, and returns it with the entries of the thin
// layer. It returns nil if there is none.
func (m *Manager) selectBase(ctx context.Context, request layerRequest, treeNames []string) (*tree, []manifest.Entry) {
	for _, name := range listBaseNames(treeNames, request.previousRoot) {
		lock, err := lockDirectory(filepath.Join(m.treesDirectory, name), unix.LOCK_SH)
		if err != nil {
			continue
		}

		var entries []manifest.Entry
		base := &tree{lock: lock}
		if _, err = os.Stat(base.getPath(recordFile)); err == nil {
			entries, err = m.computeThinLayer(ctx, base, request.root)
		}
		if entries != nil && !request.isForLaterStart {
			err = base.verifyRecord()
		}
		if entries != nil && err == nil {
			return base, entries
		}
		slog.Debug("skipping a base", "name", name, "error", err)
		lock.Close()
	}
	return nil, nil
}

// listBaseNames puts the base of previousRoot first, because comparing with an unrelated image loads both manifests.
func listBaseNames(treeNames []string, previousRoot object.Digest) (names []string) {
	for _, name := range treeNames {
		if manifestHex, baseName, _ := parseThinName(name); manifestHex == previousRoot.Hex() {
			names = append(names, baseName)
		}
	}
	for _, name := range treeNames {
		if isBaseName(name) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

func isBaseName(name string) bool { return strings.HasPrefix(name, basePrefix+"-") }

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
