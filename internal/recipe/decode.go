package recipe

import (
	"cmp"
	"fmt"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	// maxEncodedItemSize exceeds the bytes of one item without extents, and of its bundle's item count.
	maxEncodedItemSize = 40
	// maxWindowTableSize limits the bytes that the windows and copies of large files add to the item table.
	maxWindowTableSize = 8 << 20
	// maxRepeatTableSize does the same for files without a base. Each repeat adds two items.
	maxRepeatTableSize = 2 * maxRepeatSearchSize / minCopySize * maxEncodedItemSize
)

// computeTableLimit returns the size limit of an item table.
func computeTableLimit(objectCount, bundleCount int) int {
	return (objectCount+bundleCount)*maxEncodedItemSize + maxWindowTableSize + maxRepeatTableSize
}

// Decode parses an encoded recipe. root is the trusted root digest of the target manifest, and bases
// corresponds to Recipe.Bases. The result does not retain data or the entry lists of bases.
func Decode(data []byte, root object.Digest, bases []*manifest.Manifest) (*Update, error) {
	update := &Update{root: root, siblingExtents: map[object.Digest]bundle.Extent{}}
	if err := update.decodeRecipe(wire.NewReader(data), bases); err != nil {
		return nil, fmt.Errorf("decode recipe: %w", err)
	}
	return update, nil
}

func (u *Update) decodeRecipe(input *wire.Reader, bases manifest.Bases) (err error) {
	input.ReadFormatVersion(formatVersion)
	encodedDiff := input.ReadRaw(input.ReadCount(MaxEncodedSize))
	bundleCount := input.ReadCount(maxBundleCount)
	if err := input.Err(); err != nil {
		return err
	}
	if u.diff, err = manifest.DecodeDiff(encodedDiff, bases); err != nil {
		return err
	}
	objectCount := len(u.diff.OmittedSizes())
	table := wire.NewReader(input.ReadBlock(computeTableLimit(objectCount, bundleCount), nil))
	if err := input.CheckEnd(); err != nil {
		return err
	}
	decoder := itemDecoder{Update: u, table: table, bases: bases, objectIndex: -1, groupCounts: make([]int, objectCount), isBase: map[object.Digest]bool{}}
	for index := range bundleCount {
		if err := decoder.decodeBundle(); err != nil {
			return fmt.Errorf("bundle %d: %w", index, err)
		}
	}
	if decoder.completeCount != objectCount {
		return fmt.Errorf("bundles yield %d complete objects, expected %d", decoder.completeCount, objectCount)
	}
	return table.CheckEnd()
}

// itemDecoder reads the item table into an Update.
type itemDecoder struct {
	*Update
	table *wire.Reader
	bases manifest.Bases
	// objectIndex is the index of the previous item's object, and offset is the end of that item, or zero
	// if it completed the object.
	objectIndex   int
	offset        int64
	completeCount int
	// groupCounts holds, for each object, the number of groups when it started, or zero.
	groupCounts []int
	isBase      map[object.Digest]bool
}

func (d *itemDecoder) decodeBundle() error {
	if d.offset == 0 {
		d.groups = append(d.groups, bundleGroup{firstBundleIndex: d.bundleCount})
	}
	group := &d.groups[len(d.groups)-1]
	spec := bundle.Spec{Items: make([]bundle.Item, d.table.ReadCount(min(bundle.MaxItemCount, d.table.Len())))}
	for index := range spec.Items {
		flags := d.table.ReadCount(allFlags)
		if d.offset == 0 {
			if err := d.startObject(group, flags); err != nil {
				return err
			}
		}
		spec.Items[index] = d.decodeItem(group, flags)
		if flags&flagMoreBases != 0 {
			for range d.table.ReadCount(delta.MaxBaseFileCount - 1) {
				spec.OtherBases = append(spec.OtherBases, d.decodeBase(group, d.table.ReadCount(allFlags)))
			}
		}
	}
	group.specs = append(group.specs, spec)
	d.bundleCount++
	return cmp.Or(d.table.Err(), spec.Validate())
}

