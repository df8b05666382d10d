package erofs

import (
	"encoding/binary"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
)

const (
	// headerSize is the size of struct erofs_inode_extended, the form that has an mtime and 32-bit IDs.
	headerSize = 64
	// directoryRecordSize is the size of struct erofs_dirent.
	directoryRecordSize = 12
)

// Values of i_format: bit 0 selects the extended header, and bits 1 to 3 the content layout.
const (
	formatPlain  uint16 = 1 | 0<<1
	formatInline uint16 = 1 | 2<<1
)

// fileTypes maps a manifest.Type to its st_mode bits and its directory record type.
var fileTypes = [...]struct {
	modeBits   uint32
	recordType byte
}{
	manifest.TypeRegular:     {unix.S_IFREG, 1},
	manifest.TypeDirectory:   {unix.S_IFDIR, 2},
	manifest.TypeCharDevice:  {unix.S_IFCHR, 3},
	manifest.TypeBlockDevice: {unix.S_IFBLK, 4},
	manifest.TypeFIFO:        {unix.S_IFIFO, 5},
	manifest.TypeSymlink:     {unix.S_IFLNK | 0o777, 7},
}

// GetUnixMode returns the st_mode of entry. Linux gives every symlink all permissions.
func GetUnixMode(entry *manifest.Entry) uint32 { return fileTypes[entry.Type].modeBits | entry.Mode }

type inode struct {
	entry     *manifest.Entry
	nodeID    uint64
	linkCount uint32
	// children is sorted by name and includes "." and "..".
	children []child
}

type child struct {
	name string
	node *inode
}

func (n *inode) addChild(name string, node *inode) {
	n.children = append(n.children, child{name, node})
	node.linkCount++
}

// buildInodes returns the inodes of entries, the root first.
func buildInodes(entries []manifest.Entry) []*inode {
	inodes := make([]*inode, 0, len(entries))
	inodesByPath := map[string]*inode{} // Directories and hardlink groups only.
	for index := range entries {
		entry := &entries[index]
		node := inodesByPath[entry.HardlinkGroup]
		if node == nil {
			node = &inode{entry: entry}
			inodes = append(inodes, node)
		}
		if entry.Type == manifest.TypeDirectory || entry.HardlinkGroup == entry.Path {
			inodesByPath[entry.Path] = node
		}
		parent := inodesByPath[path.Dir(entry.Path)]
		if entry.Type == manifest.TypeDirectory {
			node.addChild(".", node)
			node.addChild("..", parent)
		}
		if node != parent {
			parent.addChild(path.Base(entry.Path), node)
		}
	}
	for _, node := range inodesByPath {
		slices.SortFunc(node.children, func(left, right child) int { return strings.Compare(left.name, right.name) })
	}
	return inodes
}

// putHeader fills in the first headerSize bytes of record. The rest of record is the encoded xattrs.
func (n *inode) putHeader(record []byte, format uint16, contentBlock, contentSize int) {
	entry := n.entry
	binary.LittleEndian.PutUint16(record[0:], format)
	binary.LittleEndian.PutUint16(record[2:], uint16(computeXattrCountField(len(record)-headerSize)))
	binary.LittleEndian.PutUint16(record[4:], uint16(GetUnixMode(entry)))
	binary.LittleEndian.PutUint64(record[8:], uint64(max(entry.Size, int64(contentSize))))
	if entry.Type == manifest.TypeCharDevice || entry.Type == manifest.TypeBlockDevice {
		binary.LittleEndian.PutUint32(record[16:], uint32(unix.Mkdev(entry.DeviceMajor, entry.DeviceMinor)))
	} else {
		binary.LittleEndian.PutUint32(record[16:], uint32(contentBlock))
	}
	binary.LittleEndian.PutUint32(record[20:], uint32(n.nodeID))
	binary.LittleEndian.PutUint32(record[24:], entry.UID)
	binary.LittleEndian.PutUint32(record[28:], entry.GID)
	binary.LittleEndian.PutUint64(record[32:], uint64(entry.ModTime.Unix()))
	binary.LittleEndian.PutUint32(record[40:], uint32(entry.ModTime.Nanosecond()))
	binary.LittleEndian.PutUint32(record[44:], n.linkCount)
}

// encodeContent returns a symlink's target or a directory's blocks, and nothing for other types.
func (n *inode) encodeContent() []byte {
	content := []byte(n.entry.LinkTarget)
	for children := n.children; len(children) > 0; {
		childCount := countChildrenInBlock(children)
		content = appendDirectoryBlock(appendPadding(content, blockSize), children[:childCount])
		children = children[childCount:]
	}
	return content
}

func countChildrenInBlock(children []child) int {
	usedSize := 0
	for index, next := range children {
		if usedSize += directoryRecordSize + len(next.name); usedSize > blockSize {
			return index
		}
	}
	return len(children)
}

// appendDirectoryBlock appends an array of records, followed by the names without terminators.
func appendDirectoryBlock(content []byte, children []child) []byte {
	nameOffset := len(children) * directoryRecordSize
	for _, next := range children {
		content = binary.LittleEndian.AppendUint64(content, next.node.nodeID)
		content = binary.LittleEndian.AppendUint16(content, uint16(nameOffset))
		content = append(content, fileTypes[next.node.entry.Type].recordType, 0)
		nameOffset += len(next.name)
	}
	for _, next := range children {
		content = append(content, next.name...)
	}
	return content
}

// appendPadding appends zeros up to a multiple of alignment, which is a power of two.
func appendPadding(data []byte, alignment int) []byte {
	return append(data, zeroBlock[:-len(data)&(alignment-1)]...)
}
