package stubimage

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	directoryEntryHeaderSize = 8
	// maxLinearBlockCount is the size above which a directory has an index, without which each lookup scans it.
	maxLinearBlockCount = 4

	indexEntrySize = 8
	// rootIndexOffset follows ".", ".." and the index's header. nodeIndexOffset follows an unused directory entry.
	rootIndexOffset, nodeIndexOffset = 32, 8
)

// encodeDirectory returns the blocks of a directory, whose links begin with "." and "..".
func encodeDirectory(links []link, blockSize int) (blocks []byte, isIndexed bool, err error) {
	if blocks, _ = encodeLinks(links, blockSize); len(blocks) <= maxLinearBlockCount*blockSize {
		return blocks, false, nil
	}

	children, hashes := sortByHash(links[2:])
	leaves, firstIndexes := encodeLinks(children, blockSize)
	index := make([]indexEntry, len(firstIndexes))
	for leaf, first := range firstIndexes {
		index[leaf] = indexEntry{hash: hashes[first], block: 1 + leaf}
		if first > 0 && hashes[first-1] == hashes[first] {
			index[leaf].hash |= 1 // The previous leaf also has names with this hash.
		}
	}

	root, _ := encodeLinks(links[:2], blockSize)
	root[rootIndexOffset-3] = indexEntrySize // info_length. hash_version 0 selects hashName.
	blocks = slices.Concat(root, leaves)
	rootCapacity := (blockSize - rootIndexOffset) / indexEntrySize
	if len(index) > rootCapacity {
		blocks[rootIndexOffset-2] = 1 // indirect_levels
		blocks, index = appendIndexNodes(blocks, index, blockSize)
	}
	if len(index) > rootCapacity || len(blocks)/blockSize > maxExtentCount*maxExtentLength {
		return nil, false, fmt.Errorf("its %d entries exceed the capacity of an index", len(children))
	}
	encodeIndex(blocks[rootIndexOffset:blockSize], index)
	return blocks, true, nil
}

// encodeLinks returns blocks of directory entries, and the index of the first link of each.
func encodeLinks(links []link, blockSize int) (blocks []byte, firstIndexes []int) {
	offset := 0
	for index, current := range links {
		size := roundUp(directoryEntryHeaderSize+len(current.name), 4)
		if offset+size > len(blocks) {
			offset, firstIndexes = len(blocks), append(firstIndexes, index)
			blocks = append(blocks, make([]byte, blockSize)...)
		}
		hasSuccessorInBlock := index+1 < len(links) && offset+size+roundUp(directoryEntryHeaderSize+len(links[index+1].name), 4) <= len(blocks)
		if !hasSuccessorInBlock {
			size = len(blocks) - offset
		}

		record := blocks[offset:]
		put32(record[0:], current.target.number)
		put16(record[4:], uint16(size))
		record[6] = byte(copy(record[directoryEntryHeaderSize:], current.name))
		record[7] = fileFormats[current.target.entry.Type].entryType
		offset += size
	}
	return blocks, firstIndexes
}

func sortByHash(links []link) (sorted []link, hashes []uint32) {
	type hashedLink struct {
		link
		hash uint32
	}
	hashed := make([]hashedLink, len(links))
	for index, current := range links {
		hashed[index] = hashedLink{current, hashName(current.name)}
	}
	slices.SortFunc(hashed, func(left, right hashedLink) int { return cmp.Compare(left.hash, right.hash) })
	for _, current := range hashed {
		sorted, hashes = append(sorted, current.link), append(hashes, current.hash)
	}
	return sorted, hashes
}

// hashName is ext4's unsigned legacy hash.
func hashName(name string) uint32 {
	const endOfDirectory = 0xfffffffe
	current, previous := uint32(0x12a3fe2d), uint32(0x37abe8f9)
	for index := range len(name) {
		next := previous + (current ^ uint32(name[index])*7152373)
		if next >= 1<<31 {
			next -= 1<<31 - 1
		}
		current, previous = next, current
	}
	return min(current<<1, endOfDirectory-2)
}

// indexEntry names the block, counted from the start of the directory, that has the names from hash on.
type indexEntry struct {
	hash  uint32
	block int
}

// appendIndexNodes appends the blocks that hold leaves, and returns the index of those blocks.
func appendIndexNodes(blocks []byte, leaves []indexEntry, blockSize int) (_ []byte, nodes []indexEntry) {
	for entries := range slices.Chunk(leaves, (blockSize-nodeIndexOffset)/indexEntrySize) {
		node := make([]byte, blockSize)
		put16(node[4:], uint16(blockSize))
		encodeIndex(node[nodeIndexOffset:], entries)
		nodes = append(nodes, indexEntry{hash: entries[0].hash, block: len(blocks) / blockSize})
		blocks = append(blocks, node...)
	}
	return blocks, nodes
}

// encodeIndex stores the capacity and the count in place of the first hash.
func encodeIndex(space []byte, entries []indexEntry) {
	for index, entry := range entries {
		put32(space[index*indexEntrySize:], entry.hash)
		put32(space[index*indexEntrySize+4:], uint32(entry.block))
	}
	put16(space[0:], uint16(len(space)/indexEntrySize))
	put16(space[2:], uint16(len(entries)))
}
