package metadata

import (
	"context"
	"errors"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// expiredTokenRetention is how long an expired token is listed, and named in the refusal of its requests.
	expiredTokenRetention = 7 * 24 * time.Hour
	tokenPruningInterval  = 10 * time.Minute
)

func (s *TokenStore) isExpired(token tokenState) bool {
	return token.Info.ExpiryTime != 0 && s.store.Clock.getTime().Unix() >= token.Info.ExpiryTime
}

// recordExpiry sets IsExpiryObserved if the token with hash has expired.
func (s *TokenStore) recordExpiry(ctx context.Context, hash object.Digest) error {
	token := s.tokenMirror.Get(getTokenID(hash))
	if token.Value.Hash != hash || token.Value.IsExpiryObserved || !s.isExpired(token.Value) {
		return nil
	}
	token.Value.IsExpiryObserved = true
	if _, err := s.tokens.CompareAndPut(ctx, token.Key, token.Revision, token.Value); !errors.Is(err, kv.ErrConflict) {
		return err
	}
	return nil // Another write has changed the revision.
}

// StartTokenPruning deletes expired tokens until the store closes.
func (s *TokenStore) StartTokenPruning() {
	s.db.StartTask(func(ctx context.Context) {
		for notify.Sleep(ctx, tokenPruningInterval) == nil {
			uptime, err := s.store.Clock.GetUptime(ctx)
			if err == nil {
				err = s.PruneTokens(ctx, uptime)
			}
			if err != nil {
				s.logger.Warn("prune expired tokens", "error", err)
			}
		}
	})
}

// PruneTokens deletes the tokens that have expired both by the clock and, expiredTokenRetention ago, by the cluster's
// uptime, so that no wrong clock deletes one. Revoked tokens stay, because robots hold their revocations.
func (s *TokenStore) PruneTokens(ctx context.Context, uptime time.Duration) error {
	for _, record := range s.tokenMirror.ListUnordered() {
		token, retention := record.Value, expiredTokenRetention
		if token.isTransient() {
			retention = expiredLoginRetention
		}
		if s.isExpired(token) && !token.Info.IsRevoked && uptime-token.ExpiryUptime > retention {
			transaction := kv.Transaction{If: []kv.Condition{s.tokens.IfUnchanged(record)}, Then: []kv.Operation{s.tokens.Delete(record.Key)}}
			if _, err := s.db.Commit(ctx, transaction); err != nil && !errors.Is(err, kv.ErrConflict) {
				return err
			}
		}
	}
	return nil
}
