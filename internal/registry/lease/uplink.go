package lease

import (
	"context"
	"sync"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// policyState holds the uplink policy that a session last sent, and the budget that it last saw.
type policyState struct {
	// isUnmetered is that of the session's protocol.LeaseRequest.
	isUnmetered bool

	mutex          sync.Mutex
	sent           protocol.UplinkPolicy
	remainingBytes int64
}

func (s *session) checkPolicy(ctx context.Context, watcher *notify.Watcher) error {
	s.service.config.Fleet.SubscribeToUplinkPolicy(watcher, s.caller.Site)
	s.service.config.Metadata.Backups.SubscribeToHold(watcher)
	return s.sendPolicyChange(ctx)
}

func (s *session) getPolicy() protocol.UplinkPolicy {
	if s.service.config.Metadata.Backups.IsHeldInCache() {
		return protocol.UplinkPolicy{HoldReason: protocol.RestoreHoldReason, AreTagsWithheld: true}
	}
	return s.service.config.Fleet.GetSessionPolicy(s.caller.Site, s.policy.isUnmetered)
}

// sendPolicyChange sends the site's uplink policy if it changed. The leader counts its budget down itself, so
// a smaller budget is sent only once it has halved.
func (s *session) sendPolicyChange(ctx context.Context) error {
	state := &s.policy
	state.mutex.Lock()
	defer state.mutex.Unlock()
	policy := s.getPolicy()
	isChanged := policy.BitsPerSecond != state.sent.BitsPerSecond || policy.HoldReason != state.sent.HoldReason || policy.HeartbeatInterval != state.sent.HeartbeatInterval ||
		policy.MaxMeteredBytes != state.sent.MaxMeteredBytes || policy.RemainingBytes > state.remainingBytes || policy.RemainingBytes < state.sent.RemainingBytes/2
	if state.remainingBytes = policy.RemainingBytes; !isChanged {
		return nil
	}
	state.sent = policy
	s.heartbeats.SetSiteInterval(policy.HeartbeatInterval)
	return s.sendMessage(ctx, protocol.RegistryMessage{Uplink: &policy})
}

// sendTag sends the current policy first, so that a limit set before a release applies to all of it.
func (s *session) sendTag(ctx context.Context, message protocol.RegistryMessage) error {
	if err := s.service.config.Fleet.SyncUplinkSettings(ctx); err != nil {
		return err
	}
	if err := s.sendPolicyChange(ctx); err != nil {
		return err
	}
	return s.sendMessage(ctx, message)
}
