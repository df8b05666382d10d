package planner

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// errPageFound ends the search for a page.
var errPageFound = errors.New("page found")

// authorizePart lets a caller that is limited to some repositories read only the parts of their plans.
func (s *Service) authorizePart(ctx context.Context, request protocol.PartRequest) error {
	if !access.GetPrincipal(ctx).IsLimited() {
		return nil
	}
	if request.Plan.IsZero() {
		return protocol.Errorf(protocol.CodeForbidden, "a token with repository patterns must name the plan of part %s: upgrade the client", request.Part)
	}

	stored, err := s.loadVisiblePlan(ctx, request.Plan)
	if err != nil || (request.Index == 0 && request.Part == stored.Recipe) {
		return err
	}
	if request.Index > 0 && request.Index <= len(stored.Bundles) {
		bundleJob := stored.newBundleJob(request.Index)
		if s.recordedPlans.hasPart(bundleJob.Key, request.Part) {
			return nil
		}
		if result, err := s.getArtifact(ctx, bundleJob); err != nil || result.Part.Digest == request.Part {
			return err
		}
	}
	return protocol.Errorf(protocol.CodeNotFound, "plan has expired: %s is not part %d of plan %s", request.Part, request.Index, request.Plan)
}

// authorizePage lets a caller that is limited to some repositories read only the pages and files of their manifests.
func (s *Service) authorizePage(ctx context.Context, request protocol.PageRequest) error {
	if !access.GetPrincipal(ctx).IsLimited() {
		return nil
	}

	hidden, err := s.config.Visibility.FindHiddenManifests(ctx, request.Manifest)
	if err == nil && len(hidden) == 0 {
		var loaded *manifest.Manifest
		loaded, err = manifest.Loader{Source: s.config.Packs, VisitPages: func(_ context.Context, pages []object.Digest) error {
			if slices.Contains(pages, request.Page) {
				return errPageFound
			}
			return nil
		}}.Load(ctx, request.Manifest)
		if err == nil && slices.Contains(object.ListDigests(loaded.Objects()), request.Page) {
			return nil
		}
	}

	switch {
	case errors.Is(err, errPageFound):
		return nil
	case err != nil:
		return err
	default:
		return protocol.Errorf(protocol.CodeNotFound, "page %s is in no manifest of the token's repositories", request.Page)
	}
}

// loadVisiblePlan is loadPlan for a plan that a client has named. Absent objects, other objects and hidden plans look the same.
func (s *Service) loadVisiblePlan(ctx context.Context, id object.Digest) (stored *storedPlan, err error) {
	isVisible, err := s.recordedPlans.checkCurrent(ctx, func() bool { return s.recordedPlans.hasPlan(id) })
	if err == nil && isVisible {
		stored, err = s.loadPlan(ctx, id)
	}
	if err == nil && isVisible {
		isVisible, err = s.isPlanVisible(ctx, stored)
	}
	if err == nil && !isVisible {
		return nil, protocol.Errorf(protocol.CodeNotFound, "plan has expired: the token's repositories have no plan %s", id)
	}
	return stored, err
}

// isPlanVisible reports whether the caller of ctx may read the target of stored, and its bases, of which a delta reveals much.
func (s *Service) isPlanVisible(ctx context.Context, stored *storedPlan) (bool, error) {
	if hidden, err := s.config.Visibility.FindHiddenManifests(ctx, stored.Plan.Manifest); err != nil || len(hidden) > 0 {
		return false, err
	}
	isReader := func() bool { return s.isReader(ctx, stored) }
	if isReader() {
		return true, nil
	}
	if hidden, err := s.config.Visibility.FindHiddenManifests(ctx, stored.Plan.Bases...); err != nil || len(hidden) == 0 {
		return err == nil, err
	}
	if isRecorded, err := s.recordedPlans.checkCurrent(ctx, isReader); err != nil || isRecorded {
		return isRecorded, err
	}
	return s.authorizeByBaseFiles(ctx, stored)
}

