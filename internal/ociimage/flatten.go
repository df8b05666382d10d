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

// Flatten returns the tree that containerd and podman show for some layers: each layer is unpacked into an empty directory,
// and overlayfs merges those. So a member's path never follows a symlink of another layer. It modifies no listing.
// It merges each layer before it calls waitForListing for the next.
func Flatten(config []byte, layerCount int, waitForListing func(index int) (*Listing, error)) (*manifest.Manifest, error) {
	merged := &tree{root: &node{inode: newImplicitDirectory(&manifest.Entry{})}}
	for layerIndex := range layerCount {
		listing, err := waitForListing(layerIndex)
		if err != nil {
			return nil, err
		}
		layer := unpackedLayer{tree: tree{root: &node{inode: merged.root.inode}}, lower: merged}
		for index := range listing.Changes {
			change := &listing.Changes[index]
			if err := layer.applyChange(change); err != nil {
				return nil, fmt.Errorf("layer %d of %d: entry %q: %w", layerIndex+1, layerCount, change.Entry.Path, err)
			}
		}
		layer.root.isOpaque = false // Overlayfs always merges the root.
		merged.root = mergeNodes(merged.root, layer.root)
	}

	entryCount := merged.root.countEntries()
	if entryCount > manifest.MaxEntryCount {
		return nil, newInvalidError("entry count %d exceeds the limit of %d", entryCount, manifest.MaxEntryCount)
	}
	flattened, err := manifest.New(config, appendEntries(make([]manifest.Entry, 0, entryCount), manifest.RootPath, merged.root))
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

// applyLinkAttributes gives i the attributes in the header of a hardlink, if link has them. The chown of an unpacker
// clears capabilities.
func (i *inode) applyLinkAttributes(link *manifest.Entry) {
	if link.Type == 0 {
		return
	}
	updated := *i.attributes
	updated.UID, updated.GID, updated.ModTime = link.UID, link.GID, link.ModTime
	if updated.Type != manifest.TypeSymlink {
		updated.Mode = link.Mode
	}

	updated.Xattrs = slices.DeleteFunc(slices.Clone(updated.Xattrs), func(existing manifest.Xattr) bool {
		return existing.Name == "security.capability" || slices.ContainsFunc(link.Xattrs, func(added manifest.Xattr) bool { return added.Name == existing.Name })
	})
	for _, xattr := range link.Xattrs {
		if IsPortableXattr(xattr.Name, updated.Type) {
			updated.Xattrs = append(updated.Xattrs, xattr)
		}
	}
	i.attributes = &updated
}

// whiteoutInode is how overlayfs stores a whiteout: a character device with the number 0:0.
var whiteoutInode = &inode{attributes: &manifest.Entry{Type: manifest.TypeCharDevice}}

// newImplicitDirectory returns a directory that no layer describes: the result of mkdir and chmod 755 by root,
// but with a fixed mtime, so that an image always has the same manifest.
func newImplicitDirectory(parent *manifest.Entry) *inode {
	attributes := &manifest.Entry{Type: manifest.TypeDirectory, Mode: 0o755, ModTime: time.Unix(0, 0).UTC()}
	if parent.Mode&setgidBit != 0 {
		attributes.GID = parent.GID
	}
	return &inode{attributes: attributes}
}

// node is a directory entry. A nil *node is a path that does not exist.
type node struct {
	inode    *inode
	children map[string]*node
	// isOpaque hides the children that the directory has in lower layers.
	isOpaque bool
	// isImplicit marks a directory that its layer has no member for.
	isImplicit bool
}

func (n *node) hasType(fileType manifest.Type) bool {
	return n != nil && n.inode.attributes.Type == fileType
}

func (n *node) isWhiteout() bool {
	return n.hasType(manifest.TypeCharDevice) && n.inode.attributes.DeviceMajor == 0 && n.inode.attributes.DeviceMinor == 0
}

func (n *node) getChild(name string) *node {
	if n == nil {
		return nil
	}
	return n.children[name]
}

func (n *node) countEntries() int {
	count := 1
	for _, child := range n.children {
		count += child.countEntries()
	}
	return count
}

// mergeNodes returns upper above lower, which may be nil, and reuses both.
func mergeNodes(lower, upper *node) *node {
	var lowerChildren map[string]*node
	merged := upper
	if lower.hasType(manifest.TypeDirectory) && upper.hasType(manifest.TypeDirectory) && !upper.isOpaque && lower.children != nil {
		merged, lower.inode, lowerChildren = lower, upper.inode, lower.children
	}

	for name, child := range upper.children {
		// Until the end of its layer, hardlinks may name the files of a directory such as ".wh..wh.plnk" of AUFS.
		isWhiteoutDirectory := child.isImplicit && strings.HasPrefix(name, whiteoutPrefix)
		if child.isWhiteout() || isWhiteoutDirectory {
			delete(merged.children, name)
		} else {
			merged.children[name] = mergeNodes(lowerChildren[name], child)
		}
	}
	return merged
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

type tree struct {
	root *node
	// These count, in the merged tree, for all layers.
	linkCount, memberCount, implicitCount int
	budget                                metadataBudget
}

// component is one step of a resolved path.
type component struct {
	name string
	node *node
}

// resolvedPath starts at the root and contains no symlink. Its last components may not exist.
type resolvedPath []component

func (p resolvedPath) getNode() *node { return p[len(p)-1].node }

// resolvePath follows every symlink in remaining, with the tree's root as the root directory.
func (t *tree) resolvePath(remaining string) (resolved resolvedPath, symlinkCount int, err error) {
	resolved = append(make(resolvedPath, 0, strings.Count(remaining, "/")+2), component{node: t.root})
	for remaining != "" {
		var name string
		name, remaining, _ = strings.Cut(remaining, "/")
		switch child := resolved.getNode().getChild(name); {
		case name == "" || name == ".":
		case name == "..":
			resolved = resolved[:max(1, len(resolved)-1)]
		case child.hasType(manifest.TypeSymlink):
			if symlinkCount++; symlinkCount > maxSymlinkCount {
				return nil, 0, newInvalidError("path leads through more than %d symlinks", maxSymlinkCount)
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
	return resolved, symlinkCount, nil
}

// unpackedLayer is the directory into which one layer is unpacked.
type unpackedLayer struct {
	tree
	lower *tree
}

func (l *unpackedLayer) applyChange(change *Change) error {
	l.lower.memberCount++
	directoryPath, name := path.Split(change.Entry.Path)
	if change.Operation == OperationOpaque {
		directoryPath = change.Entry.Path
	}
	directory, symlinkCount, err := l.resolvePath(directoryPath)
	if err != nil {
		return err
	}

	switch change.Operation {
	case OperationOpaque, OperationWhiteout:
		// Some builders list the former content of a directory that the layer replaces with a file or symlink.
		isReplaced := func(step component) bool { return step.node != nil && !step.node.hasType(manifest.TypeDirectory) }
		if slices.ContainsFunc(directory, isReplaced) || (symlinkCount > 0 && directory.getNode() == nil) {
			return nil
		}
		return l.hideLowerFiles(directory, name, change.Operation)
	case OperationLink:
		target, err := l.linkInode(change.Entry.LinkTarget)
		if err != nil {
			return err
		}
		target.applyLinkAttributes(&change.Entry)
		return l.writeNode(directory, name, target)
	case OperationCreate:
		return l.writeNode(directory, name, &inode{attributes: &change.Entry})
	}
	return newInvalidError("unknown operation %d", change.Operation)
}

// hideLowerFiles applies a whiteout or an opaque marker. Neither hides what its own layer wrote.
func (l *unpackedLayer) hideLowerFiles(directory resolvedPath, name string, operation Operation) error {
	if operation == OperationOpaque {
		parent, _, err := l.createParents(directory)
		if err == nil {
			parent.isOpaque = true
		}
		return err
	}

	if existing := directory.getNode().getChild(name); existing != nil {
		existing.isOpaque = true
		return nil
	}
	return l.writeNode(directory, name, whiteoutInode)
}

// linkInode returns the inode at targetPath, without following a final symlink, and marks it as shared. Runtimes refuse a
// target in a lower layer, but the OCI specification does not.
func (l *unpackedLayer) linkInode(targetPath string) (*inode, error) {
	directoryPath, name := path.Split(targetPath)
	var target *node
	for _, candidate := range []*tree{&l.tree, l.lower} {
		directory, _, err := candidate.resolvePath(directoryPath)
		if err != nil {
			return nil, err
		}
		if target = directory.getNode().getChild(name); target != nil {
			break
		}
	}
	if target == nil || target.inode == whiteoutInode || target.hasType(manifest.TypeDirectory) {
		return nil, newInvalidError("hardlink target %q does not exist or is a directory", targetPath)
	}

	l.lower.linkCount++
	target.inode.hardlinkGroup = strconv.Itoa(l.lower.linkCount)
	return target.inode, nil
}

// writeNode puts content at name in directory. A directory that replaces a directory keeps its children.
func (l *unpackedLayer) writeNode(directory resolvedPath, name string, content *inode) error {
	if name == manifest.RootPath {
		return l.writeRoot(content.attributes)
	}
	parent, pathLength, err := l.createParents(directory)
	if err != nil {
		return err
	}

	if existing := parent.children[name]; existing.hasType(manifest.TypeDirectory) && content.attributes.Type == manifest.TypeDirectory {
		existing.inode, existing.isImplicit = content, false
	} else {
		parent.setChild(name, &node{inode: content})
	}
	return l.lower.budget.addEntry(content.attributes, pathLength+len(name))
}

// writeRoot keeps only the mtime, because runtimes give a container a root directory of their own.
func (l *unpackedLayer) writeRoot(attributes *manifest.Entry) error {
	if attributes.Type != manifest.TypeDirectory {
		return newInvalidError("the root must be a directory, not a %s", attributes.Type)
	}
	l.root.inode = newImplicitDirectory(&manifest.Entry{})
	l.root.inode.attributes.ModTime = attributes.ModTime
	return nil
}

// createParents makes each component of directory a directory, and returns the last one and the length of its path.
// As in containerd, a new one has the attributes of the directory that it hides.
func (l *unpackedLayer) createParents(directory resolvedPath) (parent *node, pathLength int, err error) {
	parent, lower := l.root, l.lower.root
	for _, step := range directory[1:] {
		lower, pathLength = lower.getChild(step.name), pathLength+len(step.name)+1
		if !step.node.hasType(manifest.TypeDirectory) {
			step.node = &node{isOpaque: step.node != nil, isImplicit: true}
			if lower.hasType(manifest.TypeDirectory) && !step.node.isOpaque {
				step.node.inode = lower.inode
			} else {
				step.node.inode = newImplicitDirectory(parent.inode.attributes)
			}
			parent.setChild(step.name, step.node)
			if l.lower.implicitCount++; l.lower.implicitCount > implicitAllowance+maxImplicitPerMember*l.lower.memberCount {
				return nil, 0, newInvalidError("directories without a member exceed the limit of %d plus %d for each member", implicitAllowance, maxImplicitPerMember)
			}
			if err := l.lower.budget.addEntry(&manifest.Entry{}, pathLength); err != nil {
				return nil, 0, err
			}
		}
		parent = step.node
	}
	return parent, pathLength, nil
}

func (n *node) setChild(name string, child *node) {
	if n.children == nil {
		n.children = map[string]*node{}
	}
	n.children[name] = child
}
