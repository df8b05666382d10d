package recipe

import (
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// outlineMarker is like subsetMarker. The selection of manifest.MatchOutline follows as a block, and then a recipe.
const outlineMarker = 0x7e

// EncodeForOutline returns a recipe without bundles, whose only base is the manifest that outline describes.
func EncodeForOutline(target *manifest.Manifest, outline []byte) ([]byte, error) {
	base, selection, err := manifest.MatchOutline(target, outline)
	if err != nil {
		return nil, err
	}
	inner, err := (&Recipe{Target: target, Bases: []*manifest.Manifest{base}}).Encode()
	if err != nil {
		return nil, err
	}

	output := wire.Writer{outlineMarker}
	output.WriteBlock(selection, nil)
	return append(output, inner...), nil
}

func loadOutlined(ctx context.Context, input *wire.Reader, root object.Digest, loader manifest.Loader, baseRoots []object.Digest) (*Update, error) {
	const maxSelectionSize = 4 * manifest.MaxEntryCount
	selection := input.ReadBlock(maxSelectionSize, nil)
	if len(baseRoots) != 1 {
		input.SetError(fmt.Errorf("expected 1 base, actual %d", len(baseRoots)))
	}
	if err := input.Err(); err != nil {
		return nil, fmt.Errorf("decode recipe: %w", err)
	}

	base, err := loader.Load(ctx, baseRoots[0])
	if err == nil {
		base, err = manifest.SelectOutlined(base, selection)
	}
	if err != nil {
		return nil, err
	}
	return Decode(input.ReadRaw(input.Len()), root, []*manifest.Manifest{base})
}
