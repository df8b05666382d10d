package metadata

// Release 3 stored repository patterns only in tokens and enrollments. This file derives those of a site from them.

import (
	"context"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// siteTokenIndex has each unrevoked token that enrolls robots. It is safe for concurrent use.
type siteTokenIndex struct {
	mutex sync.Mutex
	// sites maps a token ID to its site, and tokenIDs a site to its tokens.
	sites    map[string]string
	tokenIDs multimap[string, string]
}

func newSiteTokenIndex() siteTokenIndex {
	return siteTokenIndex{sites: map[string]string{}, tokenIDs: multimap[string, string]{}}
}

func (x *siteTokenIndex) observeToken(record kv.Record[tokenState]) {
	x.mutex.Lock()
	defer x.mutex.Unlock()

	x.tokenIDs.setMember(x.sites[record.Key], record.Key, false)
	delete(x.sites, record.Key)
	if token := record.Value.Info; isUnrevokedSiteToken(token) {
		x.sites[record.Key] = token.Site
		x.tokenIDs.setMember(token.Site, record.Key, true)
	}
}

func isUnrevokedSiteToken(token protocol.TokenInfo) bool {
	return token.Site != "" && token.Robot == "" && !token.IsRevoked
}

func (s *SiteStore) listSiteTokens(site string) (tokens []tokenState) {
	s.siteTokens.mutex.Lock()
	tokenIDs := s.siteTokens.tokenIDs[site]
	s.siteTokens.mutex.Unlock()

	for _, id := range tokenIDs {
		if token := s.store.Tokens.tokenMirror.Get(id).Value; isUnrevokedSiteToken(token.Info) {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

func (s *SiteStore) listRobotPatterns(site string) (patterns []protocol.RepositoryPatterns) {
	for _, robot := range s.store.Robots.ListRobots(site) {
		if robot.IsActive() {
			patterns = append(patterns, robot.Repositories)
		}
	}
	return patterns
}

// deriveAccess returns what the active robots of site can read together or, if it has none, what its valid tokens allow.
// isKnown is false if it has neither.
func (s *SiteStore) deriveAccess(site string) (_ siteAccess, isKnown bool) {
	patterns := s.listRobotPatterns(site)
	if len(patterns) == 0 {
		for _, token := range s.listSiteTokens(site) {
			if !s.store.Tokens.isExpired(token) {
				patterns = append(patterns, token.Info.Repositories)
			}
		}
	}
	return siteAccess{Repositories: protocol.UnitePatterns(patterns...)}, len(patterns) > 0
}

// convertAccess gives each site the record that deriveAccess returns, unless it has one.
func (s *SiteStore) convertAccess(ctx context.Context) error {
	if err := s.store.Robots.SyncRobots(ctx); err != nil {
		return err
	}
	for sites := range slices.Chunk(s.store.Robots.ListSites(), kv.MaxTransactionSize) {
		if _, err := kv.RetryOnConflict(func() (int64, error) { return s.convertSites(ctx, sites) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *SiteStore) convertSites(ctx context.Context, sites []string) (int64, error) {
	if err := s.accessMirror.Sync(ctx); err != nil {
		return 0, err
	}
	var transaction kv.Transaction
	for _, site := range sites {
		if access, isKnown := s.deriveAccess(site); isKnown && !s.accessMirror.Get(site).Exists() {
			transaction.If = append(transaction.If, s.access.IfRevision(site, 0))
			transaction.Then = append(transaction.Then, s.access.Put(site, access))
		}
	}
	return s.db.Commit(ctx, transaction)
}
