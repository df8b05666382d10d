package planner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

const storedPlanFormat = "wisp.stored-plan.v1"

// planTimeLimit is several times what the search for bases takes if all files of an image of 12 GB change.
const planTimeLimit = 10 * time.Minute

// storedPlan is what any node needs to encode a plan's bundles. The digest of its encoding is the plan's ID.
type storedPlan struct {
	Format string `cbor:"1,keyasint"`
	// Plan has no ID.
	Plan         protocol.Plan   `cbor:"2,keyasint"`
	UnknownBases []object.Digest `cbor:"3,keyasint,omitempty"`
	Recipe       object.Digest   `cbor:"4,keyasint"`
	Bundles      []bundle.Spec   `cbor:"5,keyasint,omitempty"`
	// Variant is the only field of an encoded variant, besides Format. loadPlan copies the others from parent.
	Variant *planVariant `cbor:"6,keyasint,omitempty"`
	// InputFiles has the origin of each of Plan.Inputs.Objects.
	InputFiles []claimedFile `cbor:"40,keyasint,omitempty"`
	parent     *storedPlan
	// bundleKeys has the cache key of each of Bundles. loadPlan derives it.
	bundleKeys []object.Digest
	// earlyParts is the result of listEarlyParts for a small cluster. loadPlan derives it.
	earlyParts []int
	// getSigned returns Plan with this node's signature, which it computes once. loadPlan sets it.
	getSigned func() protocol.Signed[protocol.Plan]
}

func (p *storedPlan) countItems() (itemCount int) {
	for _, spec := range p.Bundles {
		itemCount += len(spec.Items)
	}
	return itemCount + len(p.InputFiles)
}

func (s *Service) createPlan(ctx context.Context, request protocol.PlanRequest, sendParts func([][]byte)) (response protocol.PlanResponse, err error) {
	if isPushed := sendParts != nil; isPushed { // The session has checked the epoch, and has taken the manifest from its tag's version.
		ctx, err = withMirroredRecords(ctx), validateRequest(request)
	} else {
		err = s.checkRequest(ctx, request)
	}
	if err != nil {
		return response, err
	}
	if len(selectCodecs(request.Codecs)) < len(bundle.SupportedCodecs()) {
		s.config.Logger.Warn("site downloads more than necessary, because it requests fewer codecs: compare the releases in wisp fleet status",
			"site", access.GetPrincipal(ctx).Site, "codecs", convertCodecs(request.Codecs))
	}
	ctx = s.excludeSiteData(ctx, &request)
	removedBases, err := s.removeUnknownBases(ctx, &request)
	if err != nil {
		return response, err
	}
	planJob, err := s.newPlanJob(ctx, request)
	if err != nil {
		return response, err
	}
	plain := computedPlan{job: planJob}
	if plain.result, plain.stored, err = s.computePlan(ctx, planJob, s.getArtifact); err != nil {
		return response, err
	}
	response.UnknownBases = slices.Concat(plain.stored.UnknownBases, removedBases)
	computed, isKept, err := s.applyClaims(ctx, request, plain)
	if err != nil {
		return response, err
	}

	if request.IsReview {
		if response.Verdict = protocol.VerdictReplace; isKept {
			response.Verdict = protocol.VerdictKeep
		}
		response.Plan = plain.stored.getSigned()
		response.Recipe, err = s.signDescriptor(ctx, plain.result, plain.stored.Plan.ID, 0)
		return response, err
	}
	if plan := computed.stored.Plan; request.AllowsEstimate && !isKept && len(plan.Inputs.Objects) > maxEstimateInputCount {
		return protocol.PlanResponse{Estimate: plan.BuildEstimate(plan.OutputSize + computed.result.Part.Size)}, nil
	}
	var stored *storedPlan
	if isKept {
		stored, err = s.loadPlan(ctx, request.Current)
		if response.UnknownBases = nil; err == nil {
			response.Recipe, err = s.signRecipe(ctx, stored)
		}
	} else {
		stored, response.Recipe, err = s.publishPlan(ctx, computed)
	}
	if err != nil {
		return response, err
	}

	s.startBundles(stored, 1)
	response.Plan = stored.getSigned()
	if len(response.UnknownBases) > 0 { // The client may describe those, and request another plan.
		request.InlineBytes = 0
	}
	response.Bundles, response.Parts = s.listInlineParts(ctx, stored, min(request.InlineBytes, protocol.MaxInlineBytes), sendParts)
	return response, nil
}

