package fleet

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// pinReportTimeout exceeds the usual delay between a robot's update and the write of its report.
const pinReportTimeout = 5 * time.Second

func (c rolloutChange) changePins(event *protocol.TagEvent, source object.Digest) error {
	if len(c.Sites) == 0 {
		return protocol.Errorf(protocol.CodeInvalid, "%s needs at least one site", c.Action)
	}
	if c.Action == protocol.RolloutPin && source.IsZero() {
		if err := c.checkSitesAreCurrent(*event); err != nil {
			return err
		}
	}
	pins := map[string]object.Digest{}
	maps.Copy(pins, event.Rollout.Pins)
	for _, site := range c.Sites {
		if c.Action == protocol.RolloutPin {
			pins[site] = cmp.Or(source, event.GetSiteRecord(site).Version)
		} else if delete(pins, site); event.Rollout.Pins[site].IsZero() {
			return protocol.Errorf(protocol.CodeNotFound, "site %q is not pinned for %s", site, c.Tag)
		}
	}
	event.Rollout.Pins = pins
	return nil
}

// checkSitesAreCurrent fails if the robots of one of c.Sites have reported only other versions than event gives it.
func (c rolloutChange) checkSitesAreCurrent(event protocol.TagEvent) error {
	for _, site := range c.Sites {
		var reported []object.Digest
		for _, robot := range c.listMembers(site) {
			if version := robot.getImage(c.Tag).Digest; !version.IsZero() {
				reported = append(reported, version)
			}
		}
		if expected := event.GetSiteRecord(site).Version; len(reported) > 0 && !slices.Contains(reported, expected) {
			return protocol.Errorf(protocol.CodeConflict, "site %q was not pinned, because it has reported %s@%s and is to get %[2]s@%[4]s: name one of them as the source",
				site, c.Tag.Repository, reported[0], expected)
		}
	}
	return nil
}

// waitForCurrentReports returns once checkSitesAreCurrent succeeds, or after pinReportTimeout or an error. The pin's
// transaction repeats the check.
func (s *Service) waitForCurrentReports(ctx context.Context, change rolloutChange) {
	ctx, cancel := context.WithTimeout(ctx, pinReportTimeout)
	defer cancel()
	event, err := s.store.Tags.GetTag(ctx, change.Tag)
	if err == nil {
		change.listMembers, err = s.syncMembers(ctx)
	}
	for err == nil && change.checkSitesAreCurrent(event) != nil {
		err = notify.Sleep(ctx, reportInterval)
	}
}
