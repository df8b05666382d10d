package fleet

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/telemetry"
)

var uplinkByteCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "wisp_site_uplink_bytes_total", Help: "IP bytes between this node and a site, in both directions.",
}, []string{"site"})

// readGauges reports the whole fleet, so every node gives the same values.
func (s *Service) readGauges(ctx context.Context, gauges *telemetry.Gauges) {
	status, _ := s.GetStatus(ctx, protocol.FleetQuery{}) // Without quorum the gauges are absent.
	for _, site := range status.Sites {
		labels := prometheus.Labels{"site": site.Name}
		gauges.Add("wisp_site_robots", "Robots that are enrolled at a site.", int64(site.RobotCount), labels)
		gauges.Add("wisp_site_last_contact_timestamp_seconds", "Time of the last packet from a site.", site.ContactTime, labels)
		gauges.AddFlag("wisp_site_stalled", "Whether a robot of a site reports a stall.", site.StallReason != "", labels)
		gauges.AddFlag("wisp_site_downloading", "Whether a site reports a running download.", site.Download != nil, labels)
	}
}