// publishPlan returns the variant of computed for the caller of ctx, who may read it from now on, and its recipe's descriptor.
func (s *Service) publishPlan(ctx context.Context, computed computedPlan) (stored *storedPlan, recipe protocol.Signed[protocol.Descriptor], err error) {
	result, err := s.selectVariant(ctx, computed)
	if err == nil {
		stored, err = s.loadPlan(ctx, result.Plan)
	}
	if err == nil {
		err = s.recordReader(ctx, computed.job, result, stored)
	}
	if err == nil {
		recipe, err = s.signDescriptor(ctx, result, stored.Plan.ID, 0)
	}
	return stored, recipe, err
}

func (s *Service) signRecipe(ctx context.Context, stored *storedPlan) (protocol.Signed[protocol.Descriptor], error) {
	content, err := s.loadObject(ctx, stored.Recipe)
	return protocol.Sign(s.config.Signer, protocol.NewDescriptor(stored.Plan.ID, 0, content)), err
}

func (s *Service) getPlan(ctx context.Context, request protocol.DescriptorRequest) (signed protocol.Signed[protocol.Plan], err error) {
	if err := s.config.CheckEpoch(ctx, request.Epoch); err != nil {
		return signed, err
	}
	stored, err := s.loadVisiblePlan(ctx, request.Plan)
	if err != nil {
		return signed, err
	}
	return stored.getSigned(), nil
}

func validateRequest(request protocol.PlanRequest) error {
	switch {
	case len(request.Bases) > protocol.MaxPlanBases:
		return protocol.Errorf(protocol.CodeInvalid, "plan request has %d bases; the limit is %d", len(request.Bases), protocol.MaxPlanBases)
	case len(request.Claims) > protocol.MaxClaims || len(request.LostInputs) > protocol.MaxClaims:
		return protocol.Errorf(protocol.CodeInvalid, "plan request has %d claims and lost inputs of %d plans; the limit is %d",
			len(request.Claims), len(request.LostInputs), protocol.MaxClaims)
	case request.Mode > protocol.PlanContentOnly:
		return protocol.Errorf(protocol.CodeInvalid, "unknown plan mode %d", request.Mode)
	case !slices.Contains(request.Codecs, uint8(bundle.CodecZstd)):
		return protocol.Errorf(protocol.CodeInvalid, "plan request has the codecs %d, expected codec %d: %s", request.Codecs, bundle.CodecZstd,
			bundle.DescribeMismatch(append(request.Codecs, uint8(bundle.CodecStored))))
	}
	return validateDescription(request)
}

// checkRequest is validateRequest, and also checks the epoch and the version of request by linearizable reads.
func (s *Service) checkRequest(ctx context.Context, request protocol.PlanRequest) error {
	if err := cmp.Or(s.config.CheckEpoch(ctx, request.Epoch), validateRequest(request)); err != nil {
		return err
	}
	version, err := s.resolveVersion(ctx, protocol.Reference{Repository: request.Repository, Digest: request.Version})
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(version.Platforms, func(platform manifest.PlatformManifest) bool { return platform.Manifest == request.Manifest }) {
		return protocol.Errorf(protocol.CodeNotFound, "version %s has no manifest %s", request.Version, request.Manifest)
	}
	return nil
}

