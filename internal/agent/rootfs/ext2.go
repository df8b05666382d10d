package rootfs

import (
	"crypto/rand"
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// buildEmptyExt2 returns a filesystem with only a root directory and no free space. Documentation/filesystems/ext4 of
// Linux defines the fields.
func buildEmptyExt2() []byte {
	const (
		superblockIndex, groupIndex, blockBitmapIndex, inodeBitmapIndex, inodeTableIndex, rootBlockIndex = 1, 2, 3, 4, 5, 7

		blockSize, blockCount = 1024, 8
		inodeSize, inodeCount = 128, 16
		freeInodeCount        = inodeCount - 10 // The others are reserved.
		rootInode             = 2
		firstEntrySize        = 12
	)
	image := make([]byte, blockCount*blockSize)
	put16, put32 := binary.LittleEndian.PutUint16, binary.LittleEndian.PutUint32

	superblock := image[superblockIndex*blockSize:]
	put32(superblock[0x00:], inodeCount)      // s_inodes_count
	put32(superblock[0x04:], blockCount)      // s_blocks_count
	put32(superblock[0x10:], freeInodeCount)  // s_free_inodes_count
	put32(superblock[0x14:], superblockIndex) // s_first_data_block
	put32(superblock[0x20:], 8*blockSize)     // s_blocks_per_group
	put32(superblock[0x24:], 8*blockSize)     // s_clusters_per_group
	put32(superblock[0x28:], inodeCount)      // s_inodes_per_group
	put16(superblock[0x38:], unix.EXT2_SUPER_MAGIC)
	put16(superblock[0x3a:], 1)             // s_state: clean
	_, _ = rand.Read(superblock[0x68:0x78]) // s_uuid, which the index of an overlay needs

	group := image[groupIndex*blockSize:]
	put32(group[0x00:], blockBitmapIndex)
	put32(group[0x04:], inodeBitmapIndex)
	put32(group[0x08:], inodeTableIndex)
	put16(group[0x0e:], freeInodeCount)
	put16(group[0x10:], 1) // bg_used_dirs_count
	for offset := blockBitmapIndex * blockSize; offset < inodeTableIndex*blockSize; offset++ {
		image[offset] = 0xff
	}
	put16(image[inodeBitmapIndex*blockSize:], 0xffff>>freeInodeCount)

	inode := image[inodeTableIndex*blockSize+(rootInode-1)*inodeSize:]
	put16(inode[0x00:], unix.S_IFDIR|0o755)
	put32(inode[0x04:], blockSize)      // i_size
	put16(inode[0x1a:], 2)              // i_links_count
	put32(inode[0x1c:], blockSize/512)  // i_blocks
	put32(inode[0x28:], rootBlockIndex) // i_block

	putEntry := func(entry []byte, name string) {
		put32(entry[0:], rootInode)
		put16(entry[4:], uint16(len(entry)))
		put16(entry[6:], uint16(copy(entry[8:], name)))
	}
	rootBlock := image[rootBlockIndex*blockSize:]
	putEntry(rootBlock[:firstEntrySize], ".")
	putEntry(rootBlock[firstEntrySize:], "..")
	return image
}
