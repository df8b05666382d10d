package fleet

// protocol.EventRobotFailed. It is derived from the stored reports, so a crash loses none, and combines all robots of a tag.

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// failureEventInterval separates the events of one release of a tag. The first is not delayed.
	failureEventInterval = 5 * time.Minute
	maxNamedFailureCount = 3
)

// announcedFailures describes the latest event of a tag.
type announcedFailures struct {
	ReleaseSequence uint64        `cbor:"1,keyasint"`
	FailedCount     int           `cbor:"2,keyasint"`
	Uptime          time.Duration `cbor:"3,keyasint"`
}

// announceFailures writes an event for each tag with more failures than its latest event has.
func (s *Service) announceFailures(ctx context.Context) {
	for key := range s.unannouncedTags.Range {
		s.unannouncedTags.Delete(key)
		isFinished, err := s.announceTagFailures(ctx, key.(protocol.Reference))
		if !isFinished {
			s.unannouncedTags.Store(key, true)
		}
		if err != nil {
			s.config.Logger.Debug("repeat the event of a tag's failures", "tag", key, "error", err)
			return
		}
	}
}

func (s *Service) announceTagFailures(ctx context.Context, tag protocol.Reference) (isFinished bool, err error) {
	if isUpgraded, err := s.store.Format.HasRelease4Format(ctx); !isUpgraded {
		return false, err
	}
	current, exists, err := s.store.Tags.GetCachedTag(ctx, tag)
	if err != nil || !exists {
		return err == nil, err
	}
	var transaction kv.Transaction
	table := kv.NewTable[announcedFailures](s.store.KV, "announced-failures")
	record, err := kv.GetForUpdate(ctx, &transaction, table, tag.String())
	if err != nil {
		return false, err
	}
	uptime, err := s.store.Clock.GetUptime(ctx)
	previous := record.Value
	if err != nil || (previous.ReleaseSequence == current.ReleaseSequence && uptime < previous.Uptime+failureEventInterval) {
		return false, err
	}

	fleet, err := s.summarizeFleet(ctx)
	if err != nil {
		return false, err
	}
	status := fleet.describeTag(tag)
	next := announcedFailures{ReleaseSequence: status.Event.ReleaseSequence, FailedCount: max(status.FailedFollowerCount, status.FailedCount), Uptime: uptime}
	if previous.ReleaseSequence != next.ReleaseSequence {
		previous.FailedCount = 0
	}
	if next.FailedCount <= previous.FailedCount {
		return fleet.assessor.getError() == nil, fleet.assessor.getError()
	}

	event := protocol.Event{Type: protocol.EventRobotFailed, FailedCount: next.FailedCount, Reason: s.describeFirstFailures(fleet, tag)}
	transaction.Then = []kv.Operation{table.Put(tag.String(), next), s.store.Events.BuildWrite(ctx, event, status.Event)}
	_, err = s.store.KV.Commit(ctx, transaction)
	return err == nil, err
}

// describeFirstFailures names up to maxNamedFailureCount robots.
func (s *Service) describeFirstFailures(fleet fleetSummary, tag protocol.Reference) string {
	var sites []*siteSummary
	for index := 0; index < len(fleet.sites) && len(sites) < maxNamedFailureCount; index++ {
		if progress := fleet.sites[index].GetProgress(tag); progress.FailedFollowerCount > 0 || progress.WithheldFailureCount > 0 {
			sites = append(sites, fleet.sites[index])
		}
	}
	var failures []string
	_, robots := s.describeSites(sites, fleet.assessor, true)
	for _, robot := range robots {
		progress, _ := robot.FindTag(tag)
		reason := progress.WithheldFailure
		if progress.State == protocol.StateFailed {
			reason = progress.Reason
		}
		if reason != "" && len(failures) < maxNamedFailureCount {
			failures = append(failures, fmt.Sprintf("%s at %s: %s", robot.Name, robot.Site, reason))
		}
	}
	return strings.Join(failures, "; ")
}
