package metadata

import (
	"cmp"
	"context"
	"sync"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// SoakTableName is the table in which the nodes count the soak time of each tag. A restored cluster counts anew.
const SoakTableName = "rollout-soaks"

// runningPlanIndex is the set of the tags whose protocol.StagePlan is running and not paused.
type runningPlanIndex struct {
	observeOnce sync.Once
	// tags maps the name of a tag to its protocol.Reference.
	tags sync.Map
}

// ListTagsWithRunningStages returns those of this node's possibly stale state, except for paused ones.
func (s *TagStore) ListTagsWithRunningStages() (tags []protocol.Reference) {
	index := &s.runningPlans
	index.observeOnce.Do(func() {
		s.tagMirror.Observe(func(record kv.Record[tagState]) {
			if event := record.Value.Event; event.StagePlan.IsRunning() && !event.Rollout.IsPaused {
				index.tags.Store(record.Key, event.Reference())
			} else {
				index.tags.Delete(record.Key)
			}
		})
	})
	for _, tag := range index.tags.Range {
		tags = append(tags, tag.(protocol.Reference))
	}
	return tags
}

// GetPrincipal returns the current rights of the token with the given ID, or fails as AuthenticateToken does. For the token of
// a login, it returns those of identity, which outlast the token's expiry but not its revocation.
func (s *TokenStore) GetPrincipal(ctx context.Context, tokenID string, identity protocol.Identity) (access.Principal, error) {
	if err := cmp.Or(s.tokenMirror.Sync(ctx), s.store.Logins.waitForRule(ctx, identity)); err != nil {
		return access.Principal{}, err
	}
	token := s.tokenMirror.Get(tokenID).Value
	if !identity.IsZero() {
		rule := s.store.Logins.ruleMirror.Get(identity.Rule).Value
		scope := cmp.Or(identity.Scope, rule.Scope) // A wider scope would protect the rollout from the login that has started it.
		patterns := s.store.Sites.getEffectiveRepositories(protocol.TokenInfo{Scope: scope, Repositories: rule.Repositories})
		principal := access.Principal{Scope: scope, TokenID: tokenID, Identity: identity, OutlivesToken: true, Repositories: patterns}
		return principal, cmp.Or(token.checkRevocation(), rule.checkGrant(identity))
	}
	if err := s.checkToken(token); err != nil {
		return access.Principal{}, err
	}
	info := token.Info
	patterns, err := s.store.Sites.GetRepositories(ctx, info)
	return access.Principal{Scope: info.Scope, TokenID: info.ID, IsSuspended: info.IsSuspended, Repositories: patterns}, err
}

// ListTagsWithPausedStages scans all tags of this node's possibly stale state.
func (s *TagStore) ListTagsWithPausedStages() (tags []protocol.Reference) {
	for _, record := range s.tagMirror.List() {
		if event := record.Value.Event; record.Value.isLive() && event.StagePlan.IsRunning() && event.Rollout.IsPaused {
			tags = append(tags, event.Reference())
		}
	}
	return tags
}
