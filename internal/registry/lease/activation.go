package lease

import (
	"context"
	"errors"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// checkFeatureLevel refuses a leader of release 3 at a site with a restrictive policy. It would activate each record at once.
func checkFeatureLevel(policy protocol.ActivationPolicy, featureLevel int) error {
	if policy.IsRestrictive() && featureLevel == 0 {
		return protocol.NewRelease3Refusal(policy.Site)
	}
	return nil
}

// admitLeader applies checkFeatureLevel before a request can take the lease from another robot.
func (s *Service) admitLeader(ctx context.Context, caller access.Principal, request protocol.LeaseRequest) error {
	if request.FeatureLevel > 0 {
		return nil
	}
	policy, err := s.config.Metadata.Activation.GetPolicy(ctx, caller.Site)
	if err != nil {
		return err
	}
	key := [2]string{caller.Site, caller.Robot}
	if err = checkFeatureLevel(policy, request.FeatureLevel); err == nil {
		s.release3Refusals.Delete(key)
		return nil
	}
	refusals, _ := s.release3Refusals.LoadOrStore(key, &release3Refusals{})
	return refusals.(*release3Refusals).deferRefusal(err)
}

// newActivationCheck sends nothing while the leader has the current revision, the site has never had a policy, or a restore is unconfirmed.
func (s *session) newActivationCheck(knownRevision uint64, featureLevel int) notify.Check {
	store := s.service.config.Metadata.Activation
	return func(ctx context.Context, watcher *notify.Watcher) error {
		store.SubscribeToPolicy(watcher, s.caller.Site)
		s.service.config.Metadata.Backups.SubscribeToHold(watcher)
		policy, err := store.GetPolicy(ctx, s.caller.Site)
		if err == nil {
			err = checkFeatureLevel(policy, featureLevel)
		}
		if err != nil {
			return err
		}
		signed, revision, err := store.SignPolicy(ctx, policy, knownRevision)
		if errors.Is(err, metadata.ErrUnconfirmed) {
			return nil
		} else if err != nil || signed.IsZero() {
			return err
		}
		knownRevision = revision
		return s.sendMessage(ctx, protocol.RegistryMessage{Activation: signed})
	}
}
