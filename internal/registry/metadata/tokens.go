package metadata

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	maxDescriptionLength = 256
	maxTokenLifetime     = 100 * 365 * 24 * time.Hour
)

// tokenState outlives revocation, so that a repeated creation cannot restore a token.
type tokenState struct {
	Info protocol.TokenInfo `cbor:"1,keyasint"`
	// Hash is zero in a record that only holds a revocation which robots returned after a restore.
	Hash object.Digest `cbor:"2,keyasint"`
	// RobotKey is the digest of the public key of Info.Robot.
	RobotKey object.Digest `cbor:"3,keyasint,omitzero"`
	// IsRetired disables the token of an enrollment that was replaced or removed. Its key is not revoked.
	IsRetired bool `cbor:"4,keyasint,omitempty"`
	// ExpiryUptime is Info.ExpiryTime as a result of GetUptime.
	ExpiryUptime time.Duration `cbor:"5,keyasint,omitempty"`
	// IsExpiryObserved is set before the first refusal of an expired token, which changes the record's revision and so
	// rejects the token's delayed transactions. The clock alone decides whether the token is valid.
	IsExpiryObserved bool `cbor:"10,keyasint,omitempty"`
	// AreSiteTokensRevoked is set in a robot's token once RevokeRobot has revoked the tokens of its key's last site.
	AreSiteTokensRevoked bool `cbor:"11,keyasint,omitempty"`
	// HasDeferredRevocation is set if robots returned a revocation while no other admin token was usable.
	HasDeferredRevocation bool `cbor:"15,keyasint,omitempty"`
	// IsCreatedDuringRestore distinguishes the cluster's own token from those that its unfinished restore has written.
	IsCreatedDuringRestore bool `cbor:"16,keyasint,omitempty"`
	// Renewal is set if Info.Identity is.
	Renewal loginRenewal `cbor:"110,keyasint,omitzero"`
}

func (t tokenState) isDisabled() bool { return t.Info.IsRevoked || t.IsRetired }

func (t tokenState) checkRevocation() error {
	if t.Info.IsRevoked {
		return protocol.Errorf(protocol.CodeUnauthenticated, "authentication failed: token %s is revoked", t.Info.ID)
	}
	return nil
}

func getTokenID(hash object.Digest) string { return protocol.ComputeTokenID(hash) }

func newTokenState(hash object.Digest, info protocol.TokenInfo) tokenState {
	info.ID, info.UnixTime = getTokenID(hash), time.Now().Unix()
	return tokenState{Info: info, Hash: hash}
}

// TokenStore holds the tokens, and authenticates with them.
type TokenStore struct {
	subject
	tokens      *kv.Table[tokenState]
	tokenMirror *kv.Mirror[tokenState]
	// disabledRevision is the highest revision of a disabled token in tokenMirror.
	disabledRevision atomic.Int64
}

// CreateToken registers a token. If the token is known, revoked or not, it is returned unchanged.
func (s *TokenStore) CreateToken(ctx context.Context, request protocol.CreateTokenRequest) (protocol.TokenInfo, error) {
	if err := validateTokenRequest(request); err != nil {
		return protocol.TokenInfo{}, err
	}
	if request.Lifetime == 0 && !access.GetPrincipal(ctx).Identity.IsZero() {
		return protocol.TokenInfo{}, protocol.Errorf(protocol.CodeForbidden, "a token that a login creates outlasts that login and its OIDC rule, so it needs --expires")
	}
	if request.Scope == protocol.ScopeStatus { // A node of release 3 would refuse the token on every route.
		if err := s.store.Format.RequireUpgradedNodes(ctx, Release4FormatVersion); err != nil {
			return protocol.TokenInfo{}, err
		}
	}
	return kv.ApplyRequest(ctx, s.db, func(transaction *kv.Transaction) (protocol.TokenInfo, error) {
		transaction.IgnoresRestore = true
		return s.prepareTokenCreation(ctx, transaction, request)
	})
}

func (s *TokenStore) prepareTokenCreation(ctx context.Context, transaction *kv.Transaction, request protocol.CreateTokenRequest) (protocol.TokenInfo, error) {
	if existing, err := kv.GetForUpdate(ctx, transaction, s.tokens, getTokenID(request.Hash)); err != nil || existing.Exists() {
		return existing.Value.Info, err
	}

	state := newTokenState(request.Hash, protocol.TokenInfo{Scope: request.Scope, Site: request.Site, Description: request.Description, Repositories: request.Repositories})
	switch request.Scope {
	case protocol.ScopeStatus:
		state.Info.Site, state.Info.VisibleSite = "", request.Site
	case protocol.ScopeSite:
		var err error
		if state.Info.Repositories, err = s.store.Sites.prepareSiteToken(ctx, transaction, request.Site, request.Repositories); err != nil {
			return protocol.TokenInfo{}, err
		}
	}
	if request.Lifetime != 0 {
		uptime, err := s.store.Clock.GetUptime(ctx)
		if err != nil {
			return protocol.TokenInfo{}, err
		}
		state.Info.ExpiryTime, state.ExpiryUptime = s.store.Clock.getTime().Add(request.Lifetime+time.Second-1).Unix(), uptime+request.Lifetime
	}

	restore, err := kv.GetForUpdate(ctx, transaction, s.store.Backups.restores, activeRestoreKey)
	state.IsCreatedDuringRestore = restore.Exists()
	transaction.Then = append(transaction.Then, s.tokens.Put(state.Info.ID, state))
	state.Info.Repositories = request.Repositories // The command of release 3 revokes a token for which it gets other patterns.
	return state.Info, err
}

