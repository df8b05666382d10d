// Package fleet keeps what site leaders report about their robots.
package fleet

import (
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// siteRecord is the last reported state of a site's robots. It is written only when that state changes.
type siteRecord struct {
	Robots map[string]protocol.RobotState `cbor:"1,keyasint,omitempty"`
}

// Service is safe for concurrent use.
type Service struct {
	table *metadata.Table[siteRecord]
}

// NewService returns a Service over store.
func NewService(store *metadata.Store) *Service {
	return &Service{table: metadata.NewTable[siteRecord](store, "site-status")}
}

// RegisterRoutes serves the fleet's status.
func (s *Service) RegisterRoutes(router *access.Router) {
	access.Register(router, protocol.GetFleetStatus, s.getStatus)
}

// ReportStatus replaces the state of the robots that groups names.
func (s *Service) ReportStatus(ctx context.Context, site string, groups []protocol.StatusGroup) error {
	_, err := s.table.Update(ctx, site, func(record siteRecord) siteRecord {
		if record.Robots == nil {
			record.Robots = map[string]protocol.RobotState{}
		}
		for _, group := range groups {
			for _, robot := range group.Robots {
				record.Robots[robot] = group.State
			}
		}
		return record
	})
	return err
}

func (s *Service) getStatus(ctx context.Context, _ protocol.Empty) (protocol.FleetStatus, error) {
	records, _, err := s.table.List(ctx, "")
	status := protocol.FleetStatus{Robots: []protocol.RobotStatus{}}
	for _, record := range records {
		for _, name := range slices.Sorted(maps.Keys(record.Value.Robots)) {
			status.Robots = append(status.Robots, protocol.RobotStatus{Name: name, Site: record.Key, RobotState: record.Value.Robots[name]})
		}
	}
	return status, err
}
