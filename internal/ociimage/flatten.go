package ociimage

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/manifest"
)

const setgidBit = 0o2000

// Flatten applies listings in order, as an unpacker would to an empty directory, and returns the resulting
// tree. It does not modify listings.
func Flatten(config []byte, listings []*Listing) (*manifest.Manifest, error) {
	filesystem := tree{root: &node{inode: newImplicitDirectory(&manifest.Entry{})}}
	for layerIndex, listing := range listings {
		filesystem.layerNumber = layerIndex + 1
		for index := range listing.Changes {
			change := &listing.Changes[index]
			if err := filesystem.applyChange(change); err != nil {
				return nil, fmt.Errorf("layer %d of %d: entry %q: %w", layerIndex+1, len(listings), change.Entry.Path, err)
			}
		}
		filesystem.removeWhiteoutDirectories()
	}
	flattened, err := manifest.New(config, filesystem.listEntries())
	if err != nil {
		return nil, newInvalidError("%w", err)
	}
	return flattened, nil
}

// inode is the content and metadata that hardlinks share. Replacing or removing one path leaves the others intact.
type inode struct {
	// attributes belongs to a listing. Its Path is meaningless.
	attributes *manifest.Entry
	// hardlinkGroup is set when a second path is linked to the inode.
	hardlinkGroup string
}

// newImplicitDirectory returns a directory that no layer describes: the result of mkdir by root with umask 022,
// but with a fixed mtime, so that an image always has the same manifest.
func newImplicitDirectory(parent *manifest.Entry) *inode {
	attributes := &manifest.Entry{Type: manifest.TypeDirectory, Mode: 0o755, ModTime: time.Unix(0, 0).UTC()}
	if parent.Mode&setgidBit != 0 {
		attributes.Mode, attributes.GID = attributes.Mode|setgidBit, parent.GID
	}
	return &inode{attributes: attributes}
}

// node is a directory entry. A nil *node is a path that does not exist.
type node struct {
	inode    *inode
	children map[string]*node
	// writtenLayer is the number of the last layer that wrote this node or a descendant.
	writtenLayer int
	// prunedLayer is the number of the last layer that removed the descendants from lower layers.
	prunedLayer int
}

func (n *node) hasType(fileType manifest.Type) bool {
	return n != nil && n.inode.attributes.Type == fileType
}

func (n *node) getChild(name string) *node {
	if n == nil {
		return nil
	}
	return n.children[name]
}

type tree struct {
	root *node
	// layerNumber counts from 1 and identifies the layer that is being applied.
	layerNumber int
	linkCount   int
	budget      metadataBudget
	// whiteoutDirectories has the implicit directories of the current layer whose names are whiteouts.
	whiteoutDirectories []childReference
}

type childReference struct {
	parent *node
	name   string
}

// removeWhiteoutDirectories ends a layer. Until then, hardlinks may name their files, as in ".wh..wh.plnk" of AUFS.
func (t *tree) removeWhiteoutDirectories() {
	for _, directory := range t.whiteoutDirectories {
		delete(directory.parent.children, directory.name)
	}
	t.whiteoutDirectories = nil
}

// component is one step of a resolved path.
type component struct {
	name string
	node *node
}

// resolvedPath starts at the root and contains no symlink. Its last components may not exist.
type resolvedPath []component

func (p resolvedPath) getNode() *node { return p[len(p)-1].node }

func (t *tree) applyChange(change *Change) error {
	directoryPath, name := path.Split(change.Entry.Path)
	if change.Operation == OperationOpaque {
		directoryPath = change.Entry.Path
	}
	directory, err := t.resolvePath(directoryPath)
	if err != nil {
		return err
	}
	switch change.Operation {
	case OperationOpaque:
		t.removeLowerChildren(directory.getNode())
		return nil
	case OperationWhiteout:
		t.removeLowerChild(directory.getNode(), name)
		return nil
	case OperationLink:
		target, err := t.linkInode(change.Entry.LinkTarget)
		if err != nil {
			return err
		}
		return t.writeNode(directory, name, target)
	case OperationCreate:
		return t.writeNode(directory, name, &inode{attributes: &change.Entry})
	}
	return newInvalidError("unknown operation %d", change.Operation)
}

