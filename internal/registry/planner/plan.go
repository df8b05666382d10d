package planner

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

const storedPlanFormat = "wisp.stored-plan.v1"

// storedPlan is what any node needs to encode a plan's bundles. The digest of its encoding is the plan's ID.
type storedPlan struct {
	Format string `cbor:"1,keyasint"`
	// Plan has no ID.
	Plan         protocol.Plan   `cbor:"2,keyasint"`
	UnknownBases []object.Digest `cbor:"3,keyasint,omitempty"`
	Recipe       object.Digest   `cbor:"4,keyasint"`
	Bundles      []bundle.Spec   `cbor:"5,keyasint,omitempty"`
	// bundleKeys has the cache key of each of Bundles. loadPlan derives it.
	bundleKeys []object.Digest
}

func (p *storedPlan) countItems() (itemCount int) {
	for _, spec := range p.Bundles {
		itemCount += len(spec.Items)
	}
	return itemCount
}

// selectCodecs returns the supported codecs among ids.
func selectCodecs(ids []uint8) []bundle.Codec {
	return slices.DeleteFunc(bundle.SupportedCodecs(), func(codec bundle.Codec) bool { return !slices.Contains(ids, uint8(codec)) })
}

func (s *Service) createPlan(ctx context.Context, request protocol.PlanRequest) (response protocol.PlanResponse, err error) {
	if err := s.config.CheckEpoch(ctx, request.Epoch); err != nil {
		return response, err
	}
	if err := s.validateRequest(ctx, request); err != nil {
		return response, err
	}
	request.Epoch, request.Repository, request.Version = 0, "", object.Digest{}
	result, err := s.getArtifact(ctx, job{Key: object.ComputeDigest(protocol.Marshal(request)), Request: &request})
	if err != nil {
		return response, err
	}
	stored, err := s.loadPlan(ctx, result.Plan)
	if err != nil {
		return response, err
	}
	s.startBundles(stored, 1)
	response.Plan, response.UnknownBases = protocol.Sign(s.config.Signer, stored.Plan), stored.UnknownBases
	response.Recipe, err = s.signDescriptor(ctx, result, stored.Plan.ID, 0)
	return response, err
}

func (s *Service) validateRequest(ctx context.Context, request protocol.PlanRequest) error {
	switch {
	case len(request.Bases) > protocol.MaxPlanBases:
		return protocol.Errorf(protocol.CodeInvalid, "plan request has %d bases; the limit is %d", len(request.Bases), protocol.MaxPlanBases)
	case request.Mode > protocol.PlanContentOnly:
		return protocol.Errorf(protocol.CodeInvalid, "unknown plan mode %d", request.Mode)
	case len(selectCodecs(request.Codecs)) == 0:
		return protocol.Errorf(protocol.CodeInvalid, "none of the codecs %v is supported", request.Codecs)
	}
	resolution, err := s.config.Metadata.Resolve(ctx, protocol.Reference{Repository: request.Repository, Digest: request.Version})
	if err != nil {
		return err
	}
	version, err := manifest.DecodeVersion(resolution.Version)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(version.Platforms, func(platform manifest.PlatformManifest) bool { return platform.Manifest == request.Manifest }) {
		return protocol.Errorf(protocol.CodeNotFound, "version %s has no manifest %s", request.Version, request.Manifest)
	}
	return nil
}

func (s *Service) loadPlan(ctx context.Context, id object.Digest) (*storedPlan, error) {
	return s.plans.get(ctx, id, func(ctx context.Context) (*storedPlan, error) {
		content, err := s.loadObject(ctx, id)
		if err != nil {
			return nil, err
		}
		var stored storedPlan
		if err := protocol.Unmarshal(content, &stored); err != nil || stored.Format != storedPlanFormat {
			return nil, protocol.Errorf(protocol.CodeNotFound, "object %s is not a plan of format %s", id, storedPlanFormat)
		}
		stored.Plan.ID = id
		for _, spec := range stored.Bundles {
			stored.bundleKeys = append(stored.bundleKeys, spec.Key(selectCodecs(stored.Plan.Codecs)))
		}
		return &stored, nil
	})
}

func (s *Service) loadManifest(ctx context.Context, root object.Digest) (*manifest.Manifest, error) {
	return s.manifests.get(ctx, root, func(ctx context.Context) (*manifest.Manifest, error) { return manifest.Load(ctx, s.config.Packs, root) })
}

// encodePlan returns the encoded recipe and storedPlan for request.
func (s *Service) encodePlan(ctx context.Context, request protocol.PlanRequest) (encodedRecipe, encodedPlan []byte, err error) {
	if err := s.planners.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer s.planners.Release(1)
	target, err := s.loadManifest(ctx, request.Manifest)
	if err != nil {
		return nil, nil, err
	}
	stored := storedPlan{Format: storedPlanFormat}
	roots := map[*manifest.Manifest]object.Digest{target: request.Manifest}
	var bases []*manifest.Manifest
	for _, root := range request.Bases {
		switch base, err := s.loadManifest(ctx, root); {
		case errors.Is(err, object.ErrNotFound):
			stored.UnknownBases = append(stored.UnknownBases, root)
		case err != nil:
			return nil, nil, err
		default:
			bases, roots[base] = append(bases, base), root
		}
	}
	if request.Mode == protocol.PlanComplete && len(stored.UnknownBases) > 0 {
		request.Mode = protocol.PlanManifestOnly
	}
	built, err := s.buildRecipe(ctx, request, target, bases)
	if err != nil {
		return nil, nil, err
	}
	if encodedRecipe, err = built.Encode(); err != nil {
		return nil, nil, err
	}
	stored.Plan, stored.Recipe, stored.Bundles = describeRecipe(request, built, roots), object.ComputeDigest(encodedRecipe), built.Bundles
	return encodedRecipe, protocol.Marshal(stored), nil
}

func (s *Service) buildRecipe(ctx context.Context, request protocol.PlanRequest, target *manifest.Manifest, bases []*manifest.Manifest) (*recipe.Recipe, error) {
	switch request.Mode {
	case protocol.PlanManifestOnly:
		return recipe.BuildManifestOnly(target, bases), nil
	case protocol.PlanComplete:
		return recipe.Build(ctx, s.config.Packs, target, bases, nil, selectCodecs(request.Codecs))
	}
	objects := target.Objects()
	members, err := request.Excluded.Expand(len(objects))
	if err != nil {
		return nil, err
	}
	excluded := make(map[object.Digest]bool, len(objects))
	for index, info := range objects {
		excluded[info.Digest] = members[index]
	}
	return recipe.BuildContentOnly(ctx, s.config.Packs, target, bases, func(digest object.Digest) bool { return excluded[digest] }, selectCodecs(request.Codecs))
}

func describeRecipe(request protocol.PlanRequest, built *recipe.Recipe, roots map[*manifest.Manifest]object.Digest) protocol.Plan {
	plan := protocol.Plan{Manifest: request.Manifest, PartCount: 1 + len(built.Bundles), Mode: request.Mode}
	for _, base := range built.Bases {
		plan.Bases = append(plan.Bases, roots[base])
	}
	for _, codec := range selectCodecs(request.Codecs) {
		plan.Codecs = append(plan.Codecs, uint8(codec))
	}
	for _, spec := range built.Bundles {
		plan.OutputSize += spec.DecodedSize()
	}
	return plan
}