// authorizeByBaseFiles makes the caller of ctx a reader of a PlanContentOnly if its repositories have the base of every
// delta. No repository has a described base, so only its files can show the access. The other modes do not qualify,
// because their recipes are diffs against the manifests of the bases.
func (s *Service) authorizeByBaseFiles(ctx context.Context, stored *storedPlan) (bool, error) {
	if stored.Plan.Mode != protocol.PlanContentOnly {
		return false, nil
	}
	// Without a token ID, the caller's own uploads grant nothing to the other tokens of its repositories.
	reader := access.Principal{Repositories: access.GetPrincipal(ctx).Repositories}
	var bases []object.Info
	for _, spec := range stored.Bundles {
		for _, item := range spec.Items {
			bases = append(bases, object.Info{Digest: item.Base.Digest, Size: item.Base.Size()})
		}
		bases = append(bases, spec.OtherBases...)
	}
	hidden, err := s.config.Visibility.FindHiddenObjects(access.WithPrincipal(ctx, reader), bundle.ListBaseDigests(stored.Bundles), sumSizesByDigest(bases))
	if err != nil || len(hidden) > 0 {
		return false, err
	}
	return true, s.saveReader(ctx, s.recordedPlans.getRecordKey(stored.Plan.ID), stored.Plan.ID, reader.Repositories)
}

func sumSizesByDigest(objects []object.Info) map[object.Digest]int64 {
	sizes := map[object.Digest]int64{}
	for _, info := range objects {
		sizes[info.Digest] += info.Size
	}
	return sizes
}

// isReader reports whether the caller of ctx is known to have had access to the bases of stored.
func (s *Service) isReader(ctx context.Context, stored *storedPlan) bool {
	caller := access.GetPrincipal(ctx)
	return !caller.IsLimited() || len(stored.Plan.Bases) == 0 || s.recordedPlans.hasReader(stored.Plan.ID, caller.Repositories)
}

// recordReader keeps stored, which is the plan of planJob or a variant, readable for the caller of ctx after its bases are
// collected. result is its current record. It names repositories where it can, so that sites with different patterns share one write.
func (s *Service) recordReader(ctx context.Context, planJob job, result artifact, stored *storedPlan) error {
	caller := access.GetPrincipal(ctx)
	if !caller.IsLimited() || len(stored.Plan.Bases) == 0 || slices.ContainsFunc(result.Readers, caller.Repositories.Includes) {
		return nil
	}
	key, reader := planJob.Key, caller.Repositories
	if stored.Variant != nil {
		key = stored.Variant.computeKey()
	}
	if planJob.Request.Base == nil && len(stored.InputFiles) == 0 {
		reader = s.config.Visibility.NarrowPatterns(reader, stored.Plan.Bases)
	}
	return s.saveReader(ctx, key.Hex(), stored.Plan.ID, reader)
}

// saveReader is writeReader, but concurrent calls share one write, because a release makes all sites request one plan at once.
func (s *Service) saveReader(ctx context.Context, key string, planID object.Digest, reader protocol.RepositoryPatterns) error {
	results := s.readerWrites.DoChan(key+planID.Hex()+reader.String(), func() (any, error) {
		return s.tasks.runTask(func(ctx context.Context) (any, error) { return nil, s.writeReader(ctx, key, planID, reader) })
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// writeReader adds reader to the record of key, if that has the plan planID.
func (s *Service) writeReader(ctx context.Context, key string, planID object.Digest, reader protocol.RepositoryPatterns) error {
	_, err := kv.RetryOnConflict(func() (int64, error) {
		record, err := s.artifactTable.Get(ctx, key)
		if err != nil || record.Value.Plan != planID || slices.ContainsFunc(record.Value.Readers, reader.Includes) {
			return 0, err
		}
		record.Value.Readers = append(record.Value.Readers, reader)
		return s.artifactTable.CompareAndPut(ctx, record.Key, record.Revision, record.Value)
	})
	return err
}

// removeUnknownBases limits request to the bases in the repositories of the caller of ctx, because a delta reveals much
// of its base. Absent bases are removed too, so they look the same, and no cached plan says that they are absent.
func (s *Service) removeUnknownBases(ctx context.Context, request *protocol.PlanRequest) (unknown []object.Digest, err error) {
	if request.Base != nil {
		description := *request.Base
		description.Repositories = access.GetPrincipal(ctx).Repositories
		request.Base = &description
	}

	undescribed := slices.DeleteFunc(slices.Clone(request.Bases), func(base object.Digest) bool {
		_, isDescribed := request.FindBaseDiff(base)
		return isDescribed
	})
	if unknown, err = s.config.Visibility.FindUnknownManifests(ctx, undescribed...); len(unknown) > 0 {
		request.Bases = slices.DeleteFunc(slices.Clone(request.Bases), func(base object.Digest) bool { return slices.Contains(unknown, base) })
		if request.Mode == protocol.PlanComplete {
			request.Mode = protocol.PlanManifestOnly
		}
	}
	return unknown, err
}
