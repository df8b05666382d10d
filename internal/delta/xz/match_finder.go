package xz

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

// maxDictionarySize is that of liblzma's largest preset. More distant matches are corrections.
const maxDictionarySize = 64 << 20

// settings select a model of the compressor. The block header states none of them.
type settings struct {
	// isOptimal selects binary trees and the optimal parser, instead of hash chains and the greedy parser.
	isOptimal bool
	// hashLength is 3 or 4. A match of niceLength ends a search, and so do depth comparisons.
	hashLength, niceLength, depth int
}

// presets is part of the record format. It is in order of frequency.
var presets = [...]settings{
	{true, 4, 64, 48},   // xz -6 to -9
	{true, 4, 273, 512}, // -e
	{true, 4, 32, 32},   // -5
	{true, 4, 16, 24},   // -4
	{true, 4, 192, 112}, // -3e and -5e
	{false, 4, 273, 48}, // -3
	{false, 4, 273, 24}, // -2
	{false, 4, 128, 8},  // -1
	{false, 3, 128, 4},  // -0
	{true, 4, 273, 152}, // --lzma2=nice=273
	{true, 4, 128, 80},  // --lzma2=nice=128, as in Linux's compressed images
}

// matchFinder lists earlier occurrences of the bytes at each position. Its state depends only on plain and position.
// Tables hold positions plus 1, or 0 for none.
type matchFinder struct {
	settings
	plain []byte
	// position is the next one to be inserted.
	position       int
	dictionarySize int
	latestPairs    [1 << 10]uint32
	latestTriples  [1 << 16]uint32
	// heads is indexed by hash. If it has at most hashMask elements, it is an open-addressing table of the same mapping.
	heads    []uint32
	hashMask uint32
	// links is a ring of ringSize nodes, each with two children or one predecessor. ringIndex is the node of position.
	links               []uint32
	ringSize, ringIndex int
}

var byteHashes = crc32.MakeTable(crc32.IEEE)

func countHashBits(dictionarySize int) int {
	hashBits := max(bits.Len(uint(dictionarySize-1))-1, 16)
	if hashBits > 24 {
		hashBits--
	}
	return hashBits
}

// measureTables returns the lengths of heads and links: at most 16 and 8 bytes for each of plainSize bytes.
func measureTables(plainSize int, preset settings, dictionarySize int) (headCount, linkCount int) {
	return 1 << min(countHashBits(dictionarySize), bits.Len(uint(plainSize))+1), (min(dictionarySize, plainSize) + 1) << arith.ToBit(preset.isOptimal)
}

func (f *matchFinder) resetFinder(plain []byte, preset settings, dictionarySize int, arena *scratch.Arena) (err error) {
	*f = matchFinder{
		settings: preset, plain: plain, dictionarySize: dictionarySize, hashMask: 1<<countHashBits(dictionarySize) - 1, ringSize: min(dictionarySize, len(plain)) + 1,
	}
	headCount, linkCount := measureTables(len(plain), preset, dictionarySize)
	if f.heads, err = scratch.Make[uint32](arena, headCount); err != nil {
		return err
	}
	f.links, err = scratch.Make[uint32](arena, linkCount)
	return err
}

func (f *matchFinder) computeHashes(position int) (pair, triple, full uint32) {
	data := f.plain[position:]
	pair = byteHashes[data[0]] ^ uint32(data[1])
	triple = pair ^ uint32(data[2])<<8
	if f.hashLength == 3 {
		return pair, triple, triple & f.hashMask
	}
	return pair, triple, (triple ^ byteHashes[data[3]]<<5) & f.hashMask
}

func (f *matchFinder) findHead(hash uint32) *uint32 {
	if len(f.heads) > int(f.hashMask) {
		return &f.heads[hash]
	}
	for index := hash * 0x9E3779B1 >> 6; ; index++ {
		head := &f.heads[int(index)&(len(f.heads)-1)]
		if *head == 0 {
			return head
		} else if _, _, other := f.computeHashes(int(*head) - 1); other == hash {
			return head
		}
	}
}

// extendMatch returns the length, from length to limit, for which plain is equal at earlier and at position.
func extendMatch(plain []byte, earlier, position, length, limit int) int {
	for ; length < limit && position+length+8 <= len(plain); length += 8 {
		if difference := binary.LittleEndian.Uint64(plain[earlier+length:]) ^ binary.LittleEndian.Uint64(plain[position+length:]); difference != 0 {
			return min(length+bits.TrailingZeros64(difference)/8, limit)
		}
	}
	for length < limit && plain[earlier+length] == plain[position+length] {
		length++
	}
	return min(length, limit)
}

