package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wisp-registry/wisp/internal/base/telemetry"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/webhook"
)

const (
	// replicationSurveyTimeout is below the default scrape timeout of Prometheus.
	replicationSurveyTimeout = 6 * time.Second
	// A survey asks every node about every pack. Its result is reused for surveyReuseFactor times its duration, up to maxSurveyAge.
	surveyReuseFactor = 30
	maxSurveyAge      = time.Minute
)

// replicationSurvey caches the result of packstore.Store.SummarizeReplication. It is safe for concurrent use.
type replicationSurvey struct {
	mutex      sync.Mutex
	summary    packstore.ReplicationSummary
	expiryTime time.Time
}

func (s *replicationSurvey) getSummary(ctx context.Context, packs *packstore.Store) (packstore.ReplicationSummary, error) {
	ctx, cancel := context.WithTimeout(ctx, replicationSurveyTimeout)
	defer cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()

	if startTime := time.Now(); startTime.After(s.expiryTime) {
		summary, err := packs.SummarizeReplication(ctx)
		if err != nil {
			return summary, err
		}
		s.summary, s.expiryTime = summary, time.Now().Add(min(surveyReuseFactor*time.Since(startTime), maxSurveyAge))
	}
	return s.summary, nil
}

// registerMetricsRoute serves the gauges of the fleet, the webhooks and the storage. They are absent without a quorum.
func (n *Node) registerMetricsRoute(router *access.Router, webhooks *webhook.Service) {
	var survey replicationSurvey
	router.Handle(telemetry.MetricsPattern, protocol.ScopeFleet, telemetry.NewMetricsHandler(func(ctx context.Context, gauges *telemetry.Gauges) {
		n.fleet.ReadGauges(ctx, gauges)
		webhooks.ReadGauges(ctx, gauges)
		if summary, err := survey.getSummary(ctx, n.Packs); err == nil {
			n.addStorageGauges(gauges, summary)
		}
	}))
}

func (n *Node) addStorageGauges(gauges *telemetry.Gauges, summary packstore.ReplicationSummary) {
	gauges.Add("wisp_registry_packs", "Packs that the registry stores.", int64(summary.PackCount), nil)
	gauges.Add("wisp_registry_pack_bytes", "Size of one replica of each pack.", summary.PackBytes, nil)
	gauges.Add("wisp_registry_packs_under_replicated", "Packs with too few replicas on the nodes that answer.", int64(summary.UnderReplicatedCount), nil)
	gauges.Add("wisp_registry_packs_unavailable", "Packs without a replica on the nodes that answer.", int64(summary.UnavailableCount), nil)
	for _, node := range n.member.ListNodes() {
		labels := prometheus.Labels{"node": node.Name}
		gauges.AddFlag("wisp_registry_node_unreachable", "Whether a node that holds replicas does not answer.", slices.Contains(summary.UnreachableNodes, node.Name), labels)
		gauges.AddFlag("wisp_registry_node_full", "Whether a node's disk is nearly full, or refuses writes.", slices.Contains(summary.FullNodes, node.Name), labels)
	}
}
