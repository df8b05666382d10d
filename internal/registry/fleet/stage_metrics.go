package fleet

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wisp-registry/wisp/internal/base/telemetry"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// addStageGauges adds none for a tag without a protocol.StagePlan.
func (s *Service) addStageGauges(ctx context.Context, gauges *telemetry.Gauges, event protocol.TagEvent, labels prometheus.Labels) {
	plan := event.StagePlan
	if plan == nil {
		return
	}
	gauges.Add("wisp_rollout_stage", "The latest stage of a tag's rollout that has begun, from 1.", int64(plan.StageIndex+1), labels)
	gauges.AddFlag("wisp_rollout_rolled_back", "Whether the registry has rolled the latest rollout of a tag back.", plan.State == protocol.StagesRolledBack, labels)
	if soak, err := s.describeSoak(ctx, event); err == nil && soak != nil {
		isBlocked := !event.Rollout.IsPaused && (!soak.IsMet() || soak.Refusal != "")
		gauges.AddFlag("wisp_rollout_stage_blocked", "Whether too few robots are healthy for the soak of a stage, or were when their sites were last asked.", isBlocked, labels)
	}
}
