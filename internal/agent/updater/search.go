package updater

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxRestoredPageCount limits the lost pages that one download reads from the registry, with a round trip each.
const maxRestoredPageCount = 64

var errNothingMissing = errors.New("the site holds every file")

// search is the state of one site.SearchSite.
type search struct {
	*download
	// bases receives the manifests and pages that the search obtains.
	bases *workspace
	epoch uint64
	// searchedPeers names the peers that have answered every query.
	searchedPeers []string
}

// completeRequest performs a site.SearchSite. It needs the target's manifest, and requests only that if the site
// lacks it.
func (d *download) completeRequest(ctx context.Context, operation site.SearchSite) (protocol.PlanRequest, []string, error) {
	request := operation.Request
	s := &search{download: d, bases: d.bases, epoch: request.Epoch, searchedPeers: d.coordinator.Snapshot().View.ListPeerNames()}
	if err := d.decodeDroppedPlans(ctx, operation.DroppedPlans); err != nil {
		return request, nil, err
	}
	if err := s.decodeBlockedPlans(ctx); err != nil {
		return request, nil, err
	}

	loadManifest := d.bases.obtainManifest
	if operation.IsDamaged {
		loadManifest = s.restoreManifest
	}

	var objects []object.Digest
	targetManifest, err := loadManifest(ctx, d.manifest)
	if isContentUnavailable(err) {
		request.Mode, err = protocol.PlanManifestOnly, nil
	} else if err == nil {
		objects = object.ListDigests(targetManifest.Objects())
		request.Excluded, err = s.findSiteContent(ctx, objects)
	}

	var partialBases []object.Digest
	if err == nil && request.Mode == protocol.PlanContentOnly {
		partialBases, err = s.listUsablePartialBases(ctx, operation.PartialBases)
	}
	if err == nil {
		request.Bases = slices.Concat(request.Bases, partialBases)
		err = s.checkBases(ctx, &request, objects)
	}
	if request.Mode == protocol.PlanManifestOnly {
		request.Bases = append(request.Bases, operation.ManifestBases...)
	}
	request.Bases = request.Bases[:min(len(request.Bases), protocol.MaxPlanBases)]
	return request, s.searchedPeers, err
}

// decodeDroppedPlans puts the files that have arrived in the given plans among the bases of d, from where all robots can copy them.
func (d *download) decodeDroppedPlans(ctx context.Context, planIDs []object.Digest) error {
	planIDs = slices.DeleteFunc(slices.Clone(planIDs), func(planID object.Digest) bool { return d.isDecoded[planID] })
	if len(planIDs) == 0 {
		return nil
	}
	decoder, err := d.newPlanDecoder()
	if err != nil {
		return err
	}
	defer decoder.bases.Close()

	for _, planID := range planIDs {
		if err := decoder.decodePlan(ctx, planID, protocol.NewFullSegmentSet(), selectWholeFile, d.bases); err != nil {
			return err
		}
		d.isDecoded[planID] = true
	}
	return nil
}

func selectWholeFile(_ int, size int64) int64 { return size }

// findSiteContent returns the indexes of the target's objects that some robot holds.
func (s *search) findSiteContent(ctx context.Context, objects []object.Digest) (protocol.IndexSet, error) {
	isMissing, err := s.findMissing(ctx, objects)
	if err == nil && len(isMissing) == 0 {
		err = errNothingMissing
	}
	return protocol.NewIndexSet(len(objects), func(index int) bool { return !isMissing[objects[index]] }), err
}

// findMissing returns the set of the digests that no robot holds.
func (s *search) findMissing(ctx context.Context, digests []object.Digest) (map[object.Digest]bool, error) {
	missing, err := s.bases.Reserve(ctx, digests)
	missing = slices.DeleteFunc(missing, s.config.Objects.HasObject)
	if err != nil || s.config.Mesh == nil {
		return newDigestSet(missing), err
	}

	missing, answeringPeers, err := s.config.Mesh.FindMissing(ctx, missing)
	if len(missing) > 0 {
		s.searchedPeers = slices.DeleteFunc(s.searchedPeers, func(name string) bool { return !slices.Contains(answeringPeers, name) })
	}
	return newDigestSet(missing), err
}

// checkBases removes from request the bases whose manifests are unavailable. For a PlanContentOnly, it sets
// request.Lost. A robot may list an image as complete long after it has lost a file.
func (s *search) checkBases(ctx context.Context, request *protocol.PlanRequest, targetObjects []object.Digest) error {
	candidates, isInTarget := request.Bases, newDigestSet(targetObjects)
	request.Bases, request.Lost = nil, map[object.Digest]protocol.IndexSet{}
	for _, root := range candidates {
		base, err := s.restoreManifest(ctx, root)
		if isContentUnavailable(err) {
			s.config.Logger.Warn("base is unusable", "manifest", root, "error", err)
			continue
		}
		if err != nil {
			return err
		}
		if request.Bases = append(request.Bases, root); request.Mode != protocol.PlanContentOnly {
			continue
		}
		objects := object.ListDigests(base.Objects())
		isLost, err := s.findMissing(ctx, slices.DeleteFunc(slices.Clone(objects), func(digest object.Digest) bool { return isInTarget[digest] }))
		if err != nil {
			return err
		}
		if len(isLost) > 0 {
			request.Lost[root] = protocol.NewIndexSet(len(objects), func(index int) bool { return isLost[objects[index]] })
		}
	}
	return nil
}

// restoreManifest is obtainManifest for a manifest that the site has held. Lost pages come from the registry, and
// all robots can read them until the download ends. Without them, none of the image's files could be a delta base.
func (s *search) restoreManifest(ctx context.Context, root object.Digest) (*manifest.Manifest, error) {
	restorePages := func(ctx context.Context, pages []object.Digest) error { return s.restorePages(ctx, root, pages) }
	return manifest.Loader{Source: s.bases, VisitPages: restorePages}.Load(ctx, root)
}

func (s *search) restorePages(ctx context.Context, root object.Digest, pages []object.Digest) error {
	if _, err := s.store.VerifyObjects(ctx, pages); err != nil {
		return err
	}
	if err := s.bases.obtainPages(ctx, pages); !errors.Is(err, errNotAtSite) {
		return err
	}
	isLost, err := s.findMissing(ctx, pages)
	if err != nil {
		return err
	}
	if s.restoredPageCount+len(isLost) > maxRestoredPageCount {
		return fmt.Errorf("%w: %s", errNotAtSite, english.Plural(len(isLost), "manifest page", ""))
	}
	s.restoredPageCount += len(isLost)
	for page := range isLost {
		if err := s.downloadObject(ctx, root, page, s.bases); err != nil {
			return err
		}
	}
	return nil
}

// downloadObject puts a page or a small file of the manifest root into output.
func (s *search) downloadObject(ctx context.Context, root, digest object.Digest, output *workspace) error {
	content, err := client.Call(ctx, s.config.Registry, protocol.ReadPage, protocol.PageRequest{Epoch: s.epoch, Page: digest, Manifest: root})
	if err == nil {
		_, err = output.PutObject(ctx, bytes.NewReader(content)) // Wrong content gets another digest.
	}
	return markNotAtSite(err)
}

// markNotAtSite wraps errNotAtSite around err if the registry lacks the content too.
func markNotAtSite(err error) error {
	if protocol.HasCode(err, protocol.CodeNotFound) {
		return fmt.Errorf("%w: %w", errNotAtSite, err)
	}
	return err
}
