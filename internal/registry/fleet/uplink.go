package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/window"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	minBitsPerSecond    = 64_000
	policyCheckInterval = time.Second

	minHeartbeatSeconds = int64(transport.MinHeartbeatInterval / time.Second)
	maxHeartbeatSeconds = int64(transport.MaxSiteHeartbeatInterval / time.Second)
)

func (s *Service) changeUplinkSettings(ctx context.Context, change protocol.UplinkChange) (settings protocol.UplinkSettings, err error) {
	if change == (protocol.UplinkChange{Site: change.Site}) {
		_, siteErr := s.listSites(ctx, change.Site)
		record, err := s.settings.table.Get(ctx, change.Site)
		return record.Value, cmp.Or(siteErr, err)
	}
	applyChange := func(settings protocol.UplinkSettings) protocol.UplinkSettings {
		assignIfSet(&settings.BitsPerSecond, change.BitsPerSecond)
		assignIfSet(&settings.Windows, change.Windows)
		assignIfSet(&settings.TimeZone, change.TimeZone)
		assignIfSet(&settings.IsPaused, change.IsPaused)
		assignIfSet(&settings.MonthlyBytes, change.MonthlyBytes)
		assignIfSet(&settings.HeartbeatSeconds, change.HeartbeatSeconds)
		assignIfSet(&settings.MaxMeteredBytes, change.MaxMeteredBytes)
		return settings
	}
	if err := validateSettings(applyChange(settings)); err != nil {
		return settings, protocol.Errorf(protocol.CodeInvalid, "%w", err)
	}
	// Release 3 would ignore a heartbeat interval or a metered limit, and erase it with the next change. It would refuse every download outside daily windows.
	if changed := applyChange(settings); changed.HeartbeatSeconds != 0 || changed.MaxMeteredBytes != 0 || slices.ContainsFunc(changed.Windows, window.NeedsRelease4) {
		if err := s.config.Metadata.Format.RequireUpgradedNodes(ctx, metadata.Release4FormatVersion); err != nil {
			return settings, err
		}
	}
	return s.settings.table.UpdateOnce(ctx, change.Site, func(settings protocol.UplinkSettings) (protocol.UplinkSettings, error) {
		_, err := s.listSites(ctx, change.Site)
		return applyChange(settings), err
	})
}

func assignIfSet[Value any](target, value *Value) {
	if value != nil {
		*target = *value
	}
}

func validateSettings(settings protocol.UplinkSettings) error {
	switch {
	case settings.BitsPerSecond != 0 && settings.BitsPerSecond < minBitsPerSecond:
		return fmt.Errorf("invalid rate of %d bit/s: expected at least %d, or 0 for no limit", settings.BitsPerSecond, minBitsPerSecond)
	case settings.MonthlyBytes < 0:
		return fmt.Errorf("invalid monthly budget of %d bytes: expected a positive size, or 0 for no limit", settings.MonthlyBytes)
	case settings.MaxMeteredBytes != 0 && settings.MaxMeteredBytes < protocol.MaxInlineBytes:
		return fmt.Errorf("invalid limit of %d bytes for a metered update: expected at least %d, or 0 for no limit", settings.MaxMeteredBytes, protocol.MaxInlineBytes)
	case settings.HeartbeatSeconds != 0 && (settings.HeartbeatSeconds < minHeartbeatSeconds || settings.HeartbeatSeconds > maxHeartbeatSeconds):
		return fmt.Errorf("invalid heartbeat interval of %d s: expected %d to %d, or 0 for the default", settings.HeartbeatSeconds, minHeartbeatSeconds, maxHeartbeatSeconds)
	}
	_, err := isInsideWindow(settings, time.Time{})
	return cmp.Or(window.CheckTimeZone(settings.TimeZone), err)
}

// isInsideWindow reports whether the windows of settings allow a download at now. It checks all of them.
func isInsideWindow(settings protocol.UplinkSettings, now time.Time) (bool, error) {
	set, err := window.ParseSet(settings.Windows, settings.TimeZone)
	return err == nil && set.HasTime(now), err
}

// SyncUplinkSettings makes GetUplinkPolicy reflect every change of settings that completed before the call.
func (s *Service) SyncUplinkSettings(ctx context.Context) error { return s.settings.mirror.Sync(ctx) }

// GetUplinkPolicy returns what site may download now on a metered connection, by this node's possibly stale state.
func (s *Service) GetUplinkPolicy(site string) protocol.UplinkPolicy {
	return s.GetSessionPolicy(site, false)
}

// GetSessionPolicy is GetUplinkPolicy without the budget and the limit of a metered update if isUnmetered.
func (s *Service) GetSessionPolicy(site string, isUnmetered bool) protocol.UplinkPolicy {
	settings := s.settings.mirror.Get(site)
	if !settings.Exists() {
		return protocol.UplinkPolicy{}
	}
	if isUnmetered {
		settings.Value.MonthlyBytes, settings.Value.MaxMeteredBytes = 0, 0
	}
	now := s.Now()
	return evaluateSettings(settings.Value, s.activity.sumActivity(site, now).MonthBytes, now)
}

// SubscribeToUplinkPolicy wakes watcher when the policy of site may have changed. Each check must call it again.
// Only a site with a window or a budget needs a timer.
func (s *Service) SubscribeToUplinkPolicy(watcher *notify.Watcher, site string) {
	if settings := s.settings.mirror.WatchRecord(watcher, site).Value; len(settings.Windows) > 0 || settings.MonthlyBytes > 0 {
		watcher.WakeAfter(policyCheckInterval)
	}
}

// CheckDownload refuses a robot while the policy of its site forbids downloads. A leader stops by itself, so the
// refusal asks it to wait for that policy. It accepts any other caller.
func (s *Service) CheckDownload(caller access.Principal, isUnmetered bool) error {
	if reason := s.GetSessionPolicy(caller.Site, isUnmetered).HoldReason; reason != "" {
		return &protocol.Error{Code: protocol.CodeOverloaded, Message: reason, RetryAfter: time.Second}
	}
	return nil
}

func evaluateSettings(settings protocol.UplinkSettings, monthBytes int64, now time.Time) protocol.UplinkPolicy {
	policy := protocol.UplinkPolicy{
		BitsPerSecond: settings.BitsPerSecond, HeartbeatInterval: time.Duration(settings.HeartbeatSeconds) * time.Second, MaxMeteredBytes: settings.MaxMeteredBytes,
	}
	isInside, _ := isInsideWindow(settings, now) // Stored settings are valid.
	switch {
	case settings.IsPaused:
		policy.HoldReason = "downloads are paused for this site"
	case settings.MonthlyBytes > 0 && monthBytes >= settings.MonthlyBytes:
		policy.HoldReason = "the monthly uplink budget is used up"
	case !isInside:
		policy.HoldReason = "outside the download window " + strings.Join(slices.Concat(settings.Windows, []string{cmp.Or(settings.TimeZone, "UTC")}), " ")
	case settings.MonthlyBytes > 0:
		policy.RemainingBytes = settings.MonthlyBytes - monthBytes
	}
	return policy
}
