package manifest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// Diff is a decoded diff: an unverified target manifest without the digests of its omitted objects. It is
// immutable.
type Diff struct {
	target            Manifest
	omittedSizes      []int64
	omittedReferences []int
	// omittedIndexes maps each entry that lacks its digest to an index of omittedSizes.
	omittedIndexes map[int]int
	// splice is nil unless target is a subset.
	splice *Splice
}

// WithSplice returns d as a diff between subsets. Its target is a subset too, and the root digest that of the whole.
func (d *Diff) WithSplice(splice *Splice) *Diff {
	spliced := *d
	spliced.splice = splice
	return &spliced
}

// IsSubset reports whether d is a result of WithSplice.
func (d *Diff) IsSubset() bool { return d.splice != nil }

// DecodeDiff parses the result of EncodeDiff for the same bases. Its memory is bounded by the limits of a
// manifest, and grows with the decompressed columns and the decoded entries, not with declared counts.
func DecodeDiff(data []byte, bases Bases) (*Diff, error) {
	input := wire.NewReader(data)
	input.ReadFormatVersion(diffFormatVersion)
	if expected := input.ReadCount(math.MaxInt); expected != bases.EntryCount() {
		input.SetError(fmt.Errorf("expected bases with %d entries, actual %d entries", expected, bases.EntryCount()))
	}
	entryCount := input.ReadCount(MaxEntryCount)
	decoder := diffDecoder{diffModel: newDiffModel(bases), Diff: &Diff{omittedIndexes: map[int]int{}}}
	decoder.target.Config = append([]byte(nil), input.ReadBlock(MaxConfigSize, bases.getConfigDictionary())...)
	remainingSize := min(maxEncodedSize, entryCount*maxTreePageSize)
	for index := range decoder.columns {
		decoder.columns[index] = wire.NewReader(input.ReadBlock(remainingSize, nil))
		remainingSize -= decoder.columns[index].Len()
	}
	modTimes := bytes.NewReader(input.ReadRaw(input.ReadCount(input.Len())))
	decoder.modTimes = newModTimeModel(arith.NewDecoder(modTimes), 0)
	err := input.CheckEnd()
	if err == nil {
		err = cmp.Or(decoder.decodeEntries(entryCount), decoder.modTimes.coder.Err(), wire.ExpectEOF(modTimes))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: diff: %w", ErrInvalid, err)
	}
	return decoder.Diff, nil
}

// OmittedSizes returns the sizes of the omitted objects, in order. Callers must not modify the result.
func (d *Diff) OmittedSizes() []int64 { return d.omittedSizes }

// OmittedReferences returns, for each omitted object, the index of the base entry that most likely holds its
// previous content. It is zero without bases. Callers must not modify the result.
func (d *Diff) OmittedReferences() []int { return d.omittedReferences }

// FindOmitted returns the omitted objects with the digests that their paths have in target, or a zero digest for an absent path.
func (d *Diff) FindOmitted(target *Manifest) []object.Info {
	objects := make([]object.Info, len(d.omittedSizes))
	for entryIndex, omittedIndex := range d.omittedIndexes {
		if entry := target.FindEntry(d.target.Entries[entryIndex].Path); entry != nil {
			objects[omittedIndex] = object.Info{Digest: entry.Digest, Size: entry.Size}
		}
	}
	return objects
}

// KnownObjects returns the distinct file contents of the target that are not omitted, in order of first use.
func (d *Diff) KnownObjects() []object.Info {
	return slices.DeleteFunc(d.target.Objects(), func(info object.Info) bool { return info.Digest.IsZero() })
}

// Complete returns the validated target manifest, given the digests of the omitted objects. If its root
// digest differs from root, the error wraps object.ErrCorrupt.
func (d *Diff) Complete(root object.Digest, omitted []object.Digest) (*Manifest, error) {
	target, _, err := d.encodeTarget(root, omitted)
	return target, err
}

