package manifest

import (
	"fmt"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// EncodeDiff returns a deterministic encoding of target relative to bases, of which the first should be the
// most similar. Without bases it is a compact encoding of the whole manifest. omitted is a subsequence of
// target.Objects(): the diff has the sizes of those objects, and Diff.Complete takes their digests.
// references is the result of Diff.OmittedReferences.
func EncodeDiff(target *Manifest, bases Bases, omitted []object.Info) (data []byte, references []int, err error) {
	if err := target.Validate(); err != nil {
		return nil, nil, err
	}
	encoder := diffEncoder{
		diffModel: newDiffModel(bases), matcher: newMatcher(bases), entries: target.Entries,
		omitted: omitted, introduced: make(map[object.Info]int, len(omitted)), modTimes: make([]modTimeSample, len(target.Entries)),
	}
	encoder.encodeEntries()
	if len(encoder.omitted) > 0 {
		return nil, nil, fmt.Errorf("encode manifest diff: omitted object %s is absent from the target or out of order", encoder.omitted[0].Digest)
	}
	var output wire.Writer
	output.WriteCount(diffFormatVersion)
	output.WriteCount(bases.EntryCount())
	output.WriteCount(len(target.Entries))
	output.WriteBlock(target.Config, bases.getConfigDictionary())
	for _, column := range encoder.columns {
		output.WriteBlock(column, nil)
	}
	output.WriteString(string(encodeModTimes(encoder.modTimes)))
	return output, encoder.references, nil
}

// diffEncoder fills the columns of a diff. Each method that encodes a field returns the flags for it.
type diffEncoder struct {
	diffModel
	matcher  *matcher
	entries  []Entry
	columns  [columnCount]wire.Writer
	modTimes []modTimeSample
	// omitted holds the omitted objects whose first use is still ahead.
	omitted    []object.Info
	references []int
	// introduced maps each omitted or literal content to the index of its first use, as in columnCopies.
	introduced map[object.Info]int
}

func (e *diffEncoder) encodeEntries() {
	runLength := 0
	for index := range e.entries {
		flags := e.encodeEntry(index)
		if flags == 0 {
			runLength++
			continue
		}
		e.columns[columnRunLengths].WriteCount(runLength)
		e.columns[columnFlags].WriteCount(flags)
		runLength = 0
	}
	e.columns[columnRunLengths].WriteCount(runLength)
}

func (e *diffEncoder) encodeEntry(index int) (flags int) {
	entry := &e.entries[index]
	referenceIndex := e.matcher.selectReference(e.entries, index, e.cursor)
	if referenceIndex == noReference {
		flags |= flagInserted
	} else if referenceIndex != e.cursor {
		flags |= flagSeek
		e.columns[columnSeeks].WriteSigned(int64(referenceIndex - e.cursor))
	}
	predicted := e.predictEntry(index, referenceIndex, getPreviousEntry(e.entries[:index]))
	if !entry.hasEqualAttributes(predicted.reference) {
		flags |= flagAttributes
		writeAttributes(&e.columns[columnAttributes], entry)
	}
	flags |= e.encodePath(entry, &predicted) | e.encodeContent(index, &predicted) | e.encodeHardlink(entry, &predicted)
	e.modTimes[index] = modTimeSample{selectModTimeClass(entry.Type, flags), newTimestamp(predicted.reference.ModTime), newTimestamp(entry.ModTime)}
	return flags
}

func (e *diffEncoder) encodePath(entry *Entry, predicted *prediction) (flags int) {
	if depth := countDepth(entry.Path); depth != predicted.depth {
		flags |= flagDepth
		e.columns[columnDepths].WriteSigned(int64(depth - predicted.depth))
		e.recordDepth(predicted, depth)
	}
	if name, referenceName := entry.getName(), predicted.reference.getName(); name != referenceName {
		flags |= flagName
		prefixLength, suffixLength := countCommonAffixes(name, referenceName)
		e.columns[columnNameLengths].WriteCount(prefixLength)
		e.columns[columnNameLengths].WriteCount(suffixLength)
		e.columns[columnNames].WriteString(name[prefixLength : len(name)-suffixLength])
	}
	return flags
}

func (e *diffEncoder) encodeContent(index int, predicted *prediction) int {
	entry := &e.entries[index]
	// Introduced and omitted contents take precedence over a base that has them too, so that the decoder
	// can identify every use of an omitted object.
	if copyIndex, found := e.introduced[entry.Object()]; found {
		return e.encodeCopy(copyIndex)
	}
	if len(e.omitted) > 0 && entry.HasObject() && e.omitted[0] == entry.Object() {
		e.omitted, e.references = e.omitted[1:], append(e.references, e.getLatestReference())
		e.introduceContent(index, predicted)
		return contentOmitted
	}
	if entry.Object() == predicted.reference.Object() {
		return 0
	}
	if copyIndex, found := e.matcher.findContent(entry); found {
		return e.encodeCopy(copyIndex)
	}
	e.introduceContent(index, predicted)
	if entry.HasObject() {
		e.columns[columnDigests].WriteDigest(entry.Digest)
	}
	return contentLiteral
}

func (e *diffEncoder) introduceContent(index int, predicted *prediction) {
	entry := &e.entries[index]
	e.columns[columnSizes].WriteSigned(entry.Size - predicted.size)
	if entry.HasObject() {
		e.introduced[entry.Object()] = e.bases.EntryCount() + index
	}
}

func (e *diffEncoder) encodeCopy(copyIndex int) int {
	e.columns[columnCopies].WriteSigned(int64(copyIndex - e.copyIndex))
	e.copyIndex = copyIndex
	return contentCopied
}

func (e *diffEncoder) encodeHardlink(entry *Entry, predicted *prediction) int {
	linkIndex := 0
	if entry.IsHardlink() {
		linkIndex, _ = searchEntries(e.entries, entry.HardlinkGroup)
	}
	if linkIndex == predicted.linkIndex {
		return 0
	}
	e.columns[columnHardlinks].WriteSigned(int64(linkIndex - e.linkIndex))
	e.linkIndex = linkIndex
	return flagHardlink
}
