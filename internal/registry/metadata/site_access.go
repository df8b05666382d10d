package metadata

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// defaultAccessKey holds the patterns that a new site gets. It is not a valid site name.
const defaultAccessKey = "*"

// siteAccess is never deleted, so that its Version only rises. Version is 0 while no operator has stated the patterns,
// which the site has then inherited or got from the upgrade. Those are only an upper bound: see selectPatterns.
type siteAccess protocol.SiteAccess

// describeWrite omits inherited patterns, which the audit entry of the site's first token describes.
func (a siteAccess) describeWrite() string {
	if a.Version == 0 {
		return ""
	}
	return "allows the repositories " + a.Repositories.String()
}

// SiteStore holds one set of repository patterns for each site. Robots share their files and download for each other,
// so a site is the smallest unit whose access the registry can limit.
//
// A site has no record before the upgrade from release 3, or if a restore has lost it. That equals the zero value.
type SiteStore struct {
	subject
	access       *kv.Table[siteAccess]
	accessMirror *kv.Mirror[siteAccess]
	siteTokens   siteTokenIndex
}

// GetRepositories returns the patterns that apply to token. It sees every change that completed before the
// AuthenticateToken that returned token.
func (s *SiteStore) GetRepositories(ctx context.Context, token protocol.TokenInfo) (protocol.RepositoryPatterns, error) {
	if isUnlimited := token.Site == "" && token.Scope != protocol.ScopePull && len(token.Repositories) == 0; isUnlimited {
		return token.Repositories, nil
	}
	tokens := s.store.Tokens // The token may be newer than a pinned revision.
	err := s.accessMirror.WaitForRevision(ctx, max(tokens.getAuthenticationRevision(ctx), tokens.tokenMirror.Get(token.ID).Revision))
	return s.getEffectiveRepositories(token), err
}

// GetCachedRepositories returns the stated patterns of token, or of its site, from this node's possibly stale state.
func (s *SiteStore) GetCachedRepositories(token protocol.TokenInfo) protocol.RepositoryPatterns {
	if token.Site == "" {
		return token.Repositories
	}
	return selectPatterns(s.accessMirror.Get(token.Site).Value, func() protocol.RepositoryPatterns {
		if token.Robot == "" || len(token.Repositories) == 0 {
			return token.Repositories
		}
		return protocol.UnitePatterns(append(s.listRobotPatterns(token.Site), token.Repositories)...)
	})
}

// selectPatterns returns the patterns of access, unless no operator has stated them and those that tokens and certificates
// carry are narrower. An upgrade or a restore therefore never widens what those allow.
func selectPatterns(access siteAccess, getCarried func() protocol.RepositoryPatterns) protocol.RepositoryPatterns {
	if access.Version != 0 {
		return access.Repositories
	}
	if carried := getCarried(); access.Repositories.Includes(carried) {
		return carried
	}
	return access.Repositories
}

// NewAccessCheck returns a check that fails with context.Canceled once the patterns that apply to token differ from known.
func (s *SiteStore) NewAccessCheck(token protocol.TokenInfo, known protocol.RepositoryPatterns) notify.Check {
	return func(_ context.Context, watcher *notify.Watcher) error {
		s.accessMirror.WatchRecord(watcher, token.Site)
		s.store.Robots.SubscribeToRobots(watcher, token.Site)
		s.accessMirror.WatchRecord(watcher, siteDataKey)
		if !slices.Equal(known, s.getEffectiveRepositories(token)) {
			return context.Canceled
		}
		return nil
	}
}

// ChangeAccess implements protocol.ChangeSiteAccess.
func (s *SiteStore) ChangeAccess(ctx context.Context, change protocol.SiteAccessChange) (protocol.SiteAccess, error) {
	key := defaultAccessKey
	if change.Site != "" {
		if err := protocol.ValidateName("site", change.Site); err != nil {
			return protocol.SiteAccess{}, err
		}
		key = change.Site
	}
	if err := change.Repositories.Validate(); err != nil {
		return protocol.SiteAccess{}, err
	}
	return kv.ApplyRequest(ctx, s.db, func(transaction *kv.Transaction) (protocol.SiteAccess, error) {
		current, isKnown, err := s.readAccess(ctx, transaction, key)
		switch {
		case err != nil:
			return protocol.SiteAccess{}, err
		case !isKnown && key != defaultAccessKey:
			return protocol.SiteAccess{}, protocol.Errorf(protocol.CodeNotFound, `site %q not found: "wisp token create --site" creates a site`, key)
		case len(change.Repositories) == 0:
			return protocol.SiteAccess(current.Value), nil
		}
		if err := s.store.Format.RequireUpgradedNodes(ctx, Release4FormatVersion); err != nil {
			return protocol.SiteAccess{}, err
		}
		changed, err := s.prepareAccessChange(ctx, transaction, current, protocol.UnitePatterns(change.Repositories))
		return protocol.SiteAccess(changed), err
	})
}

