package metadata

import (
	"context"
	"errors"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// siteDataKey has an empty record in the table of site access from before the first upload of site data. It is never deleted,
// and is not a valid site name. Until it exists, tokens without patterns skip the checks of plans, parts and pages.
const siteDataKey = "*site-data"

// HasSiteData reports whether PrepareSiteData has succeeded. It is as current as a preceding GetRepositories.
func (s *SiteStore) HasSiteData() bool { return s.accessMirror.Get(siteDataKey).Exists() }

// getEffectiveRepositories is GetRepositories on this node's possibly stale state.
func (s *SiteStore) getEffectiveRepositories(token protocol.TokenInfo) protocol.RepositoryPatterns {
	patterns := s.GetCachedRepositories(token)
	if s.HasSiteData() {
		return patterns.ApplySiteData(token.Scope, token.Site)
	}
	return patterns
}

// MaySiteRead reports whether the patterns of site allow repository, by this node's possibly stale state.
func (s *SiteStore) MaySiteRead(site, repository string) bool {
	return s.GetCachedRepositories(protocol.TokenInfo{Site: site}).ApplySiteData(protocol.ScopeSite, site).Allows(repository)
}

// PrepareSiteData implements protocol.PrepareSiteData.
func (s *SiteStore) PrepareSiteData(ctx context.Context, request protocol.SiteDataRequest) error {
	caller := access.GetPrincipal(ctx)
	caller.Repositories = caller.StatedRepositories.ApplySiteData(caller.Scope, caller.Site)
	if err := caller.CheckRepositories(request.Repository); err != nil {
		return err
	}
	site, err := parseDataSite(request.Repository)
	if err != nil {
		return err
	}
	if _, isKnown, err := s.readAccess(ctx, &kv.Transaction{}, site); err != nil {
		return err
	} else if !isKnown {
		return protocol.Errorf(protocol.CodeNotFound, `site %q not found: "wisp token create --site" creates a site`, site)
	}
	if s.HasSiteData() {
		return nil
	}

	if err := s.store.Format.RequireUpgradedNodes(ctx, Release4FormatVersion); err != nil {
		return err
	}
	// Until the format is recorded, a node could return to release 3, which shows site data to every site.
	if isRecorded, err := s.store.Format.HasRelease4Format(ctx); err != nil {
		return err
	} else if !isRecorded {
		return protocol.Errorf(protocol.CodeUnavailable, "site data needs the upgrade of the metadata, which has not finished")
	}
	if _, err = s.access.CompareAndPut(ctx, siteDataKey, 0, siteAccess{}); errors.Is(err, kv.ErrConflict) {
		return nil // A concurrent request has written it.
	}
	return err
}

// checkDataRepository refuses a version of site data that tokens without patterns could read.
func (s *SiteStore) checkDataRepository(ctx context.Context, repository string) error {
	if !protocol.IsSiteData(repository) {
		return nil
	}
	if _, err := parseDataSite(repository); err != nil {
		return err
	}
	record, err := s.access.Get(ctx, siteDataKey)
	if err == nil && !record.Exists() {
		err = protocol.Errorf(protocol.CodeConflict, `repository %s is site data, which the registry accepts after the first "wisp push --site"`, repository)
	}
	return err
}

func parseDataSite(repository string) (string, error) {
	site, _, found := protocol.SplitSiteData(repository)
	if !found {
		return "", protocol.Errorf(protocol.CodeInvalid, "invalid repository of site data %.255q: expected %sSITE/NAME", repository, protocol.SiteDataPrefix)
	}
	return site, nil
}
