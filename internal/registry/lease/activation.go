package lease

import (
	"context"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// newActivationCheck sends nothing while the leader has the current revision, or the site has never had a policy.
func (s *session) newActivationCheck(knownRevision uint64) notify.Check {
	store := s.service.config.Metadata.Activation
	return func(ctx context.Context, watcher *notify.Watcher) error {
		store.SubscribeToPolicy(watcher, s.caller.Site)
		policy, err := store.GetPolicy(ctx, s.caller.Site)
		if err != nil {
			return err
		}
		signed, revision, err := store.SignPolicy(ctx, policy, knownRevision)
		if err != nil || signed.IsZero() {
			return err
		}
		knownRevision = revision
		return s.sendMessage(ctx, protocol.RegistryMessage{Activation: signed})
	}
}