// skipTo inserts the positions before end.
func (f *matchFinder) skipTo(end int) {
	for f.position < end {
		f.insertPosition(nil, false)
	}
}

// insertPosition advances by one position. If isSearch, it appends the matches there, of increasing length up to niceLength.
func (f *matchFinder) insertPosition(matches []token, isSearch bool) []token {
	position := f.position
	limit := min(f.niceLength, len(f.plain)-position)
	if f.position++; limit < f.hashLength {
		return matches
	}
	pairHash, tripleHash, hash := f.computeHashes(position)
	pair, triple, head := &f.latestPairs[pairHash%(1<<10)], &f.latestTriples[tripleHash%(1<<16)], f.findHead(hash)
	latestPair, latestTriple, candidate := int(*pair)-1, int(*triple)-1, int(*head)-1
	*pair, *triple, *head = uint32(position+1), uint32(position+1), uint32(position+1)

	oldest, bestLength := max(position-f.dictionarySize, 0), limit
	if isSearch {
		// Equal hashes and an equal first byte imply that the other hashed bytes are equal.
		count, nearest := len(matches), -1
		if latestPair >= oldest && f.plain[latestPair] == f.plain[position] {
			matches, nearest = append(matches, newMatch(2, position-latestPair)), latestPair
		}
		if f.hashLength == 4 && latestTriple != latestPair && latestTriple >= oldest && f.plain[latestTriple] == f.plain[position] {
			matches, nearest = append(matches, newMatch(3, position-latestTriple)), latestTriple
		}
		if bestLength = f.hashLength - 1; len(matches) > count {
			length := extendMatch(f.plain, nearest, position, minMatchLength, limit)
			matches[len(matches)-1].length, bestLength = uint32(length), max(bestLength, length)
		}
	}

	if f.isOptimal {
		matches = f.insertIntoTree(matches, position, candidate, oldest, bestLength, limit)
	} else {
		matches = f.insertIntoChain(matches, position, candidate, oldest, bestLength, limit)
	}
	if f.ringIndex++; f.ringIndex == f.ringSize {
		f.ringIndex = 0
	}
	return matches
}

func newMatch(length, distance int) token {
	return token{uint32(length), uint32(distance - 1 + repeatCount)}
}

// getDistance returns the distance of a match that is not a repeat.
func (t token) getDistance() int { return int(t.source) - repeatCount + 1 }

func (f *matchFinder) findNode(distance int) int {
	index := f.ringIndex - distance
	return index + f.ringSize&(index>>63)
}

// insertIntoTree makes position the root of the binary search tree whose root was candidate, and appends the matches above
// bestLength on its path.
func (f *matchFinder) insertIntoTree(matches []token, position, candidate, oldest, bestLength, limit int) []token {
	plain, links := f.plain, f.links
	smaller, larger := &links[2*f.ringIndex], &links[2*f.ringIndex+1]
	smallerLength, largerLength := 0, 0
	for remaining := f.depth; remaining > 0 && candidate >= oldest; remaining-- {
		children := (*[2]uint32)(links[2*f.findNode(position-candidate):])
		length := min(smallerLength, largerLength)
		if plain[candidate+length] == plain[position+length] {
			if length = extendMatch(plain, candidate, position, length+1, limit); length > bestLength {
				matches, bestLength = append(matches, newMatch(length, position-candidate)), length
			}
			if length == limit {
				*smaller, *larger = children[0], children[1]
				return matches
			}
		}
		if plain[candidate+length] < plain[position+length] {
			*smaller, smaller, smallerLength = uint32(candidate+1), &children[1], length
			candidate = int(children[1]) - 1
		} else {
			*larger, larger, largerLength = uint32(candidate+1), &children[0], length
			candidate = int(children[0]) - 1
		}
	}
	*smaller, *larger = 0, 0
	return matches
}

// insertIntoChain is insertIntoTree for a list of the positions with one hash, latest first.
func (f *matchFinder) insertIntoChain(matches []token, position, candidate, oldest, bestLength, limit int) []token {
	f.links[f.ringIndex] = uint32(candidate + 1)
	for remaining := f.depth; remaining > 0 && candidate >= oldest && bestLength < limit; remaining-- {
		if f.plain[candidate+bestLength] == f.plain[position+bestLength] {
			if length := extendMatch(f.plain, candidate, position, 0, limit); length > bestLength {
				matches, bestLength = append(matches, newMatch(length, position-candidate)), length
			}
		}
		candidate = int(f.links[f.findNode(position-candidate)]) - 1
	}
	return matches
}
