package stubimage

import (
	"crypto/rand"
	"encoding/binary"

	"golang.org/x/sys/unix"
)

const (
	superblockOffset    = 1024
	groupDescriptorSize = 32
	bitmapsPerGroup     = 2
	bitsPerByte         = 8
)

var put16, put32 = binary.LittleEndian.PutUint16, binary.LittleEndian.PutUint32

// layout places, in this order: the superblock, the group descriptors, all bitmaps, all inode tables, and the data.
// The counts for each group are multiples of 8, and a bitmap of one block can describe them.
type layout struct {
	blockSize, groupCount, inodesPerGroup, blocksPerGroup int
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func roundUp(value, multiple int) int { return divideRoundingUp(value, multiple) * multiple }

func computeLayout(blockSize, inodeCount, dataBlockCount int) layout {
	for l := (layout{blockSize: blockSize, groupCount: 1}); ; l.groupCount++ {
		l.inodesPerGroup = roundUp(divideRoundingUp(inodeCount, l.groupCount), largeBlockSize/inodeSize)
		l.blocksPerGroup = roundUp(divideRoundingUp(l.getFirstDataBlock()+dataBlockCount, l.groupCount), bitsPerByte)
		if max(l.inodesPerGroup, l.blocksPerGroup) <= bitsPerByte*blockSize {
			return l
		}
	}
}

func (l layout) getSuperblockBlock() int { return superblockOffset / l.blockSize }

func (l layout) getFirstBitmapBlock() int {
	return l.getSuperblockBlock() + 1 + divideRoundingUp(l.groupCount*groupDescriptorSize, l.blockSize)
}

func (l layout) getInodeTableBlock(group int) int {
	return l.getFirstBitmapBlock() + bitmapsPerGroup*l.groupCount + group*l.inodesPerGroup*inodeSize/l.blockSize
}

func (l layout) getFirstDataBlock() int { return l.getInodeTableBlock(l.groupCount) }

func (l layout) getBlockCount() int { return l.getSuperblockBlock() + l.groupCount*l.blocksPerGroup }

func (l layout) getInodeCount() int { return l.groupCount * l.inodesPerGroup }

// encodeHeader returns the blocks before the inode tables.
func (l layout) encodeHeader() []byte {
	const (
		extAttr, dirIndex, sparseSuper2            = 0x8, 0x20, 0x200
		fileType, extents, flexibleGroups          = 0x2, 0x40, 0x200
		sparseSuper, largeFile, hugeFile, dirNlink = 0x1, 0x2, 0x8, 0x20
		unsignedHash                               = 0x2
	)
	header := make([]byte, l.getInodeTableBlock(0)*l.blockSize)
	logBlockSize := map[int]uint32{smallBlockSize: 0, largeBlockSize: 2}[l.blockSize]

	superblock := header[superblockOffset:]
	put32(superblock[0x00:], uint32(l.getInodeCount()))      // s_inodes_count
	put32(superblock[0x04:], uint32(l.getBlockCount()))      // s_blocks_count_lo
	put32(superblock[0x14:], uint32(l.getSuperblockBlock())) // s_first_data_block
	put32(superblock[0x18:], logBlockSize)                   // s_log_block_size
	put32(superblock[0x1c:], logBlockSize)                   // s_log_cluster_size
	put32(superblock[0x20:], uint32(l.blocksPerGroup))       // s_blocks_per_group
	put32(superblock[0x24:], uint32(l.blocksPerGroup))       // s_clusters_per_group
	put32(superblock[0x28:], uint32(l.inodesPerGroup))       // s_inodes_per_group
	put16(superblock[0x38:], unix.EXT4_SUPER_MAGIC)
	put16(superblock[0x3a:], 1)                                       // s_state: clean
	put16(superblock[0x3c:], 1)                                       // s_errors: continue
	put32(superblock[0x4c:], 1)                                       // s_rev_level: dynamic
	put32(superblock[0x54:], firstFreeInodeNumber)                    // s_first_ino
	put16(superblock[0x58:], inodeSize)                               // s_inode_size
	put32(superblock[0x5c:], extAttr|dirIndex|sparseSuper2)           // s_feature_compat
	put32(superblock[0x60:], fileType|extents|flexibleGroups)         // s_feature_incompat
	put32(superblock[0x64:], sparseSuper|largeFile|hugeFile|dirNlink) // s_feature_ro_compat
	_, _ = rand.Read(superblock[0x68:0x78])                           // s_uuid: the index of an overlay needs distinct ones.
	put32(superblock[0x160:], unsignedHash)                           // s_flags

	for group := range l.groupCount {
		descriptor := header[(l.getSuperblockBlock()+1)*l.blockSize+group*groupDescriptorSize:]
		bitmapBlock := uint32(l.getFirstBitmapBlock() + bitmapsPerGroup*group)
		put32(descriptor[0x00:], bitmapBlock)                         // bg_block_bitmap_lo
		put32(descriptor[0x04:], bitmapBlock+1)                       // bg_inode_bitmap_lo
		put32(descriptor[0x08:], uint32(l.getInodeTableBlock(group))) // bg_inode_table_lo
	}
	for offset := l.getFirstBitmapBlock() * l.blockSize; offset < len(header); offset++ {
		header[offset] = 0xff // Nothing is free.
	}
	return header
}
