package recipe

import (
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	// subsetMarker replaces the format version of a recipe whose manifests are subsets. Their layout follows, and
	// then a recipe.
	subsetMarker = 0x7f
	// A subset may be larger than the whole recipe by maxSubsetOverhead bytes and 1/subsetOverheadDivisor.
	maxSubsetOverhead     = 256
	subsetOverheadDivisor = 32
)

// encodeSubsets is Encode for a reader that uses Load and has all pages of bases at its site. If little has changed,
// the result names only those parts of the manifests, and Load and Apply take time in proportion to them.
// target and bases are the manifests of r, and encodeWhole replaces Encode.
func (r *Recipe) encodeSubsets(ctx context.Context, target *manifest.Chunked, bases []*manifest.Chunked, encodeWhole func() ([]byte, error)) ([]byte, error) {
	subsets := manifest.SelectSubsets(ctx, target, bases, listBaseDigests(r.Bundles))
	if subsets == nil {
		return encodeWhole()
	}
	inner, err := (&Recipe{Target: subsets.Target, Bases: subsets.Bases, Bundles: r.Bundles}).Encode()
	if err != nil {
		return nil, err
	}

	output := wire.Writer{subsetMarker}
	output.WriteString(string(subsets.Layout))
	// Entries that only replace others gain nothing from the omitted ones, so the whole recipe would save only the layout.
	isLayoutSmall := len(subsets.Layout) <= maxSubsetOverhead+len(inner)/subsetOverheadDivisor
	if output.WriteRaw(inner); len(output) <= maxSubsetOverhead || (isLayoutSmall && hasAllPaths(subsets.Bases[0], subsets.Target)) {
		return output, nil
	}
	whole, err := encodeWhole()
	if err != nil || len(output) > len(whole)+maxSubsetOverhead+len(whole)/subsetOverheadDivisor {
		return whole, err
	}
	return output, nil
}

// hasAllPaths reports whether base has an entry at each path of target.
func hasAllPaths(base, target *manifest.Manifest) bool {
	cursor := pathCursor{runs: []manifest.Run{{Entries: base.Entries}}}
	for index := range target.Entries {
		if cursor.advanceTo(&target.Entries[index]) == nil {
			return false
		}
	}
	return true
}

// Load is Decode for any encoding of a recipe. It reads the pages that it needs of the manifests baseRoots.
func Load(ctx context.Context, data []byte, root object.Digest, loader manifest.Loader, baseRoots []object.Digest) (*Update, error) {
	switch {
	case len(data) > 0 && data[0] == subsetMarker:
		return loadSubsets(ctx, wire.NewReader(data[1:]), root, loader, baseRoots)
	case len(data) > 0 && data[0] == outlineMarker:
		return loadOutlined(ctx, wire.NewReader(data[1:]), root, loader, baseRoots)
	}

	bases, err := loader.LoadAll(ctx, baseRoots)
	if err != nil {
		return nil, err
	}
	return Decode(data, root, bases)
}

func loadSubsets(ctx context.Context, input *wire.Reader, root object.Digest, loader manifest.Loader, baseRoots []object.Digest) (*Update, error) {
	layout := input.ReadRaw(input.ReadCount(input.Len()))
	if err := input.Err(); err != nil {
		return nil, fmt.Errorf("decode recipe: %w", err)
	}
	bases, splice, err := loader.LoadSubsets(ctx, layout, baseRoots)
	if err != nil {
		return nil, err
	}

	update, err := Decode(input.ReadRaw(input.Len()), root, bases)
	if err != nil {
		return nil, err
	}
	update.diff = update.diff.WithSplice(splice)
	return update, nil
}

// IsSubset reports whether ReusedObjects and the result of Apply cover only the changed parts of the target. The other
// parts have the pages and files of the first base.
func (u *Update) IsSubset() bool { return u.diff.IsSubset() }
