// Package erofs writes metadata-only EROFS images: the layer of an overlay mount that supplies names and
// attributes. It uses no feature flag of the format (fs/erofs/erofs_fs.h in Linux), so the images need
// nothing newer than the first EROFS driver.
package erofs

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"os"

	"github.com/wisp-registry/wisp/internal/manifest"
)

const (
	superblockOffset = 1024
	superblockSize   = 128
	superblockMagic  = 0xE0F5E1E2
	// slotSize is the alignment of inodes. An inode's node ID is its offset divided by slotSize.
	slotSize = 32
)

// blockSize is the page size, the only block size that Linux accepts before 6.4. An image is therefore
// valid only on the machine that wrote it.
var blockSize = os.Getpagesize()

var zeroBlock = make([]byte, blockSize)

// Write writes an image of entries. The root must be first, and each entry must follow its parent and
// the first entry of its hardlink group. Regular files have their size but no readable content.
func Write(output io.Writer, entries []manifest.Entry) error {
	inodes := buildInodes(entries)
	// The first pass assigns the node IDs and finds the size. The layout depends on neither.
	sizing := imageWriter{output: bufio.NewWriter(io.Discard)}
	if err := sizing.writeImage(inodes, 0); err != nil {
		return err
	}
	writer := imageWriter{output: bufio.NewWriterSize(output, 1<<20)}
	return writer.writeImage(inodes, sizing.offset/blockSize)
}

type imageWriter struct {
	output *bufio.Writer
	offset int
	// buffer is reused for the header and xattrs of each inode.
	buffer []byte
}

func (w *imageWriter) writeImage(inodes []*inode, blockCount int) error {
	var superblock [superblockSize]byte
	binary.LittleEndian.PutUint32(superblock[0:], superblockMagic)
	superblock[12] = byte(bits.TrailingZeros(uint(blockSize)))
	binary.LittleEndian.PutUint16(superblock[14:], uint16(inodes[0].nodeID))
	binary.LittleEndian.PutUint64(superblock[16:], uint64(len(inodes)))
	binary.LittleEndian.PutUint32(superblock[36:], uint32(blockCount))
	w.writeBytes(zeroBlock[:superblockOffset])
	w.writeBytes(superblock[:])
	for _, node := range inodes {
		if err := w.writeInode(node); err != nil {
			return fmt.Errorf("encode %q: %w", node.entry.Path, err)
		}
	}
	w.alignOffset(blockSize)
	return w.output.Flush()
}

// writeInode writes the header, xattrs and content of node. The content is inline if all three fit in one
// block, and otherwise occupies the following blocks.
func (w *imageWriter) writeInode(node *inode) (err error) {
	if w.buffer, err = appendXattrs(append(w.buffer[:0], zeroBlock[:headerSize]...), node.entry.Xattrs); err != nil {
		return err
	}
	content := node.encodeContent()
	recordSize := len(w.buffer) + len(content)
	w.alignOffset(slotSize)
	if w.offset%blockSize+recordSize > blockSize {
		w.alignOffset(blockSize)
	}
	node.nodeID = uint64(w.offset / slotSize)

	format, contentBlock, contentAlignment := formatPlain, 0, 1
	if len(content) > 0 && recordSize <= blockSize {
		format = formatInline
	} else if len(content) > 0 {
		contentBlock, contentAlignment = (w.offset+len(w.buffer)+blockSize-1)/blockSize, blockSize
	}
	node.putHeader(w.buffer, format, contentBlock, len(content))
	w.writeBytes(w.buffer)
	w.alignOffset(contentAlignment)
	w.writeBytes(content)
	w.alignOffset(contentAlignment)
	return nil
}

func (w *imageWriter) writeBytes(data []byte) {
	_, _ = w.output.Write(data) // Flush returns the error.
	w.offset += len(data)
}

// alignOffset writes zeros up to a multiple of alignment, which is a power of two.
func (w *imageWriter) alignOffset(alignment int) { w.writeBytes(zeroBlock[:-w.offset&(alignment-1)]) }
