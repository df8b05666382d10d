package metadata

import (
	"context"
	"errors"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// ActivationStore holds the activation policy of each site. A cleared policy keeps its record, so revisions never fall.
type ActivationStore struct {
	subject
	policies *kv.Table[protocol.ActivationPolicy]
	mirror   *kv.Mirror[protocol.ActivationPolicy]
}

// ChangePolicy applies modify to the policy of site, and returns the result. An error of modify refuses the request.
func (s *ActivationStore) ChangePolicy(ctx context.Context, site string, modify func(*protocol.ActivationPolicy) error) (protocol.ActivationPolicy, error) {
	return s.policies.UpdateOnce(ctx, site, func(previous protocol.ActivationPolicy) (protocol.ActivationPolicy, error) {
		policy := previous
		floor, err := s.store.Counters.GetCounterFloor(ctx)
		if err = errors.Join(err, modify(&policy)); err != nil {
			return previous, err
		}
		policy.Site, policy.Revision = site, max(policy.Revision, floor)+1
		return policy, nil
	})
}

// GetPolicy makes a linearizable read of the stored policy of site, whose Revision is zero if there is none.
func (s *ActivationStore) GetPolicy(ctx context.Context, site string) (protocol.ActivationPolicy, error) {
	err := s.mirror.Sync(ctx)
	policy := s.mirror.Get(site).Value
	policy.Site = site
	return policy, err
}

// ListPolicies returns the stored policies in the order of their sites.
func (s *ActivationStore) ListPolicies(ctx context.Context) ([]protocol.ActivationPolicy, error) {
	return kv.ListValues(ctx, s.policies, "")
}

// SignPolicy returns what a robot with knownRevision must have instead, or zero, and that policy's revision. After a loss of
// writes the revision is at least the counter floor, so that the policy supersedes the lost ones. It therefore
// fails with ErrUnconfirmed until the operator has confirmed a restore.
func (s *ActivationStore) SignPolicy(ctx context.Context, policy protocol.ActivationPolicy, knownRevision uint64) (signed protocol.Signed[protocol.ActivationPolicy], revision uint64, err error) {
	if policy.Revision == 0 && knownRevision == 0 {
		return signed, 0, nil
	}
	floor, err := s.store.Counters.GetCounterFloor(ctx)
	if policy.Revision = max(policy.Revision, floor); err == nil && policy.Revision != knownRevision {
		if err = s.store.Backups.CheckConfirmed(ctx); err == nil {
			signed = protocol.Sign(s.signer, policy)
		}
	}
	return signed, policy.Revision, err
}

// SubscribeToPolicy wakes watcher when the policy of site changes.
func (s *ActivationStore) SubscribeToPolicy(watcher *notify.Watcher, site string) {
	s.mirror.WatchRecord(watcher, site)
}

// getRequiredRevision returns protocol.TagRecord.PolicyRevision for site, which may be empty.
func (s *ActivationStore) getRequiredRevision(ctx context.Context, site string) (uint64, error) {
	if site == "" {
		return 0, nil
	}
	policy, err := s.GetPolicy(ctx, site)
	if !policy.IsRestrictive() {
		return 0, err
	}
	return policy.Revision, err
}
