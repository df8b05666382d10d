package planner

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// A request's claims differ between sites, and its plain plan, which ignores them, does not. So that one is computed first, and
// only the claims that it would repeat lead to a plan of the site's own. See journal/plan-inputs.md.

const (
	// maxSharedBytes is how much a plan may repeat of other plans. Avoiding less would delay a small update.
	maxSharedBytes = 64 << 10
	// minAvoidedBytes of another plan's bundles delay an update by more than maxSharedBytes of its own and a round trip.
	minAvoidedBytes = 512 << 10
	// minEqualBytes is the size from which equal files are worth decoding another plan.
	minEqualBytes = 4 << 10
	// maxSpeculativeBytes, about one bundle, are downloaded to finish a file that may be a base.
	maxSpeculativeBytes = 4 << 20
	// maxInputCount keeps a job and a plan within protocol.MaxMessageSize.
	maxInputCount = 1 << 17
)

// siteContent is what a plan request states about a site.
type siteContent struct {
	claims []protocol.Claim
	// isLost has the files of images that the site lacks, and isInputLost those that it has failed to decode from a plan.
	isLost      map[object.Digest]bool
	isInputLost map[plannedFile]bool
}

type plannedFile struct{ plan, file object.Digest }

// findClaim returns false for a plan that the site has finished or deleted. Its robots may have the files that they have decoded of it.
func (c siteContent) findClaim(planID object.Digest) (claim protocol.Claim, found bool) {
	for _, claim := range c.claims {
		if claim.Plan == planID {
			return claim, true
		}
	}
	return claim, false
}

func (c siteContent) hasLost(input claimedFile) bool {
	return c.isInputLost[plannedFile{input.getOwnSource().Plan, input.File.Digest}]
}

// hasSources reports whether the site is expected to have an input of one of its plans. What it lacks of a prefix is worth
// downloading, because the rest of the file depends on that.
func (c siteContent) hasSources(input claimedFile) bool {
	return !c.hasLost(input) && !slices.ContainsFunc(input.Sources, func(source protocol.InputSource) bool {
		claim, found := c.findClaim(source.Plan)
		return found && input.isComplete() && !source.Segments.Difference(protocol.NewPartSet(0, 1)).Difference(claim.ListSegments()).IsEmpty()
	})
}

// isTransient reports whether a repeated request may not get err. Any other failure to use a claim costs only bytes.
func isTransient(err error) bool {
	return err != nil && !isPlanLost(err) && !errors.Is(err, errEncoderDefect) && !errors.Is(err, object.ErrNotFound) && !errors.Is(err, object.ErrCorrupt)
}

func (s *Service) describeSite(ctx context.Context, request protocol.PlanRequest) (siteContent, error) {
	site := siteContent{claims: request.Claims, isLost: map[object.Digest]bool{}, isInputLost: map[plannedFile]bool{}}
	for _, root := range request.Bases {
		if lost, found := request.Lost[root]; found {
			base, err := s.loadManifest(ctx, root)
			if err == nil {
				err = markObjects(site.isLost, base, lost)
			}
			if isTransient(err) {
				return site, err
			}
		}
	}

	for planID, lost := range request.LostInputs {
		stored, err := s.loadVisiblePlan(ctx, planID)
		if isPlanLost(err) {
			continue
		} else if err != nil {
			return site, err
		}
		isMember, err := lost.Expand(len(stored.InputFiles))
		if err != nil {
			return site, err
		}
		for index, input := range stored.InputFiles {
			if isMember[index] {
				site.isInputLost[plannedFile{input.getOwnSource().Plan, input.File.Digest}] = true
			}
		}
	}
	return site, nil
}

// selectInputs returns the files of claims that may shorten plain, largest first. Of a file that several claims yield, it takes
// the start of which the most is claimed.
func (s *Service) selectInputs(ctx context.Context, plain *storedPlan, site siteContent, claims []protocol.Claim) ([]claimedFile, error) {
	if len(claims) == 0 {
		return nil, nil
	}
	if isSmall, err := s.isSmallPlan(ctx, plain); isSmall || err != nil {
		return nil, err
	}

	compared, inputs, gains := plain.indexOutputs(), map[object.Digest]claimedFile{}, map[object.Digest]int64{}
	for _, claim := range claims {
		files, err := s.selectClaimedFiles(ctx, compared, site, claim)
		if isTransient(err) {
			return nil, err
		}
		for _, file := range files {
			gain := file.Length - min(measureGaps(file, claim), file.Length-1)
			bestGain := gains[file.File.Digest]
			if isBetter := gain > bestGain || (gain == bestGain && isReceived(file, claim)); isBetter && !site.hasLost(file) {
				inputs[file.File.Digest], gains[file.File.Digest] = file, gain
			}
		}
	}

	selected := slices.SortedFunc(maps.Values(inputs), func(left, right claimedFile) int {
		return cmp.Or(cmp.Compare(right.Length, left.Length), left.File.Digest.Compare(right.File.Digest))
	})
	return selected[:min(len(selected), maxInputCount)], nil
}

