package fleet

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wisp-registry/wisp/internal/base/telemetry"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var uplinkByteCounter = promauto.With(telemetry.SiteCounters).NewCounterVec(prometheus.CounterOpts{
	Name: "wisp_site_uplink_bytes_total", Help: "IP bytes between this node and a site, in both directions.",
}, []string{"site"})

// ReadGauges reports the whole fleet, so every node gives the same values.
func (s *Service) ReadGauges(ctx context.Context, gauges *telemetry.Gauges) {
	// Without quorum the gauges are absent.
	status, _ := s.GetStatus(ctx, protocol.FleetQuery{Detail: protocol.DetailSites})
	for _, tag := range status.Tags {
		labels := prometheus.Labels{"tag": tag.Tag.String()}
		gauges.Add("wisp_tag_robots", "Robots that follow a tag.", int64(tag.FollowerCount), labels)
		gauges.Add("wisp_tag_robots_behind", "Robots that are neither ready nor waiting with their site's version of a tag, or start a withdrawn one.", int64(tag.BehindCount), labels)
		gauges.Add("wisp_tag_robots_waiting", "Robots that hold their site's version of a tag, and may not yet restart with it.", int64(tag.WaitingCount), labels)
		gauges.Add("wisp_tag_robots_inactive", "Robots that are ready with their site's version of a tag, but start another.", int64(tag.InactiveCount), labels)
		gauges.Add("wisp_tag_robots_withdrawn", "Robots that start a withdrawn version of a tag.", int64(tag.WithdrawnCount), labels)
		gauges.Add("wisp_tag_robots_failed", "Robots on which their site's version of a tag has failed.", int64(tag.FailedFollowerCount), labels)
		gauges.AddFlag("wisp_rollout_paused", "Whether the rollout of a tag is paused, by an operator or by failures.", tag.Event.Rollout.IsPaused, labels)
		gauges.AddFlag("wisp_tag_rollout_failed", "Whether the registry has paused the staged rollout of a tag.", tag.Event.Rollout.PauseReason != "", labels)
		s.addStageGauges(ctx, gauges, tag.Event, labels)
	}

	for _, site := range status.Sites {
		labels := prometheus.Labels{"site": site.Name}
		gauges.Add("wisp_site_robots", "Robots that are enrolled at a site.", int64(site.RobotCount), labels)
		gauges.AddFlag("wisp_site_offline", "Whether no robot of a site is in contact, so that its other gauges describe the past.", site.IsOffline, labels)
		gauges.Add("wisp_site_last_contact_timestamp_seconds", "Time of the last packet from a site.", site.ContactTime, labels)
		gauges.AddFlag("wisp_site_stalled", "Whether a robot of a site reports a stall.", site.StallReason != "", labels)
		gauges.AddFlag("wisp_site_downloading", "Whether a site reports a running download.", site.Download != nil, labels)
		gauges.Add("wisp_site_month_uplink_bytes", "IP bytes of a site in the current UTC month.", site.MonthUplinkBytes, labels)
		if budget := s.settings.mirror.Get(site.Name).Value.MonthlyBytes; budget > 0 {
			gauges.Add("wisp_site_budget_bytes", "Monthly uplink budget of a site that has one.", budget, labels)
		}
	}
}
