package planner

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// maxDescribedEntryFactor limits the entries of the described bases, and thus their memory, relative to those of the target.
const maxDescribedEntryFactor = 4

func validateDescription(request protocol.PlanRequest) error {
	maxBaseCount := map[protocol.PlanMode]int{protocol.PlanManifestOnly: 1, protocol.PlanContentOnly: protocol.MaxDescribedRequestBases}[request.Mode]
	if request.Base != nil && (len(request.Bases) == 0 || len(request.Bases) > maxBaseCount) {
		return protocol.Errorf(protocol.CodeInvalid, "a plan request that describes its base has %d bases and mode %d", len(request.Bases), request.Mode)
	}
	return nil
}

// buildOutlinePlan returns the PlanManifestOnly for an outline.
func buildOutlinePlan(request protocol.PlanRequest, target *manifest.Manifest) (output jobOutput, err error) {
	if output.part, err = recipe.EncodeForOutline(target, request.Base.Outline); err != nil {
		return output, protocol.Errorf(protocol.CodeInvalid, "base %s: %v", request.Bases[0], err)
	}
	output.plan = protocol.Marshal(storedPlan{
		Format: storedPlanFormat, Recipe: object.ComputeDigest(output.part),
		Plan: protocol.Plan{Manifest: request.Manifest, Bases: request.Bases, PartCount: 1, Mode: request.Mode, Codecs: request.Codecs},
	})
	return output, nil
}

// loadBase returns a base of request. If the request describes it, the files that the registry lacks or hides are added to isLost,
// and its entries are deducted from remainingEntryCount.
func (s *Service) loadBase(ctx context.Context, request protocol.PlanRequest, root object.Digest, target *manifest.Manifest, isLost map[object.Digest]bool,
	remainingEntryCount *int,
) (*manifest.Manifest, error) {
	diff, isDescribed := request.FindBaseDiff(root)
	if !isDescribed {
		return s.loadManifest(ctx, root)
	}
	base, err := manifest.RestoreManifest(root, diff, target, *remainingEntryCount)
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalid, "base %s: %v", root, err)
	}
	*remainingEntryCount -= len(base.Entries)

	inTarget := manifest.Bases{target}.IndexObjects()
	replaced := slices.DeleteFunc(slices.Clone(base.Objects()), func(info object.Info) bool {
		_, found := inTarget[info.Digest]
		return found
	})
	requester := access.WithPrincipal(ctx, access.Principal{Repositories: request.Base.Repositories})
	isHidden, err := s.config.Visibility.FindHiddenObjects(requester, object.ListDigests(replaced), sumSizesByDigest(replaced))
	if err != nil {
		return nil, err
	}
	maps.Copy(isLost, isHidden)

	for _, info := range replaced {
		if isLost[info.Digest] {
			continue
		}
		reader, err := s.config.Packs.OpenObject(ctx, info.Digest)
		if err != nil && !errors.Is(err, object.ErrNotFound) {
			return nil, err
		}
		if isLost[info.Digest] = err != nil || reader.Size() != info.Size; err == nil {
			reader.Close()
		}
	}
	return base, nil
}
