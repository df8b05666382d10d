package gpu

import (
	"github.com/cespare/xxhash/v2"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

const (
	sketchSize = 32
	// maxCandidateCount bounds the pieces that one feature or name proposes.
	maxCandidateCount = 16
)

// summary is what an encoder keeps of a piece, to choose bases.
type summary struct {
	owner       *entrySummary
	index, size int32
	class       pieceClass
	nameHash    uint64
	contentHash uint64
	// sketch is a one-permutation MinHash. Its halves have different kinds of feature.
	sketch [sketchSize]uint32
}

// entrySummary describes the pieces of an entry.
type entrySummary struct {
	*entry
	architecture int
	pieces       []summary
}

func summarizeEntry(x *expandedEntry) *entrySummary {
	result := &entrySummary{entry: x.entry, architecture: x.architecture, pieces: make([]summary, len(x.pieces))}
	for index, p := range x.pieces {
		s, data := &result.pieces[index], x.plain[p.start:p.end]
		*s = summary{owner: result, index: int32(index), size: int32(len(data)), class: p.class, nameHash: p.nameHash, contentHash: xxhash.Sum64(data)}
		if p.class == classCode {
			s.sketchCode(data)
		} else {
			s.sketchBytes(data)
		}
	}
	return result
}

func (s *summary) addFeature(hash, half int) {
	bin := &s.sketch[hash>>32&(sketchSize/2-1)+half*sketchSize/2]
	*bin = max(*bin, uint32(hash))
}

// sketchCode adds pairs of instructions, and runs of their shapes.
func (s *summary) sketchCode(code []byte) {
	var shapes [4]int
	for previous := 0; len(code) >= instructionSize; code = code[instructionSize:] {
		word := int(littleEndian.Uint64(code))
		shapes = [4]int{shapes[1], shapes[2], shapes[3], (*instruction)(code).getShape()}
		s.addFeature(arith.Combine(previous, word), 0)
		s.addFeature(arith.Combine(arith.Combine(shapes[0], shapes[1]), arith.Combine(shapes[2], shapes[3])), 1)
		previous = word
	}
}

// sketchBytes adds short and long strings, at offsets that their content selects.
func (s *summary) sketchBytes(data []byte) {
	const longSize, sampleBits = 32, 3
	for previous := uint64(1); len(data) >= longSize; data = data[1:] {
		word := littleEndian.Uint64(data)
		if (word+1)*0x9E3779B97F4A7C15>>(64-sampleBits) != 0 || word == previous {
			continue
		}
		hash := arith.Combine(hashSeed(data), int(s.class))
		s.addFeature(hash, 0)
		s.addFeature(arith.Combine(hash, hashSeed(data[longSize-seedSize:])), 1)
		previous = word
	}
}

// countSharedFeatures accepts a nil other.
func (s *summary) countSharedFeatures(other *summary) (count int) {
	for bin := 0; bin < sketchSize && other != nil; bin++ {
		count += arith.ToInt(s.sketch[bin] == other.sketch[bin] && s.sketch[bin] != 0)
	}
	return count
}

// nameKey has an architecture of anyArchitecture, or that of an entry.
type nameKey struct {
	nameHash     uint64
	architecture int
}

const anyArchitecture = -1

// pieceIndex finds pieces by name, content and similarity.
type pieceIndex struct {
	byName    map[nameKey][]*summary
	byContent map[uint64]*summary
	// The hash table of features has one chain for each head. A link is an index of distinct, times sketchSize,
	// plus the bin, plus 1.
	distinct     []*summary
	heads, links []int32
}

func newPieceIndex(expectedCount int) *pieceIndex {
	return &pieceIndex{
		byName: map[nameKey][]*summary{}, byContent: map[uint64]*summary{},
		heads: make([]int32, 1<<arith.GetBitLength(max(expectedCount, 1)*sketchSize/2)),
	}
}

func (x *pieceIndex) getHead(feature uint32) *int32 {
	return &x.heads[arith.Combine(int(feature), 0)&(len(x.heads)-1)]
}

func (x *pieceIndex) addPiece(s *summary) {
	for _, key := range [...]nameKey{{s.nameHash, s.owner.architecture}, {s.nameHash, anyArchitecture}} {
		if s.nameHash != 0 {
			x.byName[key] = append(x.byName[key], s)
		}
	}

	isDuplicate := x.byContent[s.contentHash] != nil
	if x.byContent[s.contentHash] = s; isDuplicate {
		return
	}
	x.distinct = append(x.distinct, s)
	for _, feature := range s.sketch {
		head := x.getHead(feature)
		if x.links = append(x.links, *head); feature != 0 {
			*head = int32(len(x.links))
		}
	}
}

// findNamed returns the latest piece with the name of s, preferably of its architecture, or nil.
func (x *pieceIndex) findNamed(s *summary) *summary {
	for _, architecture := range [...]int{s.owner.architecture, anyArchitecture} {
		if list := x.byName[nameKey{s.nameHash, architecture}]; len(list) > 0 {
			return list[len(list)-1]
		}
	}
	return nil
}

// findSimilar returns the piece, other than excluded, that shares most features with s, or nil. The pieces of
// preferred count as more similar.
func (x *pieceIndex) findSimilar(s, excluded *summary, preferred *entrySummary) (best *summary) {
	const bonus = 2
	bestScore := 1
	for _, feature := range s.sketch {
		link := *x.getHead(feature)
		for step := 0; link > 0 && feature != 0 && step < maxCandidateCount; step, link = step+1, x.links[link-1] {
			other := x.distinct[(link-1)/sketchSize]
			if other == best || other == excluded || other.sketch[(link-1)%sketchSize] != feature {
				continue
			}
			if score := s.countSharedFeatures(other) + bonus*arith.ToInt(other.owner == preferred); score > bestScore {
				best, bestScore = other, score
			}
		}
	}
	return best
}
