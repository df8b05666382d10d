package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// ListSiteVersions returns, for each site that isExcluded lacks, references by digest to the distinct images that its robots
// report. Every node calls it for every tag that moves, so it does not copy the robots' records.
func (s *Service) ListSiteVersions(ctx context.Context, isExcluded map[string]bool) (sites [][]protocol.Reference, err error) {
	err = errors.Join(s.store.Robots.SyncRobots(ctx), s.sites.mirror.Sync(ctx))
	for _, site := range s.sites.mirror.List() {
		if isExcluded[site.Key] {
			continue
		}
		var versions []protocol.Reference
		for name, robot := range site.Value.Robots {
			for _, image := range robot.State.Images {
				version := protocol.Reference{Repository: image.Reference.Repository, Digest: image.Digest}
				if !slices.Contains(versions, version) && s.store.Robots.IsRobotActive(site.Key, name) {
					versions = append(versions, version)
				}
			}
		}
		sites = append(sites, versions)
	}
	return sites, err
}

// ListReportedVersions returns every version that a robot of the fleet holds, runs or installs, and the previous ones,
// which a rollback needs. It includes offline robots, and excludes revoked and removed ones. If the record of a
// site lacks a robot's latest report, or that lacks versions, it returns the other versions and metadata.ErrUnsavedReport.
func (s *Service) ListReportedVersions(ctx context.Context) ([]object.Digest, error) {
	err := errors.Join(s.store.Robots.SyncRobots(ctx), s.sites.mirror.Sync(ctx))
	digests, unreportedKeys := map[object.Digest]bool{}, map[protocol.KeyID]bool{}
	for _, site := range s.store.Robots.ListSites() {
		unsavedRobots := s.sites.mirror.Get(site).Value.UnsavedRobots
		for _, member := range s.listMembers(site, 0) {
			if member.record.addVersions(digests); !member.record.IsReported {
				unreportedKeys[member.enrollment.KeyID] = true
			}
			if err == nil && (slices.Contains(unsavedRobots, member.enrollment.Name) || !member.record.State.HasAllVersions()) {
				err = fmt.Errorf("%w: %s/%s; split the site, or remove references from its robots", metadata.ErrUnsavedReport, site, member.enrollment.Name)
			}
		}
	}

	// Until its first report, a renamed or moved robot holds what it reported under its former name.
	for _, site := range s.sites.mirror.List() {
		for _, record := range site.Value.Robots {
			if unreportedKeys[record.KeyID] {
				record.addVersions(digests)
			}
		}
	}
	delete(digests, object.Digest{})
	return slices.Collect(maps.Keys(digests)), err
}

// ListFollowerPlatforms returns the sorted platforms that the robots which follow tag have reported.
func (s *Service) ListFollowerPlatforms(ctx context.Context, tag protocol.Reference) ([]string, error) {
	return s.listPlatformsAtSites(ctx, tag, func() []string { return s.listFollowingSites(tag) })
}

func (s *Service) listPlatformsAtSites(ctx context.Context, tag protocol.Reference, listScopes func() []string) ([]string, error) {
	err := errors.Join(s.store.Robots.SyncRobots(ctx), s.sites.mirror.Sync(ctx))
	platforms := map[string]bool{}
	for _, scope := range listScopes() {
		site := protocol.GetScopeSite(scope)
		for _, member := range s.listMembers(site, 0) {
			if scope != site && scope != member.getID(site) {
				continue
			}
			if platform := member.record.Agent.Platform; platform != "" && !platforms[platform] && slices.Contains(member.record.State.ListFollowedTags(), tag) {
				platforms[platform] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(platforms)), err
}

func (r robotRecord) addVersions(digests map[object.Digest]bool) {
	for _, image := range r.State.ListHeldImages() {
		digests[image.Digest], digests[image.ActiveDigest] = true, true
	}
	for _, version := range r.PreviousVersions {
		digests[version.Digest] = true
	}
	for _, image := range r.FallbackImages {
		digests[image.Digest] = true
	}
	for _, digest := range slices.Concat(r.State.PendingVersions, r.State.OmittedVersions) {
		digests[digest] = true
	}
}
