// Package stubimage encodes an overlay layer of stubs as a read-only ext4 filesystem. A stub has the metadata of an image's
// file, and a redirect to its content in the store. Documentation/filesystems/ext4 of Linux defines the fields.
//
// The result has only what a read-only mount reads: no journal, no free space, and neither bitmaps nor xattr hashes.
package stubimage

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"path"

	"github.com/wisp-registry/wisp/internal/manifest"
)

const (
	// smallBlockSize is preferred, because each directory takes at least one block.
	smallBlockSize = 1024
	// largeBlockSize holds the longest link target, and ociimage.PortableXattrsSize. No architecture has smaller pages.
	largeBlockSize = 4096
	// maxSmallDirectoryLinkCount is the number of longest names that a directory index holds with smallBlockSize.
	maxSmallDirectoryLinkCount = 40_000

	rootInodeNumber      = 2
	firstFreeInodeNumber = 11
	writeBufferSize      = 1 << 20
)

// inode is one file of the filesystem.
type inode struct {
	// entry is the first entry that links to the inode.
	entry     *manifest.Entry
	number    uint32
	linkCount int
	// links has the entries of a directory, beginning with "." and "..".
	links []link

	// contentBlock and xattrBlock are indexes into filesystem.data, plus one. Zero means that the inode has no such block.
	contentBlock, xattrBlock int
	contentSize              int
	isIndexed                bool
}

type link struct {
	name   string
	target *inode
}

// filesystem is a layer whose blocks are encoded, except for the inode table.
type filesystem struct {
	blockSize int
	// inodes is sorted by number, and begins with the root.
	inodes []*inode
	// data has the blocks of directories, link targets and xattrs.
	data []byte
}

// Write writes the filesystem of entries. They begin with the root, and each follows its parent. A 0:0 character device is a
// whiteout. Write fails if ext4 cannot hold an entry, except that it omits xattrs as SelectXattrs does.
func Write(output io.Writer, entries []manifest.Entry) error {
	inodes, err := linkInodes(entries)
	if err != nil {
		return err
	}
	encoded := filesystem{blockSize: selectBlockSize(inodes), inodes: inodes}
	if err := encoded.encodeData(); err != nil {
		return err
	}

	layout := computeLayout(encoded.blockSize, firstFreeInodeNumber+len(inodes), len(encoded.data)/encoded.blockSize)
	writer := bufio.NewWriterSize(output, writeBufferSize) // Flush returns the first error of all writes.
	_, _ = writer.Write(layout.encodeHeader())
	encoded.writeInodeTable(writer, layout)
	_, _ = writer.Write(encoded.data)
	_, _ = writer.Write(make([]byte, (layout.getBlockCount()-layout.getFirstDataBlock())*encoded.blockSize-len(encoded.data)))
	return writer.Flush()
}

func linkInodes(entries []manifest.Entry) ([]*inode, error) {
	root := &inode{entry: &entries[0], number: rootInodeNumber}
	root.addLink(".", root)
	root.addLink("..", root)
	inodes, inodesByPath := []*inode{root}, map[string]*inode{manifest.RootPath: root}

	for index := 1; index < len(entries); index++ {
		entry := &entries[index]
		parent, target := inodesByPath[path.Dir(entry.Path)], inodesByPath[entry.HardlinkGroup]
		if !entry.IsHardlink() {
			target = &inode{entry: entry, number: uint32(firstFreeInodeNumber + len(inodes) - 1)}
			inodes = append(inodes, target)
		}
		if parent == nil || target == nil {
			return nil, fmt.Errorf("entry %q precedes its parent or its hardlink target", entry.Path)
		}
		if parent.addLink(path.Base(entry.Path), target); target.linkCount > math.MaxUint16 {
			return nil, fmt.Errorf("file %q has more than %d hardlinks", target.entry.Path, math.MaxUint16)
		}

		if entry.Type == manifest.TypeDirectory {
			target.addLink(".", target)
			target.addLink("..", parent)
		}
		if entry.Type == manifest.TypeDirectory || entry.HardlinkGroup == entry.Path {
			inodesByPath[entry.Path] = target
		}
	}
	return inodes, nil
}

func (n *inode) addLink(name string, target *inode) {
	n.links = append(n.links, link{name, target})
	target.linkCount++
}

func selectBlockSize(inodes []*inode) int {
	for _, current := range inodes {
		hasLongTarget := len(current.entry.LinkTarget) >= smallBlockSize
		if hasLongTarget || len(current.links) > maxSmallDirectoryLinkCount || !fitsSmallXattrBlock(current.entry) {
			return largeBlockSize
		}
	}
	return smallBlockSize
}

// encodeData fills f.data, and sets the inodes' references to it. Inodes with equal xattrs share a block.
func (f *filesystem) encodeData() error {
	xattrBlocks := map[string]int{}
	for _, current := range f.inodes {
		attributes, err := listBlockAttributes(current.entry)
		if err != nil {
			return fmt.Errorf("encode %q: %w", current.entry.Path, err)
		}
		if len(attributes) > 0 {
			key := formatAttributesKey(attributes)
			if xattrBlocks[key] == 0 {
				xattrBlocks[key] = f.appendBlocks(encodeXattrBlock(attributes, f.blockSize))
			}
			current.xattrBlock = xattrBlocks[key]
		}

		var content []byte
		if current.entry.Type == manifest.TypeDirectory {
			if content, current.isIndexed, err = encodeDirectory(current.links, f.blockSize); err != nil {
				return fmt.Errorf("encode directory %q: %w", current.entry.Path, err)
			}
			current.links = nil
		} else if len(current.entry.LinkTarget) >= inlineContentSize {
			content = make([]byte, f.blockSize)
			copy(content, current.entry.LinkTarget)
		}
		if len(content) > 0 {
			current.contentBlock, current.contentSize = f.appendBlocks(content), len(content)
		}
	}
	return nil
}

// appendBlocks returns the index of the first of blocks, plus one.
func (f *filesystem) appendBlocks(blocks []byte) int {
	reference := len(f.data)/f.blockSize + 1
	f.data = append(f.data, blocks...)
	return reference
}

func (f *filesystem) writeInodeTable(writer *bufio.Writer, layout layout) {
	remaining, record := f.inodes, make([]byte, inodeSize)
	for number := 1; number <= layout.getInodeCount(); number++ {
		if clear(record); len(remaining) > 0 && int(remaining[0].number) == number {
			remaining[0].encodeRecord(record, layout)
			remaining = remaining[1:]
		}
		_, _ = writer.Write(record)
	}
}