func validateTokenRequest(request protocol.CreateTokenRequest) error {
	if err := request.Repositories.Validate(); err != nil {
		return err
	}

	switch {
	case request.Lifetime < 0 || request.Lifetime > maxTokenLifetime:
		return protocol.Errorf(protocol.CodeInvalid, "invalid token lifetime %s: expected a positive duration of at most 100 years", request.Lifetime)
	case request.Scope == protocol.ScopeAdmin && len(request.Repositories) > 0:
		return protocol.Errorf(protocol.CodeInvalid, "an admin token cannot have repository patterns, because it can create other tokens")
	case request.Hash.IsZero() || request.Hash == protocol.HashToken(""):
		return protocol.Errorf(protocol.CodeInvalid, "token is empty")
	case len(request.Description) > maxDescriptionLength:
		return protocol.Errorf(protocol.CodeInvalid, "token description exceeds the limit of %d bytes", maxDescriptionLength)
	case request.Scope == protocol.ScopeStatus && len(request.Repositories) > 0:
		return protocol.Errorf(protocol.CodeInvalid, "a status token cannot have repository patterns, because the fleet's status covers all repositories")
	case request.Scope == protocol.ScopeStatus && request.Site == "":
		return nil
	case request.Scope == protocol.ScopeSite, request.Scope == protocol.ScopeStatus:
		return protocol.ValidateName("site", request.Site)
	case !slices.Contains([]protocol.Scope{protocol.ScopePull, protocol.ScopePush, protocol.ScopeAdmin}, request.Scope):
		return protocol.Errorf(protocol.CodeInvalid, "invalid token scope %q: expected push, pull, status or admin", request.Scope)
	case request.Site != "":
		return protocol.Errorf(protocol.CodeInvalid, "a token with scope %s cannot have a site", request.Scope)
	}
	return nil
}

// AuthenticateToken describes token, or fails with protocol.CodeUnauthenticated. It sees every creation
// and revocation that completed before the call.
func (s *TokenStore) AuthenticateToken(ctx context.Context, token string) (protocol.TokenInfo, error) {
	if _, err := s.readToken(ctx, protocol.HashToken(token)); err != nil {
		return protocol.TokenInfo{}, err
	}
	info, refusal := s.AuthenticateCachedToken(token)
	if refusal != nil {
		return info, cmp.Or(s.recordExpiry(ctx, protocol.HashToken(token)), refusal)
	}
	if err := cmp.Or(s.store.Backups.checkRestoreFinished(ctx, info.ID), s.store.Logins.checkSuspension(ctx, info.Identity)); err != nil {
		return protocol.TokenInfo{}, err
	}
	return info, nil
}

// ClassifyCredential implements protocol.ClassifyCredential.
func (s *TokenStore) ClassifyCredential(ctx context.Context, query protocol.CredentialQuery) (protocol.CredentialClass, error) {
	if query.Hash.IsZero() {
		rules, err := s.store.Logins.ListRules(ctx)
		return protocol.CredentialClass{Query: query, IsAdmin: slices.ContainsFunc(rules, func(rule LoginRule) bool {
			return rule.Scope == protocol.ScopeAdmin && (query.Issuer == "" || rule.Issuer == query.Issuer)
		})}, err
	}
	token, err := s.readToken(ctx, query.Hash)
	if token.Value.Hash != query.Hash {
		return protocol.CredentialClass{Query: query, IsUnknown: true}, err
	}
	return protocol.CredentialClass{Query: query, IsAdmin: token.Value.Info.Scope == protocol.ScopeAdmin}, err
}

// readToken returns the current record with the ID of hash. checkToken of it is then as current.
func (s *TokenStore) readToken(ctx context.Context, hash object.Digest) (kv.Record[tokenState], error) {
	if err := s.tokenMirror.Sync(ctx); err != nil {
		return kv.Record[tokenState]{}, err
	}
	token := s.tokenMirror.Get(getTokenID(hash))
	return token, s.store.Logins.waitForRule(ctx, token.Value.Info.Identity)
}

