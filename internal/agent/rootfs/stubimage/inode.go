package stubimage

import (
	"math"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
)

const (
	inodeSize = 256
	// fixedInodeSize is followed by the xattrs in the inode. It ends after i_mtime_extra, which leaves exactly the space of a redirect.
	fixedInodeSize    = 0x8c
	originalInodeSize = 0x80
	// inlineContentSize is the size of i_block, which holds a short link target, a device number or maxExtentCount extents.
	inlineContentSize = 60
	maxExtentCount    = 4
	maxExtentLength   = 32768
	sectorSize        = 512
	// maxDirectoryLinkCount is the count above which ext4 reports 1.
	maxDirectoryLinkCount = 65000
)

// fileFormat has the codes of one file type.
type fileFormat struct {
	mode      uint16
	entryType byte
}

var fileFormats = [...]fileFormat{
	manifest.TypeRegular: {unix.S_IFREG, 1}, manifest.TypeDirectory: {unix.S_IFDIR, 2}, manifest.TypeCharDevice: {unix.S_IFCHR, 3},
	manifest.TypeBlockDevice: {unix.S_IFBLK, 4}, manifest.TypeFIFO: {unix.S_IFIFO, 5}, manifest.TypeSymlink: {unix.S_IFLNK, 7},
}

// encodeRecord fills the zeroed record of the inode table.
func (n *inode) encodeRecord(record []byte, layout layout) {
	entry := n.entry
	mode, size, linkCount := uint16(entry.Mode), max(entry.Size, int64(n.contentSize)), n.linkCount
	if entry.Type == manifest.TypeSymlink {
		mode, size = 0o777, int64(len(entry.LinkTarget))
	}
	if entry.Type == manifest.TypeDirectory && linkCount > maxDirectoryLinkCount {
		linkCount = 1
	}
	usedSize := n.contentSize
	if n.xattrBlock != 0 {
		usedSize += layout.blockSize
		put32(record[0x68:], uint32(layout.getFirstDataBlock()+n.xattrBlock-1)) // i_file_acl_lo
	}

	put16(record[0x00:], fileFormats[entry.Type].mode|mode) // i_mode
	put16(record[0x02:], uint16(entry.UID))                 // i_uid
	put16(record[0x78:], uint16(entry.UID>>16))             // l_i_uid_high
	put16(record[0x18:], uint16(entry.GID))                 // i_gid
	put16(record[0x7a:], uint16(entry.GID>>16))             // l_i_gid_high
	put32(record[0x04:], uint32(size))                      // i_size_lo
	put32(record[0x6c:], uint32(size>>32))                  // i_size_high
	put16(record[0x1a:], uint16(linkCount))                 // i_links_count
	put32(record[0x1c:], uint32(usedSize/sectorSize))       // i_blocks_lo
	put16(record[0x80:], fixedInodeSize-originalInodeSize)  // i_extra_isize
	n.encodeTimes(record)
	n.encodeContent(record, layout)

	if entry.HasObject() {
		encodeInodeXattr(record[fixedInodeSize:], attribute{trustedNamespace, "overlay.redirect", "/" + store.FormatObjectPath(entry.Digest)})
	}
}

// encodeTimes sets all times to the mtime, within ext4's range. The atime has only 32 bits.
func (n *inode) encodeTimes(record []byte) {
	const minSeconds, maxSeconds = math.MinInt32, 1<<34 + math.MinInt32 - 1
	seconds, nanoseconds := n.entry.ModTime.Unix(), uint32(n.entry.ModTime.Nanosecond())
	if seconds <= minSeconds || seconds >= maxSeconds {
		seconds, nanoseconds = min(max(seconds, minSeconds), maxSeconds), 0
	}
	extra := nanoseconds<<2 | uint32((seconds-int64(int32(seconds)))>>32)

	put32(record[0x08:], uint32(seconds)) // i_atime
	put32(record[0x0c:], uint32(seconds)) // i_ctime
	put32(record[0x84:], extra)           // i_ctime_extra
	put32(record[0x10:], uint32(seconds)) // i_mtime
	put32(record[0x88:], extra)           // i_mtime_extra
}

// encodeContent sets i_flags and i_block.
func (n *inode) encodeContent(record []byte, layout layout) {
	const indexFlag, extentsFlag = 0x1000, 0x80000
	entry, inline := n.entry, record[0x28:][:inlineContentSize]
	switch {
	case n.contentSize > 0, entry.Type == manifest.TypeRegular: // Without extents, a stub's size would be limited to 16 GiB.
		flags := uint32(extentsFlag)
		if n.isIndexed {
			flags |= indexFlag
		}
		put32(record[0x20:], flags)
		encodeExtents(inline, layout.getFirstDataBlock()+n.contentBlock-1, n.contentSize/layout.blockSize)
	case entry.Type == manifest.TypeSymlink:
		copy(inline, entry.LinkTarget)
	default:
		put32(inline[4:], entry.DeviceMinor&0xff|entry.DeviceMajor<<8|entry.DeviceMinor&^0xff<<12)
	}
}

func encodeExtents(inline []byte, firstBlock, blockCount int) {
	const magic, recordSize = 0xf30a, 12
	extentCount := divideRoundingUp(blockCount, maxExtentLength)
	put16(inline[0:], magic)
	put16(inline[2:], uint16(extentCount))
	put16(inline[4:], maxExtentCount)
	for index := range extentCount {
		extent, logicalBlock := inline[(index+1)*recordSize:], index*maxExtentLength
		put32(extent[0:], uint32(logicalBlock))
		put16(extent[4:], uint16(min(blockCount-logicalBlock, maxExtentLength)))
		put32(extent[8:], uint32(firstBlock+logicalBlock))
	}
}
