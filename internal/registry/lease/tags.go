package lease

import (
	"context"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// watchTag starts to send each record of a tag that is later than watch.Known, once no restore awaits its confirmation.
func (s *session) watchTag(ctx context.Context, watch protocol.TagWatch) {
	if !s.caller.Repositories.Allows(watch.Reference.Repository) {
		return // The session ends when the site's patterns change.
	}

	backups := s.service.config.Metadata.Backups
	var checkTag notify.Check
	notify.StartWatcher(ctx, s.end, func(ctx context.Context, watcher *notify.Watcher) error {
		if checkTag == nil {
			backups.SubscribeToHold(watcher)
			checkHold := backups.NewHoldCheck()
			if checkHold == nil {
				return nil
			}
			checkTag = s.newTagCheck(ctx, watch, checkHold)
		}
		return checkTag(ctx, watcher)
	})
}

func (s *session) newTagCheck(ctx context.Context, watch protocol.TagWatch, checkHold func(context.Context) error) notify.Check {
	known, _ := watch.Known.DecodeUnverified() // Without a valid record, the site receives the current one.

	return s.service.config.Metadata.Tags.NewTagCheck(watch.Reference, s.caller.Site, func(pinnedContext context.Context, resolution protocol.Resolution) error {
		if err := checkHold(pinnedContext); err != nil {
			return err // The leader's next session waits for the confirmation.
		}
		current, err := resolution.Record.DecodeUnverified()
		if err != nil {
			return err
		}
		if current.Sequence > known.Sequence {
			return s.sendRelease(pinnedContext, current, resolution)
		}
		if conflict := current.CheckFollows(known); conflict != nil {
			return s.handleLostWrites(ctx, watch.Known, protocol.TagConflict{Reference: watch.Reference, Sequence: known.Sequence, Reason: conflict.Error()})
		}
		return nil
	})
}

// handleLostWrites makes the next move of any tag supersede what robots have. It does not publish the current
// record again: that may be an old version, and only an operator can tell.
func (s *session) handleLostWrites(ctx context.Context, proof protocol.Signed[protocol.TagRecord], conflict protocol.TagConflict) error {
	config := s.service.config
	trust := config.Metadata.Trust.GetTrust()

	if known, err := proof.Verify(trust); err == nil && known.Reference() == conflict.Reference {
		config.Logger.Error("a robot has a later tag record than the registry", "site", s.caller.Site, "reason", conflict.Reason)
		if err := config.Metadata.Counters.RaiseCounterFloor(ctx, known.Sequence); err != nil {
			return err
		}
	}
	return s.sendMessage(ctx, protocol.RegistryMessage{TagConflict: &conflict})
}
