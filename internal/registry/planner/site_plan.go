package planner

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

const (
	// inputObjectSize is what an input adds to a signed plan.
	inputObjectSize = 40
	// maxEstimateInputCount inputs are listed although the request allows an estimate, which saves a round trip after a switch.
	maxEstimateInputCount = 8 << 10 / inputObjectSize
)

// computedPlan is a plan with the job and the record from which it comes.
type computedPlan struct {
	job    job
	result artifact
	stored *storedPlan
	// variant, unless nil, is the one that the site gets.
	variant *planVariant
}

// applyClaims returns the plan for the site that request describes, given the plain one. It returns isKept instead if that plan
// is request.Current.
func (s *Service) applyClaims(ctx context.Context, request protocol.PlanRequest, plain computedPlan) (_ computedPlan, isKept bool, err error) {
	if plain.stored.Plan.Mode == protocol.PlanManifestOnly || (len(request.Claims) == 0 && request.Current.IsZero()) {
		return plain, false, nil
	}
	site, err := s.describeSite(ctx, request)
	if err != nil {
		return plain, false, err
	}
	current, err := s.loadCurrentPlan(ctx, request)
	if err != nil || (current == nil && request.IsReview) { // The site learns from its next credit that the plan has expired.
		return plain, err == nil, err
	}

	switch request.UplinkSpeed {
	case protocol.UplinkFast:
		if plain.variant, err = s.findQuickVariant(ctx, plain.stored, site, request); err != nil {
			return plain, false, err
		} else if plain.variant != nil {
			return plain, current != nil && !hasMuchLeft(current, site, choiceBest), nil
		}
	case protocol.UplinkSlow:
		if request.IsReview && hasMuchLeft(current, site, choiceQuick) {
			return plain, false, nil
		}
	case protocol.UplinkUnmeasured:
	}

	claims := slices.DeleteFunc(slices.Clone(request.Claims), func(claim protocol.Claim) bool {
		return claim.Plan == request.Current || s.isCoveredVariant(ctx, site, current, claim)
	})
	inputs, err := s.selectInputs(ctx, plain.stored, site, claims)
	if err != nil || (current != nil && len(inputs) == 0 && isUpToDate(current, plain.stored)) {
		return plain, err == nil, err
	}
	if len(claims) < len(request.Claims) {
		if inputs, err = s.selectInputs(ctx, plain.stored, site, request.Claims); err != nil {
			return plain, false, err
		}
	}

	computed, err := s.computeWithInputs(ctx, plain, inputs)
	if err != nil || current == nil {
		return computed, false, err
	}
	savedBytes, err := s.estimateSavedBytes(ctx, site, current, computed)
	return computed, savedBytes <= maxSharedBytes, err
}

// loadCurrentPlan returns nil unless request names a plan that may answer it.
func (s *Service) loadCurrentPlan(ctx context.Context, request protocol.PlanRequest) (*storedPlan, error) {
	if request.Current.IsZero() {
		return nil, nil
	}
	current, err := s.loadVisiblePlan(ctx, request.Current)
	if isPlanLost(err) || (err == nil && (current.Plan.Manifest != request.Manifest || current.Plan.Mode == protocol.PlanManifestOnly)) {
		return nil, nil
	}
	return current, err
}

// isUpToDate reports whether current depends on no other plan, has every base of plain and yields no more.
func isUpToDate(current, plain *storedPlan) bool {
	return len(current.InputFiles) == 0 && current.Plan.OutputSize <= plain.Plan.OutputSize && !slices.ContainsFunc(plain.Plan.Bases, func(base object.Digest) bool {
		return base != plain.Plan.Manifest && !slices.Contains(current.Plan.Bases, base)
	})
}

// computeWithInputs returns plain unless a plan has a use for inputs.
func (s *Service) computeWithInputs(ctx context.Context, plain computedPlan, inputs []claimedFile) (computed computedPlan, err error) {
	if len(inputs) == 0 {
		return plain, nil
	}
	computed.job = job{Key: object.ComputeDigest(append(plain.job.Key[:], protocol.Marshal(inputs)...)), Request: plain.job.Request, Inputs: inputs}
	computed.result, computed.stored, err = s.computePlan(ctx, computed.job, s.getArtifact)
	if err != nil || len(computed.stored.InputFiles) == 0 {
		return plain, err
	}
	return computed, nil
}

// loadInputs converts the inputs of a job. It omits those of a deleted version.
func (s *Service) loadInputs(ctx context.Context, files []claimedFile, targetRoot object.Digest, target *manifest.Manifest) (recipe.Inputs, error) {
	inputs, isLoaded := recipe.Inputs{Lengths: map[object.Digest]int64{}}, map[object.Digest]bool{}
	for _, file := range files {
		inputs.Lengths[file.File.Digest] = file.Length
		root := file.getOwnSource().Manifest
		if isLoaded[root] {
			continue
		}

		isLoaded[root] = true
		image, err := target, error(nil)
		if root != targetRoot {
			image, err = s.loadManifest(ctx, root)
		}
		if err == nil {
			inputs.Manifests = append(inputs.Manifests, image)
		} else if !errors.Is(err, object.ErrNotFound) {
			return inputs, err
		}
	}
	return inputs, nil
}