func (s *Service) resolveVersion(ctx context.Context, reference protocol.Reference) (*manifest.Version, error) {
	resolution, err := s.config.Metadata.Tags.Resolve(ctx, reference)
	if err != nil {
		return nil, err
	}
	return manifest.DecodeVersion(resolution.Version)
}

// newPlanJob removes from request what does not affect its plan, so that sites with different histories share one.
func (s *Service) newPlanJob(ctx context.Context, request protocol.PlanRequest) (_ job, err error) {
	request.InlineBytes, request.Claims, request.Current, request.IsReview, request.LostInputs = 0, nil, object.Digest{}, false, nil
	request.UplinkSpeed, request.AllowsEstimate = protocol.UplinkUnmeasured, false
	request.Epoch, request.Repository, request.Version, request.Codecs = 0, "", object.Digest{}, protocol.ListCodecIDs(selectCodecs(request.Codecs))
	if len(request.Bases) > 1 && request.Base == nil {
		request.Bases, err = s.selectRequestBases(ctx, request)
	}
	return job{Key: object.ComputeDigest(protocol.Marshal(request)), Request: &request}, err
}

const maxCachedReplacements = 4096

// baseCandidates has the bases of a request, the nearest builds first, and the comparison of each that the registry holds.
type baseCandidates struct {
	known, unknown []object.Digest
	comparisons    []*recipe.Comparison
}

func (s *Service) compareBases(ctx context.Context, target object.Digest, bases []object.Digest) (result baseCandidates, err error) {
	for _, base := range s.config.Visibility.SortByDistance(target, bases) {
		switch comparison, err := s.compareManifests(ctx, target, base); {
		case errors.Is(err, object.ErrNotFound):
			result.unknown = append(result.unknown, base)
		case err != nil:
			return result, err
		default:
			result.known, result.comparisons = append(result.known, base), append(result.comparisons, comparison)
		}
	}
	return result, nil
}

// selectBases returns the bases that affect the plan, followed by the bases that the registry does not hold.
func (s *Service) selectBases(ctx context.Context, target object.Digest, bases []object.Digest) (selected []object.Digest, err error) {
	candidates, err := s.compareBases(ctx, target, bases)
	if err != nil {
		return nil, err
	}
	known, unknown, comparisons := candidates.known, candidates.unknown, candidates.comparisons

	nearest := recipe.SelectNearestBases(comparisons)
	for _, index := range recipe.AddEarlierVersions(nearest, comparisons) {
		selected = append(selected, known[index])
	}
	if len(selected) == len(nearest) {
		return append(selected, unknown...), nil
	}

	var nearestComparisons []*recipe.Comparison
	for _, index := range nearest {
		nearestComparisons = append(nearestComparisons, comparisons[index])
	}
	hasReplacedFile, err := s.replacements.getValue(ctx, recipe.ComputeVersionsKey(nearestComparisons), func(ctx context.Context) (bool, error) {
		return searchSource(ctx, s, func(ctx context.Context, source object.Source) (bool, error) {
			return recipe.HasReplacedFile(ctx, source, nearest, comparisons), nil
		})
	})
	if !hasReplacedFile {
		selected = selected[:len(nearest)]
	}
	if errors.Is(err, errEncoderDefect) { // The plan's job falls back by itself.
		err = nil
	}
	return append(selected, unknown...), err
}

func (s *Service) compareManifests(ctx context.Context, targetRoot, baseRoot object.Digest) (*recipe.Comparison, error) {
	key := object.ComputeDigest(slices.Concat(targetRoot[:], baseRoot[:]))
	return s.comparisons.getValue(ctx, key, func(ctx context.Context) (*recipe.Comparison, error) {
		defer s.planners.addDemand(key)()
		worker, err := s.planners.acquireWorker(ctx, job{Key: key}, 0)
		if err != nil {
			return nil, err
		}
		defer worker.releaseResources()
		base, err := s.loadChunked(ctx, baseRoot)
		if err != nil {
			return nil, err
		}
		target, err := s.loadChunked(ctx, targetRoot)
		if err != nil {
			return nil, err
		}
		return recipe.CompareChunks(target, base), nil
	})
}