// StoreTarget is Complete followed by Store, with one encoding.
func (d *Diff) StoreTarget(ctx context.Context, sink object.Sink, root object.Digest, omitted []object.Digest) (*Manifest, error) {
	target, encoded, err := d.encodeTarget(root, omitted)
	if err != nil {
		return nil, err
	}
	return target, encoded.storePages(ctx, sink)
}

func (d *Diff) encodeTarget(root object.Digest, omitted []object.Digest) (*Manifest, *encodedManifest, error) {
	if len(omitted) != len(d.omittedSizes) {
		return nil, nil, fmt.Errorf("complete manifest diff: expected %d digests, actual %d", len(d.omittedSizes), len(omitted))
	}
	target := &Manifest{Config: d.target.Config, Entries: slices.Clone(d.target.Entries)}
	for entryIndex, omittedIndex := range d.omittedIndexes {
		target.Entries[entryIndex].Digest = omitted[omittedIndex]
	}
	encode := encodeManifest
	if d.IsSubset() {
		encode = d.splice.encodeTarget
	}
	encoded, err := encode(target)
	if err == nil {
		err = compareRoots(root, encoded.root, object.ErrCorrupt)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("complete manifest diff: %w", err)
	}
	return target, encoded, nil
}

// diffDecoder mirrors diffEncoder. Its methods record format errors in the column that caused them.
type diffDecoder struct {
	diffModel
	*Diff
	columns  [columnCount]*wire.Reader
	modTimes *modTimeModel
	// ancestors holds the path of the previous entry and those of its ancestors, indexed by depth.
	ancestors []string
}

func (d *diffDecoder) decodeEntries(entryCount int) error {
	d.target.Entries = make([]Entry, 0, min(entryCount, d.bases.EntryCount()+d.columns[columnNames].Len()))
	var budget sizeBudget
	runLength := d.columns[columnRunLengths].ReadCount(entryCount)
	for index := range entryCount {
		flags := 0
		if runLength--; runLength < 0 {
			flags = d.columns[columnFlags].ReadCount(allFlags)
			runLength = d.columns[columnRunLengths].ReadCount(entryCount - index - 1)
		}
		if err := d.decodeEntry(index, flags); err != nil {
			return fmt.Errorf("entry %d: %w", index, err)
		}
		if err := budget.addEntry(&d.target.Entries[index]); err != nil {
			return err
		}
	}
	return d.checkColumns((*wire.Reader).CheckEnd)
}

func (d *diffDecoder) checkColumns(checkColumn func(*wire.Reader) error) error {
	for index, column := range &d.columns {
		if err := checkColumn(column); err != nil {
			return fmt.Errorf("column %d: %w", index, err)
		}
	}
	return nil
}

// decodeEntry appends the target entry at index.
func (d *diffDecoder) decodeEntry(index, flags int) error {
	referenceIndex := d.cursor
	if flags&flagInserted != 0 {
		referenceIndex = noReference
	} else if flags&flagSeek != 0 {
		referenceIndex = d.readIndex(columnSeeks, d.cursor, d.bases.EntryCount())
	}
	if referenceIndex >= d.bases.EntryCount() {
		return fmt.Errorf("base entry %d does not exist", referenceIndex)
	}
	previous := getPreviousEntry(d.target.Entries)
	predicted := d.predictEntry(index, referenceIndex, previous)
	entry := *predicted.reference
	if flags&flagAttributes != 0 {
		entry = readAttributes(d.columns[columnAttributes], previous)
	}
	content := d.decodeContent(index, flags, &predicted)
	entry.Digest, entry.Size = content.Digest, content.Size
	entry.Path = d.decodePath(flags, &predicted)
	entry.HardlinkGroup = d.decodeHardlink(index, flags, &predicted)
	entry.ModTime = d.modTimes.codeModTime(modTimeSample{class: selectModTimeClass(entry.Type, flags), reference: newTimestamp(predicted.reference.ModTime)}).toTime()
	d.target.Entries = append(d.target.Entries, entry)
	if err := d.checkColumns((*wire.Reader).Err); err != nil || index == 0 {
		return err
	}
	return validatePath(entry.Path, previous)
}

