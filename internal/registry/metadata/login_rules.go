package metadata

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	loginRuleTableName    = "oidc-rules"
	maxLoginRuleCount     = 100
	maxClientSecretLength = 1024
)

// LoginRule is the record of a protocol.LoginRule.
type LoginRule struct {
	protocol.LoginRule `cbor:"1,keyasint"`
	ClientSecret       string `cbor:"2,keyasint,omitempty"`
	// GrantID is random, and changes with every write that does not only widen the rule.
	GrantID string `cbor:"3,keyasint"`
	// CacheSecret derives the layer cache's secret of each identity. It lasts until the rule is deleted.
	CacheSecret string `cbor:"4,keyasint"`
	// CounterFloor is the cluster's when the rule was set. With any other, the rule is suspended.
	CounterFloor uint64 `cbor:"5,keyasint,omitempty"`
}

// describeWrite omits the secrets.
func (r LoginRule) describeWrite() string {
	return fmt.Sprintf("set with scope %s, for the repositories %s, issuer %s, audience %s and the claims %s",
		strings.TrimSpace(string(r.Scope)+" "+r.VisibleSite), r.Repositories, r.Issuer, r.Audience, strings.Join(r.Claims, ", "))
}

// LoginStore holds the rules of single sign-on, and creates their tokens in the TokenStore. No token and no staged rollout
// has rights unless its rule still has the GrantID of its login.
type LoginStore struct {
	subject
	rules      *kv.Table[LoginRule]
	ruleMirror *kv.Mirror[LoginRule]
	tokenIndex loginTokenIndex
}

func (s *LoginStore) openMirror(ctx context.Context) (err error) {
	s.store.Tokens.tokenMirror.Observe(s.tokenIndex.observeToken)
	s.ruleMirror, err = kv.NewMirror(ctx, s.rules)
	return err
}

// SetRule implements protocol.SetLoginRule.
func (s *LoginStore) SetRule(ctx context.Context, request protocol.SetLoginRuleRequest) (protocol.Empty, error) {
	rule := LoginRule{LoginRule: request.Rule, ClientSecret: request.ClientSecret}
	rights := protocol.CreateTokenRequest{Hash: object.ComputeDigest([]byte("rule")), Scope: rule.Scope, Site: rule.VisibleSite, Repositories: rule.Repositories}
	if err := cmp.Or(rule.Validate(), validateTokenRequest(rights)); err != nil {
		return protocol.Empty{}, err
	}
	if hasUnusedSecret := rule.ClientSecret != "" && !rule.AllowsBrowser; hasUnusedSecret || len(rule.ClientSecret) > maxClientSecretLength {
		return protocol.Empty{}, protocol.Errorf(protocol.CodeInvalid, "a client secret needs a client ID, and has at most %d bytes", maxClientSecretLength)
	}
	return kv.ApplyRequest(ctx, s.db, func(transaction *kv.Transaction) (protocol.Empty, error) {
		return protocol.Empty{}, s.prepareRule(ctx, transaction, rule)
	})
}

func (s *LoginStore) prepareRule(ctx context.Context, transaction *kv.Transaction, rule LoginRule) error {
	// A node of release 3 would accept the tokens of a deleted rule, so none may be able to start again.
	if isUpgraded, err := s.store.Format.HasRelease4Format(ctx); !isUpgraded {
		return cmp.Or(err, s.store.Format.RequireUpgradedNodes(ctx, Release4FormatVersion), protocol.Errorf(protocol.CodeUnavailable, "the upgrade of the nodes is being completed"))
	}
	previous, err := kv.GetForUpdate(ctx, transaction, s.rules, rule.Name)
	if err = cmp.Or(err, s.ruleMirror.Sync(ctx)); err != nil {
		return err
	}
	if !previous.Exists() && s.ruleMirror.CountRecords() >= maxLoginRuleCount {
		return protocol.Errorf(protocol.CodeConflict, "the registry has its limit of %d OIDC rules", maxLoginRuleCount)
	}

	rule.CounterFloor, err = s.store.Counters.GetCounterFloor(ctx)
	rule.GrantID, rule.CacheSecret = rand.Text(), cmp.Or(previous.Value.CacheSecret, rand.Text())
	if rule.Includes(previous.Value.LoginRule) && rule.CounterFloor == previous.Value.CounterFloor {
		rule.GrantID = previous.Value.GrantID
	}
	transaction.Then = append(transaction.Then, s.rules.Put(rule.Name, rule))
	return err
}

// DeleteRule implements protocol.DeleteLoginRule.
func (s *LoginStore) DeleteRule(ctx context.Context, name string) (protocol.Empty, error) {
	if err := protocol.ValidateName("rule", name); err != nil {
		return protocol.Empty{}, err
	}
	return kv.ApplyRequest(ctx, s.db, func(transaction *kv.Transaction) (protocol.Empty, error) {
		record, err := kv.GetForUpdate(ctx, transaction, s.rules, name)
		if err == nil && !record.Exists() {
			err = protocol.Errorf(protocol.CodeNotFound, "OIDC rule %s not found", name)
		}
		transaction.Then = append(transaction.Then, s.rules.Delete(name))
		return protocol.Empty{}, err
	})
}

