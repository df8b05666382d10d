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

	formatVersion  = 1
	maxBundleCount = 1 << 18
)

// Encode returns the wire form of r: a manifest diff that omits the digests of bundled objects, and the
// item table. It is deterministic.
func (r *Recipe) Encode() ([]byte, error) {
	bundled, objectIndexes, err := r.listBundledObjects()
	if err != nil {
		return nil, fmt.Errorf("encode recipe: %w", err)
	}
	diff, err := manifest.EncodeDiff(r.Target, r.Bases, bundled)
	if err != nil {
		return nil, fmt.Errorf("encode recipe: %w", err)
	}
	encoder := itemEncoder{objectIndexes: objectIndexes, getBaseIndexes: sync.OnceValue(manifest.Bases(r.Bases).IndexObjects)}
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
	table          wire.Writer
	objectIndexes  map[object.Digest]int
	getBaseIndexes func() map[object.Digest]int
	// objectIndex is the index of the previous item's object.
	objectIndex int
}

func (e *itemEncoder) encodeBundle(spec bundle.Spec) error {
	e.table.WriteCount(len(spec.Items))
	for _, item := range spec.Items {
		if item.Target.Offset == 0 {
			objectIndex := e.objectIndexes[item.Target.Digest]
			e.table.WriteSigned(int64(objectIndex - e.objectIndex))
			e.objectIndex = objectIndex
		}
		if item.IsFinal() {
			e.table.WriteUnsigned(0)
		} else {
			e.table.WriteUnsigned(item.Target.Length)
		}
		if err := e.encodeBase(&item); err != nil {
			return err
		}
	}
	return spec.Validate()
}

func (e *itemEncoder) encodeBase(item *bundle.Item) error {
	e.table.WriteUnsigned(item.Base.Length)
	if !item.HasBase() {
		return nil
	}
	entryIndex, found := e.getBaseIndexes()[item.Base.Digest]
	if !found {
		return fmt.Errorf("base object %s is in no base manifest", item.Base.Digest)
	}
	e.table.WriteCount(entryIndex)
	e.table.WriteUnsigned(item.Base.Offset)
	return nil
}