func (s *Service) loadPlan(ctx context.Context, id object.Digest) (*storedPlan, error) {
	return s.plans.getValue(ctx, id, func(ctx context.Context) (*storedPlan, error) {
		content, err := s.loadObject(ctx, id)
		if err != nil {
			return nil, err
		}
		var stored storedPlan
		err = protocol.Unmarshal(content, &stored)
		if err == nil && stored.Format == variantFormat && stored.Variant != nil {
			return s.loadVariant(ctx, id, stored.Variant)
		}
		if err != nil || stored.Format != storedPlanFormat {
			return nil, protocol.Errorf(protocol.CodeNotFound, "object %s is not a plan of format %s", id, storedPlanFormat)
		}
		stored.Plan.ID, stored.earlyParts = id, listEarlyParts(stored.Bundles, encodeAheadCount)
		for _, spec := range stored.Bundles {
			stored.bundleKeys = append(stored.bundleKeys, spec.Key(convertCodecs(stored.Plan.Codecs)))
		}
		stored.getSigned = s.newPlanSigner(stored.Plan)
		return &stored, nil
	})
}

func (s *Service) newPlanSigner(plan protocol.Plan) func() protocol.Signed[protocol.Plan] {
	return sync.OnceValue(func() protocol.Signed[protocol.Plan] { return protocol.Sign(s.config.Signer, plan) })
}

// encodePlan builds the recipe for job.Request. A complete plan with an unknown base becomes a manifest-only plan.
// The objects in isLost are no bases.
func (s *Service) encodePlan(ctx context.Context, job job, isLost map[object.Digest]bool) (jobOutput, error) {
	codecs, err := requireCodecs(job.Request.Codecs)
	if err != nil {
		return jobOutput{}, err
	}
	return s.runBounded(ctx, boundedTask{
		job: job, queue: s.planners, timeLimit: planTimeLimit,
		encode: func(ctx context.Context, tier encodingTier, _ func(int64) error) (jobOutput, error) {
			// Without CodecContainer, planning inflates no archive.
			searched := slices.DeleteFunc(reduceCodecs(codecs, tier), func(codec bundle.Codec) bool { return tier > tierFull && codec == bundle.CodecContainer })
			return s.buildPlan(ctx, *job.Request, job.Inputs, searched, maps.Clone(isLost))
		},
	})
}

// buildPlan searches for the bases that codecs can use.
func (s *Service) buildPlan(ctx context.Context, request protocol.PlanRequest, inputFiles []claimedFile, codecs []bundle.Codec, isLost map[object.Digest]bool,
) (output jobOutput, err error) {
	if len(inputFiles) == 0 {
		if output, err := s.buildPlanFromChunks(ctx, request, codecs, isLost); !errors.Is(err, errNeedsWholeManifests) {
			return output, err
		}
	}

	target, err := s.loadManifest(ctx, request.Manifest)
	if err != nil {
		return output, err
	}
	if request.Base != nil && request.Mode == protocol.PlanManifestOnly {
		return buildOutlinePlan(request, target)
	}
	var unknownBases []object.Digest
	roots := map[*manifest.Manifest]object.Digest{target: request.Manifest}
	var bases []*manifest.Manifest
	remainingEntryCount := maxDescribedEntryFactor * len(target.Entries)
	for _, root := range request.Bases {
		switch base, err := s.loadBase(ctx, request, root, target, isLost, &remainingEntryCount); {
		case errors.Is(err, object.ErrNotFound):
			unknownBases = append(unknownBases, root)
		case err != nil:
			return output, err
		default:
			bases, roots[base] = append(bases, base), root
		}
	}
	if request.Mode == protocol.PlanComplete && len(unknownBases) > 0 {
		request.Mode = protocol.PlanManifestOnly
	}
	inputs, err := s.loadInputs(ctx, inputFiles, request.Manifest, target)
	if err != nil {
		return output, err
	}
	var used []recipe.Input
	built, err := searchSource(ctx, s, func(ctx context.Context, source object.Source) (built *recipe.Recipe, err error) {
		built, used, err = buildRecipe(ctx, source, request, target, bases, roots, isLost, inputs, codecs)
		return built, err
	})
	if err != nil {
		return output, err
	}
	content, err := built.Encode()
	if err != nil { // The last tier uses no base and no prefix.
		return output, fmt.Errorf("%w: %w", errEncoderDefect, err)
	}
	if len(used) > 0 {
		listing := built.Bases[len(built.Bases)-1]
		if roots[listing], err = listing.ComputeRoot(); err != nil {
			return output, err
		}
	}

	var baseRoots []object.Digest
	for _, base := range built.Bases {
		baseRoots = append(baseRoots, roots[base])
	}
	holeSizes, err := s.measureHoles(ctx, built.Bundles)
	stored := newStoredPlan(request, content, baseRoots, built.Bundles, holeSizes, unknownBases)
	stored.setInputs(inputFiles, used)
	return stored.newOutput(content), err
}