// ListRuleStatuses implements protocol.ListLoginRules.
func (s *LoginStore) ListRuleStatuses(ctx context.Context, _ protocol.Empty) ([]protocol.LoginRuleStatus, error) {
	counterFloor, floorErr := s.store.Counters.GetCounterFloor(ctx)
	rules, err := s.ListRules(ctx)
	statuses := []protocol.LoginRuleStatus{}
	for _, rule := range rules {
		statuses = append(statuses, protocol.LoginRuleStatus{LoginRule: rule.LoginRule, IsSuspended: rule.CounterFloor != counterFloor})
	}
	return statuses, cmp.Or(floorErr, err)
}

// SelectUnsuspendedRules returns those of rules that are in force.
func (s *LoginStore) SelectUnsuspendedRules(ctx context.Context, rules []LoginRule) ([]LoginRule, error) {
	counterFloor, err := s.store.Counters.GetCounterFloor(ctx)
	return slices.DeleteFunc(slices.Clone(rules), func(rule LoginRule) bool { return rule.CounterFloor != counterFloor }), err
}

// ListRules returns all rules, including suspended ones, in the order of their names.
func (s *LoginStore) ListRules(ctx context.Context) ([]LoginRule, error) {
	if err := s.ruleMirror.Sync(ctx); err != nil {
		return nil, err
	}
	return s.ListCachedRules(), nil
}

// ListCachedRules is ListRules on this node's possibly stale state.
func (s *LoginStore) ListCachedRules() (rules []LoginRule) {
	for _, record := range s.ruleMirror.List() {
		rules = append(rules, record.Value)
	}
	return rules
}

// checkGrant fails with protocol.CodeUnauthenticated unless r still gives identity its rights.
func (r LoginRule) checkGrant(identity protocol.Identity) error {
	if r.GrantID != identity.GrantID {
		return protocol.Errorf(protocol.CodeUnauthenticated, "authentication failed: OIDC rule %s was deleted or narrowed after the login", identity.Rule)
	}
	return nil
}

// checkCachedGrant is checkGrant for the rule of identity in this node's possibly stale state. It accepts the zero identity.
func (s *LoginStore) checkCachedGrant(identity protocol.Identity) error {
	if identity.IsZero() {
		return nil
	}
	return s.ruleMirror.Get(identity.Rule).Value.checkGrant(identity)
}

// checkSuspension refuses the logins of a suspended rule, which a forced quorum keeps. With scope admin, they could end the
// suspension of their own rule. It accepts the zero identity.
func (s *LoginStore) checkSuspension(ctx context.Context, identity protocol.Identity) error {
	if identity.IsZero() {
		return nil
	}
	counterFloor, err := s.store.Counters.GetCounterFloor(ctx)
	if err == nil && s.ruleMirror.Get(identity.Rule).Value.CounterFloor != counterFloor {
		return newSuspensionError(protocol.CodeUnauthenticated, identity.Rule)
	}
	return err
}

func newSuspensionError(code protocol.Code, ruleName string) error {
	return protocol.Errorf(code, `OIDC rule %s is suspended since the registry has lost writes, as in a restore: an admin must repeat its "wisp oidc set"`, ruleName)
}

// watchGrant reports whether the rule of token has withdrawn its grant, and subscribes watcher to the rule.
func (s *LoginStore) watchGrant(watcher *notify.Watcher, token kv.Record[tokenState]) (isWithdrawn bool) {
	identity := token.Value.Info.Identity
	if identity.IsZero() {
		return false
	}
	s.ruleMirror.WatchRecord(watcher, identity.Rule)
	// A mirror from before the token may not have the grant yet.
	return s.ruleMirror.Revision() >= token.Revision && s.checkCachedGrant(identity) != nil
}

// requireGrant returns send with the condition that identity still has its rights.
func (s *LoginStore) requireGrant(identity protocol.Identity, send kv.CommitFunc) kv.CommitFunc {
	return func(ctx context.Context, transaction kv.Transaction) (int64, error) {
		return commitWhileValid(ctx, transaction, send, s.rules, s.ruleMirror, identity.Rule, func(rule LoginRule) error { return rule.checkGrant(identity) })
	}
}

// GetLayerCacheSecret implements protocol.GetLayerCacheSecret.
func (s *LoginStore) GetLayerCacheSecret(ctx context.Context, _ protocol.Empty) (string, error) {
	identity := access.GetPrincipal(ctx).Identity
	if identity.IsZero() {
		return "", protocol.Errorf(protocol.CodeInvalid, `the token is not from "wisp login"`)
	}
	rule := s.ruleMirror.Get(identity.Rule).Value
	if err := rule.checkGrant(identity); err != nil {
		return "", err
	}
	return object.ComputeDigest(protocol.Marshal([]string{"wisp.layer-cache.v1", rule.CacheSecret, identity.ID})).Hex(), nil
}
