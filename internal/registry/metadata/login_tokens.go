package metadata

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// The limits of the stored tokens, including expired ones that await their pruning. Concurrent logins can exceed them slightly.
	maxTokensPerIdentity, maxTokensPerLoginRule = 2000, 5000
	// expiredLoginRetention replaces expiredTokenRetention for the token of a login.
	expiredLoginRetention = 10 * time.Minute
)

// loginRenewal limits the renewals of a login's token.
type loginRenewal struct {
	// Lifetime is the validity after the login and after each renewal.
	Lifetime time.Duration `cbor:"1,keyasint"`
	// FinalExpiryTime is never below the token's ExpiryTime.
	FinalExpiryTime int64 `cbor:"2,keyasint"`
}

// loginTokenIndex has the identity of each transient token.
type loginTokenIndex struct{ identities sync.Map }

func (x *loginTokenIndex) observeToken(record kv.Record[tokenState]) {
	if record.Value.isTransient() {
		x.identities.Store(record.Key, record.Value.Info.Identity)
	} else {
		x.identities.Delete(record.Key)
	}
}

func (x *loginTokenIndex) checkLimits(identity protocol.Identity) error {
	ruleCount, identityCount := 0, 0
	for _, value := range x.identities.Range {
		if other := value.(protocol.Identity); other.GrantID == identity.GrantID {
			ruleCount++
			if other.ID == identity.ID {
				identityCount++
			}
		}
	}
	if identityCount >= maxTokensPerIdentity || ruleCount >= maxTokensPerLoginRule {
		return protocol.Errorf(protocol.CodeConflict, "too many recent logins: subject %q has %d tokens of at most %d, and rule %s has %d of at most %d",
			identity.Subject, identityCount, maxTokensPerIdentity, identity.Rule, ruleCount, maxTokensPerLoginRule)
	}
	return nil
}

// isTransient reports whether t is from a login and not revoked. No backup has it, and it is pruned soon after its expiry.
func (t tokenState) isTransient() bool { return !t.Info.Identity.IsZero() && !t.Info.IsRevoked }

func isTransientTokenRecord(record protocol.MetadataRecord) bool {
	var token tokenState
	return isTokenRecord(record.Key) && protocol.Unmarshal(record.Value, &token) == nil && token.isTransient()
}

// FindToken returns the result of an earlier CreateToken with hash. It fails if that token is no longer valid, or is not from a login.
func (s *LoginStore) FindToken(ctx context.Context, hash object.Digest) (info protocol.TokenInfo, found bool, err error) {
	token, err := s.store.Tokens.readToken(ctx, hash)
	if !token.Exists() {
		return info, false, err
	}
	if err = cmp.Or(err, s.checkToken(token.Value, hash)); err != nil {
		return info, false, err
	}
	return token.Value.Info, true, nil
}

// waitForRule makes checkCachedGrant of identity as current as the mirror of the tokens.
func (s *LoginStore) waitForRule(ctx context.Context, identity protocol.Identity) error {
	if identity.IsZero() {
		return nil
	}
	return s.ruleMirror.WaitForRevision(ctx, s.store.Tokens.tokenMirror.Revision())
}

func (s *LoginStore) checkToken(token tokenState, hash object.Digest) error {
	if token.Hash != hash || token.Info.Identity.IsZero() {
		return protocol.ErrUnknownToken
	}
	return s.store.Tokens.checkToken(token)
}

// CreateToken registers the token of request for a subject whose ID token rule has accepted. It writes no audit entry, so that
// logins displace none.
func (s *LoginStore) CreateToken(ctx context.Context, request protocol.ExchangeLoginRequest, rule LoginRule, subject, name string) (protocol.TokenInfo, error) {
	identity := protocol.Identity{
		ID:   "oidc-" + object.ComputeDigest(protocol.Marshal([]string{rule.Name, rule.Issuer, subject})).Hex()[:32],
		Rule: rule.Name, Subject: subject, Name: name, GrantID: rule.GrantID, Scope: rule.Scope,
	}
	return kv.RetryOnConflict(func() (protocol.TokenInfo, error) {
		if info, found, err := s.FindToken(ctx, request.Hash); found || err != nil {
			return info, err
		}
		if err := s.tokenIndex.checkLimits(identity); err != nil {
			return protocol.TokenInfo{}, err
		}
		token := newTokenState(request.Hash, protocol.TokenInfo{
			Scope: rule.Scope, Repositories: rule.Repositories, VisibleSite: rule.VisibleSite, Description: identity.String(), Identity: identity,
		})
		token.Renewal = loginRenewal{Lifetime: request.Lifetime, FinalExpiryTime: s.store.Clock.getTime().Add(rule.MaxDuration).Unix()}
		return s.extendToken(ctx, kv.Record[tokenState]{Key: token.Info.ID, Value: token})
	})
}

