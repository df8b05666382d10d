// Package fleet keeps what site leaders report about their robots, meters each site's uplink, and lets
// operators stage rollouts and limit downloads. See docs/fleet.md.
package fleet

import (
	"context"
	"errors"
	"log/slog"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/telemetry"
	"github.com/wisp-registry/wisp/internal/transport"
)

// Service is safe for concurrent use.
type Service struct {
	store    *metadata.Store
	nodeName string
	logger   *slog.Logger
	sites    mirroredTable[siteRecord]
	settings mirroredTable[protocol.UplinkSettings]
	// activity has one record per registry node, so the rate of writes does not grow with the fleet.
	activity mirroredTable[map[string]siteActivity]
	meter    *meter
}

type mirroredTable[Value any] struct {
	table  *metadata.Table[Value]
	mirror *metadata.Mirror[Value]
}

func (t *mirroredTable[Value]) openTable(ctx context.Context, store *metadata.Store, name string) (err error) {
	t.table = metadata.NewTable[Value](store, name)
	t.mirror, err = metadata.NewMirror(ctx, t.table)
	return err
}

// NewService returns the Service of one node. ctx bounds only the call.
func NewService(ctx context.Context, store *metadata.Store, nodeName string, logger *slog.Logger) (*Service, error) {
	s := &Service{store: store, nodeName: nodeName, logger: logger}
	if err := errors.Join(s.sites.openTable(ctx, store, "site-status"), s.settings.openTable(ctx, store, "site-uplinks"), s.activity.openTable(ctx, store, "site-activity")); err != nil {
		return nil, err
	}
	s.meter = newMeter(s.activity.mirror.Get(nodeName).Value)
	return s, nil
}

// RegisterRoutes serves status, rollouts and uplink settings.
func (s *Service) RegisterRoutes(router *access.Router) {
	access.Register(router, protocol.GetFleetStatus, func(ctx context.Context, _ protocol.Empty) (protocol.FleetStatus, error) { return s.GetStatus(ctx) })
	access.Register(router, protocol.GetRolloutStatus, s.getRolloutStatus)
	access.Register(router, protocol.ChangeRollout, s.changeRollout)
	access.Register(router, protocol.ChangeUplinkSettings, s.changeUplinkSettings)
	router.Handle(telemetry.MetricsPattern, protocol.ScopeFleet, telemetry.NewMetricsHandler(s.readGauges))
	router.ObserveRequests(func(ctx context.Context) {
		if site, socket := access.GetPrincipal(ctx).Site, transport.GetSocket(ctx); site != "" && socket != nil {
			s.meter.addSocket(site, socket)
		}
	})
}