// readIndex reads an index below count that is coded relative to origin. It returns zero on error.
func (d *diffDecoder) readIndex(column, origin, count int) int {
	return int(d.columns[column].ReadRelative(int64(origin), int64(count-1)))
}

func (d *diffDecoder) decodePath(flags int, predicted *prediction) string {
	depth := predicted.depth
	if flags&flagDepth != 0 {
		depth = d.readIndex(columnDepths, depth, MaxPathLength)
		d.recordDepth(predicted, depth)
	}
	if depth < 0 || depth > len(d.ancestors) {
		d.columns[columnDepths].SetError(fmt.Errorf("depth %d is outside the range of 0 to %d", depth, len(d.ancestors)))
		return ""
	}
	name := predicted.reference.getName()
	if flags&flagName != 0 {
		prefixLength := d.columns[columnNameLengths].ReadCount(len(name))
		suffixLength := d.columns[columnNameLengths].ReadCount(len(name) - prefixLength)
		name = name[:prefixLength] + d.columns[columnNames].ReadString(maxNameLength) + name[len(name)-suffixLength:]
	}
	path := name
	if depth > 1 {
		// An unchanged path shares the memory of the base's string.
		path = predicted.reference.Path
		if parent, referenceName := splitPath(path); parent != d.ancestors[depth-1] || referenceName != name {
			path = d.ancestors[depth-1] + "/" + name
		}
	}
	d.ancestors = append(d.ancestors[:depth], path)
	return path
}

func (d *diffDecoder) decodeContent(index, flags int, predicted *prediction) (content object.Info) {
	baseEntryCount := d.bases.EntryCount()
	switch flags & contentMask {
	case contentOmitted:
		if content.Size = d.columns[columnSizes].ReadRelative(predicted.size, object.MaxSize); content.Size == 0 {
			d.columns[columnSizes].SetError(fmt.Errorf("omitted object %d is empty", len(d.omittedSizes)))
		}
		d.omittedIndexes[index] = len(d.omittedSizes)
		d.omittedSizes = append(d.omittedSizes, content.Size)
		d.omittedReferences = append(d.omittedReferences, d.getLatestReference())
		return content
	case contentLiteral:
		if content.Size = d.columns[columnSizes].ReadRelative(predicted.size, object.MaxSize); content.Size > 0 {
			content.Digest = d.columns[columnDigests].ReadDigest()
		}
		return content
	case contentCopied:
		if d.copyIndex = d.readIndex(columnCopies, d.copyIndex, baseEntryCount+index); d.columns[columnCopies].Err() != nil {
			return content
		}
		if d.copyIndex < baseEntryCount {
			return d.bases.EntryAt(d.copyIndex).Object()
		}
		return d.copyTargetContent(index, d.copyIndex-baseEntryCount)
	}
	return predicted.reference.Object()
}

func (d *diffDecoder) copyTargetContent(index, earlierIndex int) object.Info {
	if omittedIndex, found := d.omittedIndexes[earlierIndex]; found {
		d.omittedIndexes[index] = omittedIndex
	}
	return d.target.Entries[earlierIndex].Object()
}

// decodeHardlink returns the entry's hardlink group and adds the group's first entry to it.
func (d *diffDecoder) decodeHardlink(index, flags int, predicted *prediction) string {
	linkIndex := predicted.linkIndex
	if flags&flagHardlink != 0 {
		d.linkIndex = d.readIndex(columnHardlinks, d.linkIndex, index)
		linkIndex = d.linkIndex
	}
	if linkIndex == 0 {
		return ""
	}
	first := &d.target.Entries[linkIndex]
	first.HardlinkGroup = first.Path
	return first.Path
}