// readAccess makes transaction conditional on the record of site, and returns it with the patterns that apply. isKnown is
// false for a site without a record, a robot or a token.
func (s *SiteStore) readAccess(ctx context.Context, transaction *kv.Transaction, site string) (record kv.Record[siteAccess], isKnown bool, err error) {
	if record, err = kv.GetForUpdate(ctx, transaction, s.access, site); err != nil || record.Value.Version != 0 {
		return record, record.Exists(), err
	}
	err = s.store.Robots.SyncRobots(ctx)
	derived, isKnown := s.deriveAccess(site)
	record.Value.Repositories = selectPatterns(record.Value, func() protocol.RepositoryPatterns { return derived.Repositories })
	return record, isKnown || record.Exists(), err
}

func (s *SiteStore) prepareAccessChange(ctx context.Context, transaction *kv.Transaction, current kv.Record[siteAccess], patterns protocol.RepositoryPatterns) (siteAccess, error) {
	// Even equal patterns get a new version, so that the operator's choice prevails over one that a restore has lost.
	floor, err := s.store.Counters.GetCounterFloor(ctx)
	changed := siteAccess{Repositories: patterns, Version: max(current.Value.Version, floor) + 1}
	transaction.Then = append(transaction.Then, s.access.Put(current.Key, changed))
	return changed, err
}

// prepareSiteToken returns the patterns of site after transaction, which creates a token of that site. requested, unless
// empty, sets the patterns of a new site or narrows those of an existing one. A token never widens them, because that
// would give the site's other robots access too.
func (s *SiteStore) prepareSiteToken(ctx context.Context, transaction *kv.Transaction, site string, requested protocol.RepositoryPatterns) (protocol.RepositoryPatterns, error) {
	current, isKnown, err := s.readAccess(ctx, transaction, site)
	if err != nil {
		return nil, err
	}
	patterns := protocol.UnitePatterns(requested)
	if len(requested) == 0 {
		if !isKnown {
			defaults, err := kv.GetForUpdate(ctx, transaction, s.access, defaultAccessKey)
			if err != nil {
				return nil, err
			}
			current.Value.Repositories = defaults.Value.Repositories
		}
		patterns = current.Value.Repositories
	}
	if isKnown && !current.Value.Repositories.Includes(patterns) {
		return nil, protocol.Errorf(protocol.CodeConflict, `site %s allows only the repositories %s, and its robots share their images: `+
			`run "wisp site access %[1]s --repository ..." to change that for all of them, or use another site`, site, current.Value.Repositories)
	}

	// Nodes of release 3 ignore the record, and take the patterns from the token.
	if version, err := s.store.Format.GetMinFormatVersion(ctx); err != nil || version < Release4FormatVersion {
		return patterns, err
	}
	if isStatedAlready := current.Value.Version != 0 && patterns.Includes(current.Value.Repositories); len(requested) > 0 && !isStatedAlready {
		_, err = s.prepareAccessChange(ctx, transaction, current, patterns)
	} else if !current.Exists() {
		transaction.Then = append(transaction.Then, s.access.Put(site, siteAccess{Repositories: patterns}))
	}
	return patterns, err
}

// addAccess lets the robots of list.Site keep its stated patterns, which a backup may lack.
func (s *SiteStore) addAccess(list *protocol.RevocationList) {
	if record := s.accessMirror.Get(list.Site); record.Value.Version != 0 {
		list.Access = protocol.SiteAccess(record.Value)
		list.Revision += record.Revision // A sum rises with each of its mirrors.
	}
}

// recoverAccess repeats the change in list, which precedes the cluster's latest loss of writes, if that was lost.
func (s *SiteStore) recoverAccess(ctx context.Context, list protocol.RevocationList) error {
	if list.Access.Version <= s.accessMirror.Get(list.Site).Value.Version {
		return nil
	}
	_, err := s.access.Update(ctx, list.Site, func(stored siteAccess) siteAccess {
		if list.Access.Version > stored.Version {
			return siteAccess(list.Access)
		}
		return stored
	})
	return err
}
