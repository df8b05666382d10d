package planner

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// removeUselessBases returns those of bases, a result of selectBases, whose contents can make a complete plan smaller. Its reads
// are cached by content, or for one base, so their number does not grow with the combinations. See journal/planning-many-bases.md.
func (s *Service) removeUselessBases(ctx context.Context, target object.Digest, bases []object.Digest) (useful []object.Digest, err error) {
	isUseful, err := s.findUsefulBases(ctx, target, bases)
	// The plan's job reports an unknown base, and falls back or moves to another node by itself.
	if errors.Is(err, object.ErrNotFound) || errors.Is(err, errEncoderDefect) || errors.Is(err, scratch.ErrTemporaryFile) {
		return bases, nil
	}
	for index := range isUseful {
		if isUseful[index] {
			useful = append(useful, bases[index])
		}
	}
	return useful, err
}

func (s *Service) findUsefulBases(ctx context.Context, target object.Digest, bases []object.Digest) (isUseful []bool, err error) {
	comparisons := make([]*recipe.Comparison, len(bases))
	for index, base := range bases {
		if comparisons[index], err = s.compareManifests(ctx, target, base); err != nil {
			return nil, err
		}
	}
	if isRequired := recipe.FindRequiredBases(comparisons); !slices.Contains(isRequired, false) {
		return isRequired, nil
	}

	isUseful, err = searchOnce(ctx, s, s.betterVersions, recipe.ComputeVersionsKey(comparisons), func(ctx context.Context, source object.Source) ([]bool, error) {
		return recipe.FindBetterVersions(ctx, source, comparisons), nil
	})
	isUseful, newFiles := slices.Clone(isUseful), recipe.SelectNewFiles(comparisons)
	if err != nil || newFiles.IsEmpty() {
		return isUseful, err
	}
	for index := range bases {
		if !isUseful[index] {
			if isUseful[index], err = s.hasRelatedContent(ctx, target, newFiles, bases, index, isUseful); err != nil {
				return nil, err
			}
		}
	}
	return isUseful, nil
}

// hasRelatedContent reports whether bases[index] may have a better base for one of newFiles than the selected ones.
func (s *Service) hasRelatedContent(ctx context.Context, target object.Digest, newFiles recipe.NewFiles, bases []object.Digest, index int, isSelected []bool) (bool, error) {
	related, err := s.findRelatedContents(ctx, target, bases[index], newFiles)
	if err != nil || related.IsEmpty() {
		return false, err
	}
	var others []*recipe.RelatedContents
	for otherIndex, base := range bases {
		if isSelected[otherIndex] {
			other, err := s.findRelatedContents(ctx, target, base, newFiles)
			if err != nil {
				return false, err
			}
			others = append(others, other)
		}
	}
	return related.ImprovesOn(others), nil
}

func (s *Service) findRelatedContents(ctx context.Context, targetRoot, baseRoot object.Digest, newFiles recipe.NewFiles) (*recipe.RelatedContents, error) {
	selection := newFiles.ComputeDigest()
	key := object.ComputeDigest(slices.Concat(targetRoot[:], baseRoot[:], selection[:]))
	return searchOnce(ctx, s, s.relatedContents, key, func(ctx context.Context, source object.Source) (*recipe.RelatedContents, error) {
		base, baseErr := s.loadChunked(ctx, baseRoot)
		target, targetErr := s.loadChunked(ctx, targetRoot)
		if err := errors.Join(baseErr, targetErr); err != nil {
			return nil, err
		}
		return recipe.FindRelatedContents(ctx, source, target, base, newFiles), nil
	})
}

// searchOnce returns the result of search, which results holds under key.
func searchOnce[T any](ctx context.Context, s *Service, results *cache[T], key object.Digest, search func(context.Context, object.Source) (T, error)) (T, error) {
	return results.getValue(ctx, key, func(ctx context.Context) (result T, err error) {
		if err := s.searchSlots.Acquire(ctx, 1); err != nil {
			return result, err
		}
		defer s.searchSlots.Release(1)
		return searchSource(ctx, s, search)
	})
}