// extendToken writes token with a whole lifetime from now, if its record is unchanged and its rule is in force.
func (s *LoginStore) extendToken(ctx context.Context, record kv.Record[tokenState]) (protocol.TokenInfo, error) {
	ctx, err := s.store.Backups.ExcludeRestore(ctx) // A restore writes the rules before it raises the counter floor.
	if err != nil {
		return protocol.TokenInfo{}, err
	}
	token, identity := record.Value, record.Value.Info.Identity
	uptime, uptimeErr := s.store.Clock.GetUptime(ctx)
	counterFloor, floorErr := s.store.Counters.GetCounterFloor(ctx)
	transaction := kv.Transaction{If: []kv.Condition{s.store.Tokens.tokens.IfUnchanged(record)}}
	rule, ruleErr := kv.GetForUpdate(ctx, &transaction, s.rules, identity.Rule)
	if err := cmp.Or(uptimeErr, floorErr, ruleErr, rule.Value.checkGrant(identity)); err != nil {
		return protocol.TokenInfo{}, err
	}
	if rule.Value.CounterFloor != counterFloor {
		return protocol.TokenInfo{}, newSuspensionError(protocol.CodeForbidden, identity.Rule)
	}

	token.Info.ExpiryTime = min(s.store.Clock.getTime().Add(token.Renewal.Lifetime).Unix(), token.Renewal.FinalExpiryTime)
	token.ExpiryUptime = uptime + token.Renewal.Lifetime
	transaction.Then = []kv.Operation{s.store.Tokens.tokens.Put(record.Key, token)}
	_, err = s.db.Commit(ctx, transaction)
	return token.Info, err
}

// RenewToken implements protocol.RenewLogin. A renewal is due after a third of the lifetime, and has no effect before a quarter.
func (s *LoginStore) RenewToken(ctx context.Context, request protocol.RenewLoginRequest) (protocol.LoginExpiry, error) {
	if request.RenewalSecret == "" {
		return protocol.LoginExpiry{}, protocol.Errorf(protocol.CodeInvalid, "the renewal secret is empty")
	}
	hash := protocol.HashToken(protocol.DeriveLoginToken(request.RenewalSecret))
	return kv.RetryOnConflict(func() (protocol.LoginExpiry, error) {
		token, err := s.store.Tokens.readToken(ctx, hash)
		if err = cmp.Or(err, s.checkToken(token.Value, hash)); err != nil {
			return protocol.LoginExpiry{}, err
		}
		info, renewal := token.Value.Info, token.Value.Renewal
		getAge := func() time.Duration {
			return renewal.Lifetime - time.Unix(info.ExpiryTime, 0).Sub(s.store.Clock.getTime())
		}
		if request.ExpiryTime == info.ExpiryTime && info.ExpiryTime < renewal.FinalExpiryTime && getAge() >= renewal.Lifetime/4 {
			info, err = s.extendToken(ctx, token)
		}
		return protocol.LoginExpiry{ExpiryTime: info.ExpiryTime, RenewalDelay: max(0, renewal.Lifetime/3-getAge()), IsFinal: info.ExpiryTime >= renewal.FinalExpiryTime}, err
	})
}

// EndLogin makes token expire now, if it is from a login. Unlike a revocation, that stops no staged rollout and leaves no lasting record.
func (s *LoginStore) EndLogin(ctx context.Context, token string) error {
	hash := protocol.HashToken(token)
	_, err := kv.RetryOnConflict(func() (int64, error) {
		record, err := s.store.Tokens.readToken(ctx, hash)
		if isValid := s.checkToken(record.Value, hash) == nil; err != nil || !isValid {
			return 0, err
		}
		// Another node's clock may be behind.
		record.Value.Info.ExpiryTime = s.store.Clock.getTime().Add(-time.Minute).Unix()
		return s.store.Tokens.tokens.CompareAndPut(ctx, record.Key, record.Revision, record.Value)
	})
	return err
}
