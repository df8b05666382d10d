package recipe

import (
	"fmt"
	"sync"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	// MaxEncodedSize is the size limit of an encoded recipe.
	MaxEncodedSize = 512 << 20

	formatVersion  = bundle.FormatVersion
	maxBundleCount = 1 << 18
)

// The flags of an item in the item table. The lowest two bits give the form of its base; zero is none.
const (
	baseWhole   = 1 // a whole object
	baseExtents = 2 // a list of extents
	baseCopied  = 3 // one offset, at which the base equals the item
	baseMask    = 3

	flagPartial   = 1 << 2 // the item does not end its object, and has a length
	flagSeek      = 1 << 3 // the object does not follow that of the previous item
	flagOtherBase = 1 << 4 // the base is not the reference of the object's entry in the manifest diff
	flagRepeat    = 1 << 5 // the item has no base, and equals an earlier range of its object
	flagSibling   = 1 << 6 // the base is an object that an earlier bundle group yields
	flagMoreBases = 1 << 7 // a count follows the other fields, and then the flags and the index of each further base
	allFlags      = 1<<8 - 1
)

// Encode returns the wire form of r: a manifest diff that omits the digests of bundled objects, and the
// item table. It is deterministic.
func (r *Recipe) Encode() ([]byte, error) {
	bundled, objectIndexes, err := r.listBundledObjects()
	if err != nil {
		return nil, fmt.Errorf("encode recipe: %w", err)
	}
	diff, references, err := manifest.EncodeDiff(r.Target, r.Bases, bundled)
	if err != nil {
		return nil, fmt.Errorf("encode recipe: %w", err)
	}
	encoder := itemEncoder{
		bases: r.Bases, references: references, objects: bundled, objectIndexes: objectIndexes, objectIndex: -1,
		getBaseIndexes: sync.OnceValue(r.indexBaseObjects),
	}
	for index, spec := range r.Bundles {
		if err := encoder.encodeBundle(spec); err != nil {
			return nil, fmt.Errorf("encode recipe: bundle %d: %w", index, err)
		}
	}
	var output wire.Writer
	output.WriteCount(formatVersion)
	output.WriteCount(len(diff))
	output.WriteRaw(diff)
	output.WriteCount(len(r.Bundles))
	output.WriteBlock(encoder.table, nil)
	if len(output) > MaxEncodedSize {
		return nil, fmt.Errorf("encode recipe: size %d exceeds the limit of %d bytes", len(output), MaxEncodedSize)
	}
	return output, nil
}

// indexBaseObjects returns the index in r.Bases of each content that r's bundles read.
func (r *Recipe) indexBaseObjects() map[object.Digest]int {
	isBase := listBaseDigests(r.Bundles)
	return manifest.Bases(r.Bases).IndexSelectedObjects(func(digest object.Digest) bool { return isBase[digest] })
}

// listBundledObjects returns the objects that r's bundles yield, in order of first use in the target, and
// the index of each in that list.
func (r *Recipe) listBundledObjects() ([]object.Info, map[object.Digest]int, error) {
	const unlisted = -1
	indexes := map[object.Digest]int{}
	for _, spec := range r.Bundles {
		for _, item := range spec.Items {
			indexes[item.Target.Digest] = unlisted
		}
	}
	bundled := make([]object.Info, 0, len(indexes))
	for index := range r.Target.Entries {
		if entry := &r.Target.Entries[index]; indexes[entry.Digest] == unlisted {
			indexes[entry.Digest] = len(bundled)
			bundled = append(bundled, entry.Object())
		}
	}
	if len(bundled) != len(indexes) {
		return nil, nil, fmt.Errorf("%d bundled objects are absent from the target", len(indexes)-len(bundled))
	}
	return bundled, indexes, nil
}

// itemEncoder writes the item table.
type itemEncoder struct {
	table wire.Writer
	bases manifest.Bases
	// references holds the predicted base entry of each object.
	references     []int
	objects        []object.Info
	objectIndexes  map[object.Digest]int
	getBaseIndexes func() map[object.Digest]int
	// objectIndex is the index of the previous item's object.
	objectIndex int
}

func (e *itemEncoder) encodeBundle(spec bundle.Spec) error {
	e.table.WriteCount(len(spec.Items))
	for _, item := range spec.Items {
		var fields wire.Writer
		flags := 0
		if item.Target.Offset == 0 {
			expectedIndex := e.objectIndex + 1
			if e.objectIndex = e.objectIndexes[item.Target.Digest]; e.objectIndex != expectedIndex {
				flags |= flagSeek
				fields.WriteSigned(int64(e.objectIndex - expectedIndex))
			}
		}
		if !item.IsFinal() {
			flags |= flagPartial
			fields.WriteUnsigned(item.Target.Length)
		}
		baseFlags, err := e.encodeBase(&fields, &item)
		if err != nil {
			return err
		}
		if len(spec.OtherBases) > 0 {
			flags |= flagMoreBases
			if err := e.encodeOtherBases(&fields, spec.OtherBases); err != nil {
				return err
			}
		}
		e.table.WriteCount(flags | baseFlags)
		e.table.WriteRaw(fields)
	}
	return spec.Validate()
}

func (e *itemEncoder) encodeBase(fields *wire.Writer, item *bundle.Item) (flags int, err error) {
	if !item.HasBase() {
		return 0, nil
	}
	if item.Kind == bundle.KindCopied && item.Base.Digest == item.Target.Digest {
		fields.WriteUnsigned(item.Base.Extents[0].Offset)
		return flagRepeat, nil
	}
	flags, baseSize, err := e.encodeBaseObject(fields, item.Base.Digest)
	if err != nil {
		return 0, err
	}
	extents, offset := item.Base.Extents, item.Target.Offset
	switch {
	case item.Kind == bundle.KindCopied:
		fields.WriteSigned(extents[0].Offset - offset)
		return flags | baseCopied, nil
	case len(extents) == 1 && extents[0] == bundle.Extent{Length: baseSize}:
		return flags | baseWhole, nil
	}
	fields.WriteCount(len(extents))
	for _, extent := range extents {
		fields.WriteUnsigned(extent.Length)
		fields.WriteSigned(extent.Offset - offset)
		offset = extent.End()
	}
	return flags | baseExtents, nil
}

func (e *itemEncoder) encodeOtherBases(fields *wire.Writer, bases []object.Info) error {
	fields.WriteCount(len(bases))
	for _, base := range bases {
		var index wire.Writer
		flags, _, err := e.encodeBaseObject(&index, base.Digest)
		if err != nil {
			return err
		}
		fields.WriteCount(flags)
		fields.WriteRaw(index)
	}
	return nil
}

func (e *itemEncoder) encodeBaseObject(fields *wire.Writer, digest object.Digest) (flags int, size int64, err error) {
	if index, found := e.objectIndexes[digest]; found {
		fields.WriteSigned(int64(index - e.objectIndex))
		return flagSibling, e.objects[index].Size, nil
	}
	reference := e.references[e.objectIndex]
	if entry := e.bases.EntryAt(reference); entry != nil && entry.Digest == digest {
		return 0, entry.Size, nil
	}
	entryIndex, found := e.getBaseIndexes()[digest]
	if !found {
		return 0, 0, fmt.Errorf("base object %s is in no base manifest", digest)
	}
	fields.WriteSigned(int64(entryIndex - reference))
	return flagOtherBase, e.bases.EntryAt(entryIndex).Size, nil
}