// AuthenticateCachedToken is AuthenticateToken on this node's possibly stale state. It needs no quorum.
func (s *TokenStore) AuthenticateCachedToken(token string) (protocol.TokenInfo, error) {
	hash := protocol.HashToken(token)
	state := s.tokenMirror.Get(getTokenID(hash)).Value
	if state.Hash != hash {
		return protocol.TokenInfo{}, protocol.ErrUnknownToken
	}
	if err := s.checkToken(state); err != nil {
		return protocol.TokenInfo{}, err
	}
	return state.Info, nil
}

// checkToken fails with protocol.CodeUnauthenticated unless state is that of a valid token.
func (s *TokenStore) checkToken(state tokenState) error {
	switch {
	case state.Hash.IsZero():
		return protocol.ErrUnknownToken
	case state.Info.IsRevoked:
		return state.checkRevocation()
	case s.isExpired(state):
		return protocol.Errorf(protocol.CodeUnauthenticated, "authentication failed: token %s expired at %s",
			state.Info.ID, time.Unix(state.Info.ExpiryTime, 0).UTC().Format(time.RFC3339))
	case state.IsRetired:
		return protocol.Errorf(protocol.CodeUnauthenticated, "authentication failed: robot %s of site %s was removed or enrolled again", state.Info.Robot, state.Info.Site)
	default:
		return s.store.Logins.checkCachedGrant(state.Info.Identity)
	}
}

// NewRevocationCheck returns a check that fails with context.Canceled once token is disabled, or is pruned after its
// expiry, because nothing could disable it without its record.
func (s *TokenStore) NewRevocationCheck(token string) notify.Check {
	id, hadExpiryTime := getTokenID(protocol.HashToken(token)), false
	return func(_ context.Context, watcher *notify.Watcher) error {
		record := s.tokenMirror.WatchRecord(watcher, id)
		if isPruned := hadExpiryTime && !record.Exists(); isPruned || record.Value.isDisabled() || s.store.Logins.watchGrant(watcher, record) {
			return context.Canceled
		}
		hadExpiryTime = record.Value.Info.ExpiryTime != 0
		return nil
	}
}

func (s *TokenStore) isRevoked(tokenID string) bool {
	return s.tokenMirror.Get(tokenID).Value.Info.IsRevoked
}

// ListTokens returns all tokens, including revoked ones, in ID order. It omits the tokens of logins that have ended otherwise.
func (s *TokenStore) ListTokens(ctx context.Context) ([]protocol.TokenInfo, error) {
	states, err := kv.ListValues(ctx, s.tokens, "")
	if err == nil {
		err = cmp.Or(s.store.Sites.accessMirror.Sync(ctx), s.store.Logins.ruleMirror.Sync(ctx))
	}
	infos := []protocol.TokenInfo{}
	for _, state := range states {
		isEndedLogin := state.isTransient() && s.checkToken(state) != nil
		if !state.Hash.IsZero() && !state.IsRetired && !isEndedLogin {
			state.Info.Repositories = s.store.Sites.GetCachedRepositories(state.Info)
			infos = append(infos, state.Info)
		}
	}
	return infos, err
}

// RevokeToken permanently disables a token. It refuses to revoke the last admin token.
func (s *TokenStore) RevokeToken(ctx context.Context, request protocol.RevokeTokenRequest) error {
	_, err := kv.ApplyRequest(ctx, s.db, func(transaction *kv.Transaction) (protocol.Empty, error) {
		transaction.IgnoresRestore = true
		return protocol.Empty{}, s.prepareRevocation(ctx, transaction, request.ID)
	})
	return err
}

func (s *TokenStore) prepareRevocation(ctx context.Context, transaction *kv.Transaction, id string) error {
	token, err := kv.GetForUpdate(ctx, transaction, s.tokens, id)
	if err != nil {
		return err
	}
	if !token.Exists() {
		return newUnknownTokenError(id)
	}
	if token.Value.Info.Scope == protocol.ScopeAdmin {
		if err := s.requireOtherAdminToken(ctx, transaction, id); err != nil {
			return err
		}
	}
	token.Value.Info.IsRevoked = true
	transaction.Then = append(transaction.Then, s.tokens.Put(token.Key, token.Value))
	return nil
}

// newUnknownTokenError truncates id, because it may be a token that was passed instead of its ID.
func newUnknownTokenError(id string) error {
	return protocol.Errorf(protocol.CodeNotFound, "token with ID %.*q not found", protocol.TokenIDLength, id)
}

func (s *TokenStore) requireOtherAdminToken(ctx context.Context, transaction *kv.Transaction, id string) error {
	tokens, _, err := s.tokens.List(ctx, "")
	if err != nil {
		return err
	}
	for _, token := range tokens {
		if info := token.Value.Info; info.Scope == protocol.ScopeAdmin && !info.IsRevoked && !info.IsSuspended && info.ExpiryTime == 0 && info.ID != id {
			transaction.If = append(transaction.If, s.tokens.IfUnchanged(token))
			return nil
		}
	}
	return protocol.Errorf(protocol.CodeConflict, "token %s is the last admin token that does not expire: create another one first", id)
}
