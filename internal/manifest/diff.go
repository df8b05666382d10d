package manifest

import (
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
)

// A diff describes each target entry by its differences from a reference entry. By default the reference
// is the base entry at a cursor, which then advances. A path is coded as a depth and a name, so the
// descendants of a renamed directory do not differ from their references. Entries without differences are
// run-length coded, and each field has its own column, which is compressed separately.

const diffFormatVersion = 1

// The columns of a diff, in wire order.
const (
	columnRunLengths = iota // number of entries without flags before each entry with flags, and at the end
	columnFlags
	columnSeeks
	columnDepths
	columnNameLengths
	columnNames
	columnAttributes
	columnSizes
	columnDigests
	columnCopies
	columnHardlinks
	columnCount
)

// The flags of an entry name its differences from the prediction. The lowest two bits give the origin of
// its content; zero is the content of the reference.
const (
	contentOmitted = 1 // a size; the decoder's caller supplies the digest
	contentLiteral = 2 // a size and, unless it is zero, a digest
	contentCopied  = 3 // the index of a base entry or an earlier target entry
	contentMask    = 3

	flagInserted   = 1 << 2 // the reference is the previous target entry, and the cursor does not advance
	flagName       = 1 << 3
	flagDepth      = 1 << 4
	flagAttributes = 1 << 5
	flagSeek       = 1 << 6 // the cursor moves before it is read
	flagHardlink   = 1 << 7
	allFlags       = 1<<8 - 1
)

// noReference is the reference index of an entry with flagInserted.
const noReference = -1

// Bases is a list of valid manifests whose entries are numbered consecutively from zero.
type Bases []*Manifest

// EntryCount returns the total number of entries.
func (b Bases) EntryCount() int {
	count := 0
	for _, base := range b {
		count += len(base.Entries)
	}
	return count
}

// EntryAt returns the entry with the non-negative index, or nil if index is at least EntryCount.
func (b Bases) EntryAt(index int) *Entry {
	for _, base := range b {
		if index < len(base.Entries) {
			return &base.Entries[index]
		}
		index -= len(base.Entries)
	}
	return nil
}

// IndexObjects maps each file content to the index of the first entry that has it.
func (b Bases) IndexObjects() map[object.Digest]int {
	return b.IndexSelectedObjects(func(object.Digest) bool { return true })
}

// IndexSelectedObjects is IndexObjects for the contents that isSelected accepts.
func (b Bases) IndexSelectedObjects(isSelected func(object.Digest) bool) map[object.Digest]int {
	indexes := map[object.Digest]int{}
	for index := b.EntryCount() - 1; index >= 0; index-- {
		if entry := b.EntryAt(index); entry.HasObject() && isSelected(entry.Digest) {
			indexes[entry.Digest] = index
		}
	}
	return indexes
}

// getConfigDictionary returns the content that the target's config is compressed against.
func (b Bases) getConfigDictionary() []byte {
	if len(b) == 0 {
		return nil
	}
	return b[0].Config
}

// diffModel is the prediction state that the encoder and the decoder update identically.
type diffModel struct {
	bases  Bases
	cursor int
	// depthShift is the depth of the latest entry with a base reference, minus the depth of that reference.
	depthShift int
	// copyIndex is the latest index in columnCopies. Target entries are numbered after the base entries.
	copyIndex int
	// linkIndex is the latest index in columnHardlinks.
	linkIndex int
	// groupIndexes maps a base's hardlink group to the target entry that referenced its first entry.
	groupIndexes map[string]int
}

// prediction holds the expected values of one target entry.
type prediction struct {
	reference  *Entry
	isInserted bool
	depth      int
	// size is the origin of a value in columnSizes.
	size int64
	// linkIndex is the index of the first target entry of the inode, or zero for no hardlink.
	linkIndex int
}

func newDiffModel(bases Bases) diffModel {
	return diffModel{bases: bases, groupIndexes: map[string]int{}}
}

// predictEntry returns the prediction for the target entry at index, and advances the cursor.
func (m *diffModel) predictEntry(index, referenceIndex int, previous *Entry) prediction {
	if referenceIndex == noReference {
		depth := countDepth(previous.Path)
		if previous.Type == TypeDirectory {
			depth++
		}
		return prediction{reference: previous, isInserted: true, depth: depth}
	}
	m.cursor = referenceIndex + 1
	reference := m.bases.EntryAt(referenceIndex)
	predicted := prediction{reference: reference, depth: countDepth(reference.Path) + m.depthShift, size: reference.Size}
	if reference.IsHardlink() {
		predicted.linkIndex = m.groupIndexes[reference.HardlinkGroup]
	} else if reference.HardlinkGroup != "" {
		m.groupIndexes[reference.HardlinkGroup] = index
	}
	return predicted
}

// getLatestReference returns the index of the latest reference in the bases, or zero.
func (m *diffModel) getLatestReference() int { return max(m.cursor-1, 0) }

func (m *diffModel) recordDepth(predicted *prediction, depth int) {
	if !predicted.isInserted {
		m.depthShift += depth - predicted.depth
	}
}

// getPreviousEntry returns the last of entries or, before the first entry, one that predicts the root's path.
func getPreviousEntry(entries []Entry) *Entry {
	if len(entries) == 0 {
		return &Entry{Path: RootPath}
	}
	return &entries[len(entries)-1]
}

// countDepth returns the number of components of path, which is zero for the root.
func countDepth(path string) int {
	if path == RootPath {
		return 0
	}
	return strings.Count(path, "/") + 1
}

// countCommonAffixes returns the lengths of the non-overlapping common prefix and suffix of two names.
func countCommonAffixes(left, right string) (prefixLength, suffixLength int) {
	prefixLength = countCommonPrefix(left, right)
	limit := min(len(left), len(right)) - prefixLength
	for suffixLength < limit && left[len(left)-1-suffixLength] == right[len(right)-1-suffixLength] {
		suffixLength++
	}
	return prefixLength, suffixLength
}