// measureGaps estimates the bytes that file needs before the last claimed segment of its plan, and that claim lacks.
func measureGaps(file claimedFile, claim protocol.Claim) (byteCount int64) {
	const typicalBundleSize = 4 << 20
	needed, claimed := file.getOwnSource().Segments.Difference(protocol.NewPartSet(0, 1)), claim.ListSegments()
	// The sets list the positions at which membership changes.
	gaps, held := needed.Difference(claimed), needed.Intersection(claimed)
	for index := 0; index+1 < len(gaps) && len(held) > 0 && gaps[index+1] < held[len(held)-1]; index += 2 {
		byteCount += min(int64(gaps[index+1]-gaps[index])*protocol.SegmentSize, typicalBundleSize)
	}
	return byteCount
}

func isReceived(file claimedFile, claim protocol.Claim) bool {
	return file.getOwnSource().Segments.Difference(protocol.NewPartSet(0, 1)).Difference(claim.Received).IsEmpty()
}

// isSmallPlan reports whether the bundles of stored have at most maxSharedBytes. It waits for no more of them than that takes.
func (s *Service) isSmallPlan(ctx context.Context, stored *storedPlan) (bool, error) {
	var newSize int64
	for _, spec := range stored.Bundles {
		for _, item := range spec.Items {
			if !item.HasBase() {
				newSize += item.Target.Length
			}
		}
	}
	if stored.Plan.OutputSize <= maxSharedBytes || newSize > maxSharedBytes {
		return stored.Plan.OutputSize <= maxSharedBytes, nil
	}

	var byteCount int64
	for index := 1; index <= len(stored.Bundles) && byteCount <= maxSharedBytes; index++ {
		s.startBundles(stored, index)
		encoded, err := s.getArtifact(ctx, stored.newBundleJob(index))
		if err != nil {
			return false, err
		}
		byteCount += encoded.Part.Size
	}
	return byteCount <= maxSharedBytes, nil
}

// selectClaimedFiles returns the files of claim that equal or resemble those of compared. If they are likely to be bases, it
// returns all received files too.
func (s *Service) selectClaimedFiles(ctx context.Context, compared indexedPlan, site siteContent, claim protocol.Claim) (selected []claimedFile, err error) {
	stored, err := s.loadVisiblePlan(ctx, claim.Plan)
	if err != nil {
		return nil, err
	}
	counts := countClaimedSegments(stored, claim.ListSegments())
	other := stored.indexOutputs()
	maps.DeleteFunc(other.outputs, func(_ object.Digest, bundleIndexes []int) bool { return counts[bundleIndexes[0]] == 0 })

	related := s.findRelatedFiles(ctx, compared, other, claim.Received)
	hasBases := claim.IsRecent && stored.Plan.Manifest != compared.Plan.Manifest
	if !hasBases && !claim.Received.IsEmpty() && stored.Plan.Manifest != compared.Plan.Manifest {
		gain, err := s.estimateBaseGain(ctx, compared.storedPlan, other)
		if isTransient(err) {
			return nil, err
		}
		hasBases = gain > maxSharedBytes
	}
	if !hasBases && related.byteCount < minEqualBytes {
		return nil, nil
	}

	files, err := s.listClaimedFiles(ctx, stored, counts, site)
	if err == nil && claim.IsRecent && s.finishPossibleBases(ctx, other, files, related.possibleBases, counts) {
		files, err = s.listClaimedFiles(ctx, stored, counts, site)
	}

	for digest, file := range files {
		target, isRelated := related.targets[digest]
		// The rest of a file without a good base must not replace a small delta.
		deltaSize, isRebased := related.deltaSizes[target]
		isWorthWaiting := !isRebased || deltaSize >= file.File.Size/goodDeltaDivisor

		var isSelected bool
		switch {
		case file.isComplete() && isReceived(file, claim):
			isSelected = isRelated || hasBases
		case isRelated:
			isSelected = isWorthWaiting
		case !file.isComplete():
			isSelected = hasBases
		default:
			isSelected = claim.IsRecent && slices.Contains(related.possibleBases, digest) && recipe.NeedsWholeBase(ctx, s.config.Packs, file.File)
		}
		if isSelected {
			selected = append(selected, file)
		}
	}
	return omitScatteredFiles(selected, stored, claim), err
}

