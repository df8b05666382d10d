package recipe

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// EncodedRecipe is a recipe in the form of encodeSubsets, with what its plan needs.
type EncodedRecipe struct {
	Content []byte
	// BaseIndexes selects Recipe.Bases among the bases that the caller passed.
	BaseIndexes []int
	Bundles     []bundle.Spec
}

// BuildFromChunks is Build and encodeSubsets. Its time follows the chunks in which the manifests differ, unless a
// file is at a new path: its base may then be any file.
func BuildFromChunks(ctx context.Context, source object.Source, target *manifest.Chunked, bases []*manifest.Chunked,
	isLost map[object.Digest]bool, codecs []bundle.Codec,
) (result EncodedRecipe, err error) {
	changes := manifest.SelectChanges(target, bases...)
	if len(isLost) > 0 || len(matchPaths(listMissingFiles(changes.Target, changes.Bases, nil), changes.Bases)) > 0 {
		changes = manifest.FlattenAll(target, bases...)
	}
	built, err := Build(ctx, source, changes.Target, changes.Bases, isLost, codecs)
	if err != nil {
		return result, err
	}

	var used []*manifest.Chunked
	for _, base := range built.Bases {
		index := slices.Index(changes.Bases, base)
		result.BaseIndexes, used = append(result.BaseIndexes, index), append(used, bases[index])
	}
	result.Bundles = built.Bundles
	result.Content, err = built.encodeSubsets(ctx, target, used, func() ([]byte, error) {
		whole := manifest.FlattenAll(target, used...)
		return (&Recipe{Target: whole.Target, Bases: whole.Bases, Bundles: built.Bundles}).Encode()
	})
	return result, err
}
