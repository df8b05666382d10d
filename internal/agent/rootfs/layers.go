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

	"github.com/wisp-registry/wisp/internal/object"
)

// An image is a thin layer above a base, which other images may share. A base is a whole tree, or a patch: the
// differences from another base. Patches keep thin layers small, so a small update does not repeat earlier changes.
//
// A whole base is named "base-ID", a patch "LOWER_BASE-ID", and a thin layer "MANIFEST_HEX-BASE-ID". Names are never
// reused, because a damaged tree may still be mounted when it is replaced.
const (
	basePrefix = "base"
	// maxThinEntryCount is the size above which a layer becomes a patch.
	maxThinEntryCount = 256
	// maxPatchCount limits the patches of one image, each of which lengthens lookups and the names of trees.
	maxPatchCount = 3
	// rebaseDivisor limits a layer to this fraction of the entries of the tree below it.
	rebaseDivisor = 4
)

// layerStack is a locked tree, followed by those below it.
type layerStack []*tree

func (s layerStack) Close() (err error) {
	for _, layer := range s {
		err = errors.Join(err, layer.Close())
	}
	return err
}

func (s layerStack) listStubLayers() (layers []stubLayer) {
	for _, layer := range s {
		layers = append(layers, layer.stubLayer)
	}
	return layers
}

// verifyStubs withdraws every damaged layer.
func (s layerStack) verifyStubs() (err error) {
	for _, layer := range s {
		err = errors.Join(err, layer.verifyStubs())
	}
	return err
}

// parseTreeName returns the manifest of a thin layer, and the name of the tree below name. Either may be empty.
func parseTreeName(name string) (manifestHex, lowerName string) {
	if !isBaseName(name) {
		manifestHex, name, _ = strings.Cut(name, "-")
	}
	if lowerName = name[:max(0, strings.LastIndexByte(name, '-'))]; !isBaseName(lowerName) {
		return manifestHex, ""
	}
	return manifestHex, lowerName
}

// listStackNames returns name and the names of the trees below it.
func listStackNames(name string) (names []string) {
	for ; name != ""; _, name = parseTreeName(name) {
		names = append(names, name)
	}
	return names
}

// listTreeNames returns each name before those of the trees below it.
func (m *Manager) listTreeNames() ([]string, error) {
	entries, err := os.ReadDir(m.treesDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	slices.SortStableFunc(names, func(left, right string) int { return len(right) - len(left) })
	return names, err
}

// layerRequest selects the layers of one manifest.
type layerRequest struct {
	root object.Digest
	// source has the pages of root.
	source object.Source
	// previousRoot, unless zero, is a manifest whose base probably suits root.
	previousRoot object.Digest
	// isForLaterStart skips the verification of an existing base, which takes most of the time and which a start repeats.
	isForLaterStart bool
}

// openLayers returns the requested layers. It writes them if they are absent or damaged.
func (m *Manager) openLayers(ctx context.Context, request layerRequest) (layerStack, error) {
	names, err := m.listTreeNames()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if manifestHex, _ := parseTreeName(name); manifestHex == request.root.Hex() {
			if stack := m.lockStack(name, layerStack.verifyStubs); stack != nil {
				return stack, nil
			}
		}
	}

	stack, err := m.createLayers(ctx, request, names)
	if !request.isForLaterStart { // An agent without root writes no layers, and removes none. The new ones have locked their bases.
		m.removeOldTrees()
	}
	if err != nil {
		return nil, errors.Join(err, stack.Close())
	}
	return stack, nil
}

// lockStack returns the stack whose topmost tree is topName, or nil unless that is finished and passes check.
func (m *Manager) lockStack(topName string, check func(layerStack) error) (stack layerStack) {
	var err error
	for _, name := range listStackNames(topName) {
		layer, treeErr := m.openTree(name)
		if treeErr == nil {
			stack = append(stack, layer)
		}
		err = errors.Join(err, treeErr)
	}
	if err == nil {
		err = check(stack)
	}

	if err != nil {
		slog.Debug("skipping a layer", "name", topName, "cause", errors.Join(err, stack.Close()))
		return nil
	}
	return stack
}

