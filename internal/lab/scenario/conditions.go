package scenario

import (
	"context"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/link"
)

// Phase is one period of a link whose conditions vary.
type Phase struct {
	Seconds              float64 `toml:"seconds"`
	Mbps                 float64 `toml:"mbps"`
	ExtraRTTMilliseconds float64 `toml:"extra_rtt_ms"`
	LossPercent          float64 `toml:"loss_percent"`
	IsStalled            bool    `toml:"stall"`
	IsDown               bool    `toml:"outage"`
}

func (s LinkSettings) buildPhases() (phases []link.Phase) {
	for _, phase := range s.Phases {
		phases = append(phases, link.Phase{
			Duration: convertSeconds(phase.Seconds), BitsPerSecond: phase.Mbps * 1e6, Loss: phase.LossPercent / 100,
			ExtraDelay: convertSeconds(phase.ExtraRTTMilliseconds/1000) / 2, IsStalled: phase.IsStalled, IsDown: phase.IsDown,
		})
	}
	return phases
}

// startConditions starts the phases, roaming, rebinding and cross traffic of every site, which last until ctx ends.
func (r *runner) startConditions(ctx context.Context) error {
	for _, s := range r.sites {
		s.StartRoaming(ctx, link.Roaming{InRange: convertSeconds(s.group.LAN.InRangeSeconds), OutOfRange: convertSeconds(s.group.LAN.OutOfRangeSeconds)})
		if uplink := s.group.Uplink; uplink.UploadCount+uplink.DownloadCount > 0 {
			if err := link.StartCrossTraffic(ctx, s.Hosts()[0], r.testbed.Network.DataCenter().Hosts()[0], uplink.UploadCount, uplink.DownloadCount); err != nil {
				return err
			}
		}
		s.Uplink().RestartPhases()
		go s.rebindPeriodically(ctx)
	}
	return nil
}

func (r *runner) setUplinkRate(mbps float64) error {
	for _, s := range r.sites {
		s.down.BitsPerSecond = mbps * 1e6
		if err := s.Uplink().SetConditions(s.down, s.group.Uplink.buildConfig().Up); err != nil {
			return err
		}
	}
	return nil
}

func (s *site) rebindPeriodically(ctx context.Context) {
	for interval := convertSeconds(s.group.Uplink.RebindSeconds); interval > 0 && notify.Sleep(ctx, interval) == nil; {
		s.Uplink().DropConnections()
	}
}