// setInputs records which of offered a recipe has used.
func (p *storedPlan) setInputs(offered []claimedFile, used []recipe.Input) {
	files := make(map[object.Digest]claimedFile, len(offered))
	for _, file := range offered {
		files[file.File.Digest] = file
	}

	inputs := &p.Plan.Inputs
	for _, input := range used {
		file := files[input.File]
		p.InputFiles, inputs.Sources = append(p.InputFiles, file), mergeSources(inputs.Sources, file.Sources)
		inputs.Objects = append(inputs.Objects, protocol.InputObject{Digest: input.Object.Digest, Size: input.Object.Size})
		if input.Object.Digest != input.File {
			prefix := protocol.FilePrefix{Object: input.Object, File: file.File, Plan: file.getOwnSource().Plan, FileIndex: file.FileIndex}
			inputs.Prefixes = append(inputs.Prefixes, prefix)
		}
	}
}

// bundleRest is the segments of a bundle from firstSegment to before endSegment.
type bundleRest struct {
	key                      object.Digest
	firstSegment, endSegment int
}

// bundlePosition is a plan that has a bundle, and its zero-based index there.
type bundlePosition struct {
	stored *storedPlan
	index  int
}

// estimateSavedBytes returns how many fewer bytes a site downloads if it replaces current.
func (s *Service) estimateSavedBytes(ctx context.Context, site siteContent, current *storedPlan, replacement computedPlan) (int64, error) {
	kept, keptErr := s.listUnclaimedBundles(ctx, site, current)
	added, addedErr := s.listUnclaimedBundles(ctx, site, replacement.stored)
	if err := errors.Join(keptErr, addedErr); err != nil {
		return 0, err
	}

	savedBytes := -replacement.result.Part.Size - inputObjectSize*int64(len(replacement.stored.InputFiles))
	for sign, rests := range map[int64][2]map[bundleRest]bundlePosition{1: {kept, added}, -1: {added, kept}} {
		for rest, position := range rests[0] {
			if _, isCommon := rests[1][rest]; isCommon {
				continue
			}
			byteCount, err := s.estimateRest(ctx, rest, position)
			if err != nil {
				return 0, err
			}
			savedBytes += sign * byteCount
		}
	}
	return savedBytes, nil
}

// listUnclaimedBundles returns what a site would download only for stored, of its own bundles and of its inputs.
func (s *Service) listUnclaimedBundles(ctx context.Context, site siteContent, stored *storedPlan) (map[bundleRest]bundlePosition, error) {
	rests := map[bundleRest]bundlePosition{}
	addRests := func(owner *storedPlan, segments protocol.SegmentSet) {
		claim, _ := site.findClaim(owner.Plan.ID)
		claimedCounts := countClaimedSegments(owner, claim.ListSegments())
		for index, count := range countClaimedSegments(owner, segments) {
			if count > claimedCounts[index] {
				rests[bundleRest{owner.Bundles[index].Key(nil), claimedCounts[index], count}] = bundlePosition{owner, index}
			}
		}
	}

	addRests(stored, protocol.NewFullSegmentSet())
	for _, source := range stored.Plan.Inputs.Sources {
		if _, found := site.findClaim(source.Plan); !found {
			continue
		}
		owner, err := s.loadVisiblePlan(ctx, source.Plan)
		if err == nil {
			addRests(owner, source.Segments)
		} else if !isPlanLost(err) {
			return nil, err
		}
	}
	return rests, nil
}

// estimateRest returns the encoded size of deltas. Other content counts with its decoded size, which needs no encoding, and
// is the same however two plans divide it.
func (s *Service) estimateRest(ctx context.Context, rest bundleRest, position bundlePosition) (int64, error) {
	spec := position.stored.Bundles[position.index].RemoveCopies()
	var contentSize, deltaSize int64
	for _, item := range spec.Items {
		if contentSize += item.Target.Length; item.HasBase() {
			deltaSize += item.Target.Length
		}
	}

	isWhole := rest.firstSegment == 0 && rest.endSegment == allSegments
	if deltaSize > contentSize/2 || (!isWhole && isIndivisible(spec)) {
		encoded, err := s.getArtifact(ctx, position.stored.newBundleJob(position.index+1))
		endOffset := int64(min(rest.endSegment, protocol.CountSegments(encoded.Part.Size))) * protocol.SegmentSize
		return max(min(endOffset, encoded.Part.Size)-int64(rest.firstSegment)*protocol.SegmentSize, 0), err
	}
	if isWhole {
		return contentSize, nil
	}

	progress, err := s.loadProgress(ctx, position.stored, position.index)
	if isTransient(err) {
		return 0, err
	} else if err != nil {
		return contentSize, nil
	}
	lastCount := len(progress) - 1
	return progress[min(rest.endSegment, lastCount)] - progress[min(rest.firstSegment, lastCount)], nil
}