// omitScatteredFiles removes the files that wait for scheduled segments of claim, if they have at most maxSharedBytes together and
// their bundles of stored are far larger.
func omitScatteredFiles(files []claimedFile, stored *storedPlan, claim protocol.Claim) []claimedFile {
	isAwaited := func(file claimedFile) bool {
		return !file.getOwnSource().Segments.Intersection(claim.Scheduled).IsEmpty()
	}
	var fileBytes, bundleBytes int64
	var segments protocol.SegmentSet
	for _, file := range files {
		if isAwaited(file) {
			if fileBytes += file.Length; fileBytes > maxSharedBytes {
				return files
			}
			segments = segments.Union(file.getOwnSource().Segments.Intersection(claim.Scheduled))
		}
	}
	for index, count := range countClaimedSegments(stored, segments) {
		if count > 0 {
			for _, item := range stored.Bundles[index].Items {
				bundleBytes += item.Target.Length
			}
		}
	}
	if bundleBytes <= minAvoidedBytes {
		return files
	}
	return slices.DeleteFunc(files, isAwaited)
}

// relatedFiles are the files of one plan that equal or resemble files of a compared plan.
type relatedFiles struct {
	// targets has the file of the compared plan for each of them, and byteCount is their size.
	targets   map[object.Digest]object.Digest
	byteCount int64
	// deltaSizes is the result of measureRebasedFiles for those targets.
	deltaSizes map[object.Digest]int64
	// possibleBases resemble a file only in size.
	possibleBases []object.Digest
}

func (s *Service) findRelatedFiles(ctx context.Context, compared, other indexedPlan, received protocol.SegmentSet) relatedFiles {
	related := relatedFiles{targets: map[object.Digest]object.Digest{}}
	counterparts := map[object.Digest]object.Digest{}
	for _, spec := range compared.Bundles {
		for _, item := range spec.Items {
			if digest := item.Target.Digest; other.outputs[digest] != nil {
				related.targets[digest], counterparts[digest] = digest, digest
				related.byteCount += item.Target.Length
			}
		}
	}

	candidates := slices.DeleteFunc(other.listLargeOutputs(compared.outputs), func(file object.Info) bool { return other.outputs[file.Digest] == nil })
	for _, match := range findSimilarFiles(ctx, s.config.Packs, compared.listLargeOutputs(other.outputs), candidates) {
		if !match.isSimilar {
			related.possibleBases = append(related.possibleBases, match.candidate)
			continue
		}
		related.targets[match.candidate], counterparts[match.file.Digest] = match.file.Digest, match.candidate
		related.byteCount += match.file.Size
	}
	maps.DeleteFunc(counterparts, func(_, file object.Digest) bool { // A received file costs nothing, whatever its bases.
		lastIndex := other.outputs[file][len(other.outputs[file])-1]
		return newLeadingSegments(lastIndex, allSegments).Difference(received).IsEmpty()
	})
	related.deltaSizes = s.measureRebasedFiles(ctx, compared, other, counterparts)
	return related
}

// finishPossibleBases raises counts to complete each of possibleBases whose start is of no use, if little of it remains.
// If it is a base, its received bytes would otherwise cross again. If it is none, its remaining bytes are wasted.
func (s *Service) finishPossibleBases(ctx context.Context, other indexedPlan, files map[object.Digest]claimedFile, possibleBases []object.Digest, counts []int) (isRaised bool) {
	for _, digest := range possibleBases {
		file := files[digest]
		isWorthFinishing := file.Length > maxSharedBytes && file.File.Size-file.Length <= max(file.Length, maxSpeculativeBytes)
		if !file.isComplete() && isWorthFinishing && recipe.NeedsWholeBase(ctx, s.config.Packs, file.File) {
			for _, index := range other.outputs[digest] {
				counts[index], isRaised = allSegments, true
			}
		}
	}
	return isRaised
}

// openBases returns a source with every base of the bundles of stored.
func (s *Service) openBases(stored *storedPlan) object.Source {
	var prefixes []recipe.Input
	for _, prefix := range stored.Plan.Inputs.Prefixes {
		prefixes = append(prefixes, recipe.Input{Object: prefix.Object, File: prefix.File.Digest})
	}
	return recipe.AddPrefixes(s.config.Packs, prefixes...)
}

// listStoredBases is bundle.ListBaseDigests with the file of each prefix, which the registry stores instead.
func listStoredBases(specs []bundle.Spec, inputs protocol.PlanInputs) []object.Digest {
	digests := bundle.ListBaseDigests(specs)
	for _, prefix := range inputs.Prefixes {
		for index, digest := range digests {
			if digest == prefix.Object.Digest {
				digests[index] = prefix.File.Digest
			}
		}
	}
	return digests
}