// resolvePath follows every symlink in remaining, with the tree's root as the root directory.
func (t *tree) resolvePath(remaining string) (resolvedPath, error) {
	resolved := append(make(resolvedPath, 0, strings.Count(remaining, "/")+2), component{node: t.root})
	symlinkCount := 0
	for remaining != "" {
		var name string
		name, remaining, _ = strings.Cut(remaining, "/")
		switch child := resolved.getNode().getChild(name); {
		case name == "" || name == ".":
		case name == "..":
			resolved = resolved[:max(1, len(resolved)-1)]
		case child.hasType(manifest.TypeSymlink):
			if symlinkCount++; symlinkCount > maxSymlinkCount {
				return nil, newInvalidError("path leads through more than %d symlinks", maxSymlinkCount)
			}
			target := child.inode.attributes.LinkTarget
			if path.IsAbs(target) {
				resolved = resolved[:1]
			}
			remaining = target + "/" + remaining
		default:
			resolved = append(resolved, component{name, child})
		}
	}
	return resolved, nil
}

// linkInode returns the inode at targetPath, without following a final symlink, and marks it as shared.
func (t *tree) linkInode(targetPath string) (*inode, error) {
	directoryPath, name := path.Split(targetPath)
	directory, err := t.resolvePath(directoryPath)
	if err != nil {
		return nil, err
	}
	target := directory.getNode().getChild(name)
	if target == nil || target.hasType(manifest.TypeDirectory) {
		return nil, newInvalidError("hardlink target %q does not exist or is a directory", targetPath)
	}
	t.linkCount++
	target.inode.hardlinkGroup = strconv.Itoa(t.linkCount)
	return target.inode, nil
}

// writeNode puts content at name in directory. A parent that is missing or not a directory becomes one.
func (t *tree) writeNode(directory resolvedPath, name string, content *inode) error {
	if name == manifest.RootPath {
		if content.attributes.Type != manifest.TypeDirectory {
			return newInvalidError("the root must be a directory, not a %s", content.attributes.Type)
		}
		t.root.inode = content
		return nil
	}
	parent, pathLength := t.root, 0
	for _, step := range directory[1:] {
		pathLength += len(step.name) + 1
		if !step.node.hasType(manifest.TypeDirectory) {
			step.node = t.setChild(parent, step.name, newImplicitDirectory(parent.inode.attributes))
			if err := t.budget.addEntry(step.node.inode.attributes, pathLength); err != nil {
				return err
			}
			if strings.HasPrefix(step.name, whiteoutPrefix) {
				t.whiteoutDirectories = append(t.whiteoutDirectories, childReference{parent, step.name})
			}
		}
		parent = step.node
		parent.writtenLayer = t.layerNumber
	}
	t.setChild(parent, name, content)
	return t.budget.addEntry(content.attributes, pathLength+len(name))
}

// setChild replaces a child of parent. A directory that replaces a directory keeps its children.
func (t *tree) setChild(parent *node, name string, content *inode) *node {
	child := parent.children[name]
	if !child.hasType(manifest.TypeDirectory) || content.attributes.Type != manifest.TypeDirectory {
		if parent.children == nil {
			parent.children = map[string]*node{}
		}
		child = &node{}
		parent.children[name] = child
	}
	child.inode, child.writtenLayer = content, t.layerNumber
	return child
}

// removeLowerChild applies a whiteout, which never hides what its own layer wrote, whatever their order.
func (t *tree) removeLowerChild(parent *node, name string) {
	switch child := parent.getChild(name); {
	case child == nil:
	case child.writtenLayer == t.layerNumber:
		t.removeLowerChildren(child)
	default:
		delete(parent.children, name)
	}
}

// removeLowerChildren visits each directory once per layer, so repeated whiteouts take linear time.
func (t *tree) removeLowerChildren(directory *node) {
	if directory == nil || directory.prunedLayer == t.layerNumber {
		return
	}
	directory.prunedLayer = t.layerNumber
	for name := range directory.children {
		t.removeLowerChild(directory, name)
	}
}

func (t *tree) listEntries() []manifest.Entry {
	return appendEntries(make([]manifest.Entry, 0, t.budget.entryCount.Load()+1), manifest.RootPath, t.root)
}

// appendEntries appends current and its descendants in manifest order.
func appendEntries(entries []manifest.Entry, currentPath string, current *node) []manifest.Entry {
	entry := *current.inode.attributes
	entry.Path, entry.HardlinkGroup, entry.Xattrs = currentPath, current.inode.hardlinkGroup, slices.Clone(entry.Xattrs)
	entries = append(entries, entry)
	if len(current.children) == 0 {
		return entries
	}
	prefix := strings.TrimPrefix(currentPath+"/", manifest.RootPath+"/")
	for _, name := range slices.Sorted(maps.Keys(current.children)) {
		entries = appendEntries(entries, prefix+name, current.children[name])
	}
	return entries
}
