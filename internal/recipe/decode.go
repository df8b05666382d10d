package recipe

import (
	"cmp"
	"fmt"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// maxEncodedItemSize exceeds the bytes of one item, and of its bundle's item count, in the item table.
const maxEncodedItemSize = 40

// Decode parses an encoded recipe. root is the trusted root digest of the target manifest, and bases
// corresponds to Recipe.Bases. The result does not retain data or the entry lists of bases.
func Decode(data []byte, root object.Digest, bases []*manifest.Manifest) (*Update, error) {
	update := &Update{root: root}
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
	table := wire.NewReader(input.ReadBlock((objectCount+bundleCount)*maxEncodedItemSize, nil))
	if err := input.CheckEnd(); err != nil {
		return err
	}
	decoder := itemDecoder{Update: u, table: table, bases: bases, isStarted: make([]bool, objectCount), isBase: map[object.Digest]bool{}}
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
	isStarted     []bool
	isBase        map[object.Digest]bool
}

func (d *itemDecoder) decodeBundle() error {
	if d.offset == 0 {
		d.groups = append(d.groups, bundleGroup{firstBundleIndex: d.bundleCount})
	}
	group := &d.groups[len(d.groups)-1]
	spec := bundle.Spec{Items: make([]bundle.Item, d.table.ReadCount(min(bundle.MaxItemCount, d.table.Len())))}
	for index := range spec.Items {
		if d.offset == 0 {
			if err := d.startObject(group); err != nil {
				return err
			}
		} else if index > 0 {
			return fmt.Errorf("item %d leaves its object incomplete but is not the last", index-1)
		}
		spec.Items[index] = d.decodeItem()
	}
	group.specs = append(group.specs, spec)
	d.bundleCount++
	return cmp.Or(d.table.Err(), spec.Validate())
}

func (d *itemDecoder) startObject(group *bundleGroup) error {
	d.objectIndex = int(d.table.ReadRelative(int64(d.objectIndex), int64(len(d.isStarted)-1)))
	if err := d.table.Err(); err != nil {
		return err
	}
	if d.isStarted[d.objectIndex] {
		return fmt.Errorf("object %d is bundled twice", d.objectIndex)
	}
	d.isStarted[d.objectIndex] = true
	group.objectIndexes = append(group.objectIndexes, d.objectIndex)
	return nil
}

func (d *itemDecoder) decodeItem() bundle.Item {
	size := d.diff.OmittedSizes()[d.objectIndex]
	remainingSize := size - d.offset
	length := cmp.Or(d.table.ReadUnsigned(remainingSize), remainingSize)
	item := bundle.Item{Target: bundle.Range{Offset: d.offset, Length: length}, TargetSize: size, Base: d.decodeBase()}
	d.offset += length
	if item.IsFinal() {
		d.offset = 0
		d.completeCount++
	}
	return item
}

func (d *itemDecoder) decodeBase() (base bundle.Range) {
	if base.Length = d.table.ReadUnsigned(object.MaxSize); base.Length == 0 {
		return base
	}
	entry := d.bases.EntryAt(d.table.ReadCount(d.bases.EntryCount() - 1))
	if d.table.Err() != nil {
		return base
	}
	base.Digest, base.Offset = entry.Digest, d.table.ReadUnsigned(entry.Size-base.Length)
	if !d.isBase[base.Digest] {
		d.isBase[base.Digest] = true
		d.baseObjects = append(d.baseObjects, entry.Object())
	}
	return base
}