func (d *itemDecoder) startObject(group *bundleGroup, flags int) error {
	if d.objectIndex++; flags&flagSeek != 0 {
		d.objectIndex = int(d.table.ReadRelative(int64(d.objectIndex), int64(len(d.groupCounts)-1)))
	} else if d.objectIndex == len(d.groupCounts) {
		d.table.SetError(fmt.Errorf("object %d does not exist", d.objectIndex))
	}
	if err := d.table.Err(); err != nil {
		return err
	}
	if d.groupCounts[d.objectIndex] > 0 {
		return fmt.Errorf("object %d is bundled twice", d.objectIndex)
	}
	d.groupCounts[d.objectIndex] = len(d.groups)
	group.objectIndexes = append(group.objectIndexes, d.objectIndex)
	return nil
}

func (d *itemDecoder) decodeItem(group *bundleGroup, flags int) bundle.Item {
	size := d.diff.OmittedSizes()[d.objectIndex]
	item := bundle.Item{Target: bundle.Range{Offset: d.offset, Length: size - d.offset}, TargetSize: size}
	if flags&flagPartial != 0 {
		item.Target.Length = d.table.ReadUnsigned(item.Target.Length)
	}
	switch {
	case flags&baseMask != 0:
		d.decodeExtents(&item, d.decodeBase(group, flags), flags)
	case flags&flagRepeat != 0:
		d.decodeRepeat(&item, group)
	}
	group.outputSize += item.Target.Length
	d.offset += item.Target.Length
	if item.IsFinal() {
		d.offset = 0
		d.completeCount++
	}
	return item
}

func (d *itemDecoder) decodeRepeat(item *bundle.Item, group *bundleGroup) {
	extent := bundle.Extent{Offset: d.table.ReadUnsigned(d.offset), Length: item.Target.Length}
	if extent.End() > d.offset {
		d.table.SetError(fmt.Errorf("repeat at offset %d reads up to offset %d", d.offset, extent.End()))
	}
	extent.Offset += group.outputSize - d.offset
	item.Kind, item.Base = bundle.KindCopied, bundle.Base{Digest: outputDigest, Extents: []bundle.Extent{extent}}
	group.repeatedExtents = append(group.repeatedExtents, extent)
}

func (d *itemDecoder) decodeSibling(group *bundleGroup) object.Info {
	index := int(d.table.ReadRelative(int64(d.objectIndex), int64(len(d.groupCounts)-1)))
	groupIndex := d.groupCounts[index] - 1
	if groupIndex < 0 || groupIndex == len(d.groups)-1 {
		d.table.SetError(fmt.Errorf("base object %d is in no earlier bundle group", index))
		return object.Info{}
	}
	group.dependencies = append(group.dependencies, groupIndex)
	base := object.Info{Digest: getSiblingDigest(index), Size: d.diff.OmittedSizes()[index]}
	if _, found := d.siblingExtents[base.Digest]; !found {
		d.siblingExtents[base.Digest] = bundle.Extent{Offset: d.siblingSize, Length: base.Size}
		d.siblingSize += base.Size
	}
	return base
}

func (d *itemDecoder) decodeBase(group *bundleGroup, flags int) object.Info {
	if flags&flagSibling != 0 {
		return d.decodeSibling(group)
	}

	entryIndex := d.diff.OmittedReferences()[d.objectIndex]
	if flags&flagOtherBase != 0 {
		entryIndex = int(d.table.ReadRelative(int64(entryIndex), int64(d.bases.EntryCount()-1)))
	}
	entry := d.bases.EntryAt(entryIndex)
	if entry == nil || !entry.HasObject() {
		d.table.SetError(fmt.Errorf("base entry %d has no content", entryIndex))
		return object.Info{}
	}
	if !d.isBase[entry.Digest] {
		d.isBase[entry.Digest] = true
		d.baseObjects = append(d.baseObjects, entry.Object())
	}
	return entry.Object()
}

func (d *itemDecoder) decodeExtents(item *bundle.Item, base object.Info, flags int) {
	item.Base.Digest = base.Digest
	offset := item.Target.Offset
	readExtent := func(length int64) {
		extent := bundle.Extent{Offset: d.table.ReadRelative(offset, base.Size-length), Length: length}
		item.Base.Extents, offset = append(item.Base.Extents, extent), extent.End()
	}
	switch flags & baseMask {
	case baseWhole:
		item.Base.Extents = []bundle.Extent{{Length: base.Size}}
	case baseCopied:
		item.Kind = bundle.KindCopied
		readExtent(item.Target.Length)
	default:
		for range d.table.ReadCount(min(bundle.MaxExtentCount, d.table.Len())) {
			readExtent(d.table.ReadUnsigned(base.Size))
		}
	}
}