func buildRecipe(ctx context.Context, source object.Source, request protocol.PlanRequest, target *manifest.Manifest, bases []*manifest.Manifest,
	roots map[*manifest.Manifest]object.Digest, isLost map[object.Digest]bool, inputs recipe.Inputs, codecs []bundle.Codec,
) (*recipe.Recipe, []recipe.Input, error) {
	switch request.Mode {
	case protocol.PlanManifestOnly:
		return recipe.BuildManifestOnly(target, bases), nil, nil
	case protocol.PlanComplete:
		return recipe.BuildWithInputs(ctx, source, target, bases, nil, isLost, inputs, codecs)
	}
	isExcluded := map[object.Digest]bool{}
	err := markObjects(isExcluded, target, request.Excluded)
	for _, base := range bases {
		if lost, found := request.Lost[roots[base]]; found && err == nil {
			err = markObjects(isLost, base, lost)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	return recipe.BuildWithInputs(ctx, source, target, bases, isExcluded, isLost, inputs, codecs)
}

// markObjects adds to set the objects of image that indexes selects.
func markObjects(set map[object.Digest]bool, image *manifest.Manifest, indexes protocol.IndexSet) error {
	objects := image.Objects()
	members, err := indexes.Expand(len(objects))
	for index, isMember := range members {
		if isMember {
			set[objects[index].Digest] = true
		}
	}
	return err
}

// newPlanOutput returns the result of the job for request, whose recipe has the given content, bases and bundles.
func newPlanOutput(request protocol.PlanRequest, content []byte, bases []object.Digest, bundles []bundle.Spec, holeSizes map[int]int64,
	unknownBases []object.Digest,
) jobOutput {
	return newStoredPlan(request, content, bases, bundles, holeSizes, unknownBases).newOutput(content)
}

func newStoredPlan(request protocol.PlanRequest, content []byte, bases []object.Digest, bundles []bundle.Spec, holeSizes map[int]int64,
	unknownBases []object.Digest,
) *storedPlan {
	plan := protocol.Plan{Manifest: request.Manifest, Bases: bases, PartCount: 1 + len(bundles), Mode: request.Mode, Codecs: request.Codecs, HoleSizes: holeSizes}
	for _, spec := range bundles {
		plan.OutputSize += spec.DecodedSize()
	}

	return &storedPlan{Format: storedPlanFormat, Plan: plan, UnknownBases: unknownBases, Recipe: object.ComputeDigest(content), Bundles: bundles}
}

// newOutput takes the content of the recipe of p.
func (p *storedPlan) newOutput(content []byte) jobOutput {
	return jobOutput{part: content, plan: protocol.Marshal(p), bases: listStoredBases(p.Bundles, p.Plan.Inputs), bundles: p.Bundles}
}