// createLayers writes a thin layer, and also a base unless treeNames has a very similar one. The caller must close the
// result even after an error.
func (m *Manager) createLayers(ctx context.Context, request layerRequest, treeNames []string) (_ layerStack, err error) {
	stack, content := m.selectBase(ctx, request, treeNames)
	if stack == nil {
		stack, content.entries, err = m.createWholeBase(ctx, request)
	} else if len(content.entries) > maxThinEntryCount && !hasObjectDirectoryName(content.entries) {
		stack, err = m.createBase(ctx, request, stack, content)
		content.entries = content.entries[:1]
	}
	if err != nil {
		return stack, err
	}

	entries := hideObjectDirectory(content.entries)
	thin, err := m.createTree(ctx, request, request.root.Hex()+"-"+stack[0].getName(), entries)
	if err != nil {
		return stack, err
	}
	return slices.Insert(stack, 0, thin), thin.writeRecord()
}

// selectBase locks the first base that is similar to the requested manifest, and returns it with the layer that shows
// that manifest above it. It returns nil if there is none.
func (m *Manager) selectBase(ctx context.Context, request layerRequest, treeNames []string) (base layerStack, content layerContent) {
	for _, name := range listBaseNames(treeNames, request.previousRoot) {
		base = m.lockStack(name, func(stack layerStack) (err error) {
			if content, err = computeLayer(ctx, stack, request); err != nil || request.isForLaterStart {
				return err
			}
			return stack.verifyStubs()
		})
		if base != nil {
			break
		}
	}
	return base, content
}

// listBaseNames puts the bases of previousRoot first, because comparing with an unrelated image loads both manifests.
func listBaseNames(treeNames []string, previousRoot object.Digest) (names []string) {
	for _, name := range treeNames {
		if manifestHex, baseName := parseTreeName(name); manifestHex == previousRoot.Hex() {
			names = append(names, listStackNames(baseName)...)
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

// removeUnusedTrees removes thin layers first, and then the bases that have no tree above them.
func (m *Manager) removeUnusedTrees() error {
	names, err := m.listTreeNames()
	for _, name := range names {
		// The test is repeated under the lock, because a start may have selected the tree meanwhile.
		if isUnused, _ := m.isTreeUnused(name); isUnused {
			err = errors.Join(err, removeUnlessUsed(filepath.Join(m.treesDirectory, name), func() (bool, error) { return m.isTreeUnused(name) }))
		}
	}
	return err
}

// isWithdrawn reports whether a tree is unfinished, or was found to be damaged.
func (m *Manager) isWithdrawn(name string) bool {
	isAbsent := func(file string) bool {
		_, err := os.Stat(filepath.Join(m.treesDirectory, name, file))
		return errors.Is(err, fs.ErrNotExist)
	}
	isUnfinished := isAbsent(recordFile) && isAbsent(formerRecordFile)
	return isUnfinished || (isBaseName(name) && isAbsent(originFile))
}

func (m *Manager) isTreeUnused(name string) (bool, error) {
	if manifestHex, _ := parseTreeName(name); manifestHex != "" {
		listRequired := m.store.ListRequiredManifests
		if slices.ContainsFunc(listStackNames(name), m.isWithdrawn) {
			listRequired = m.store.ListInstanceManifests
		}
		isTreeRoot := func(root object.Digest) bool { return root.Hex() == manifestHex }
		required, err := listRequired()
		if err == nil && !slices.ContainsFunc(required, isTreeRoot) {
			required, err = m.store.ListMountPins()
		}
		return err == nil && !slices.ContainsFunc(required, isTreeRoot), err
	}

	names, err := m.listTreeNames()
	return err == nil && !slices.ContainsFunc(names, func(other string) bool {
		_, lowerName := parseTreeName(other)
		return lowerName == name
	}), err
}
