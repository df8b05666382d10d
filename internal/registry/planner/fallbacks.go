package planner

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// The values of the label of fallbackCounter.
const (
	fallbackStagePlan   = "plan"
	fallbackStageBundle = "bundle"
	fallbackStageJob    = "job"
)

var fallbackCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "wisp_registry_encoding_fallbacks_total", Help: "Files, sections and jobs that a limit or a failure gave a larger encoding on this node.",
}, []string{"stage"})

// A series that appeared only with its first fallback would show no increase for that.
func init() {
	for _, stage := range []string{fallbackStagePlan, fallbackStageBundle, fallbackStageJob} {
		fallbackCounter.WithLabelValues(stage)
	}
}

// searchSource is encodeFromSource for the packs, with the summaries of earlier searches. A failed temporary file fails the search,
// because its larger result would be cached.
func searchSource[T any](ctx context.Context, s *Service, search func(context.Context, object.Source) (T, error)) (T, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return encodeFromSource(ctx, s.config.Packs, func(ctx context.Context, source object.Source) (T, error) {
		resources := recipe.Resources{Summaries: s.summaries, SpoolDirectory: s.config.SpoolDirectory, ReportFallback: func(cause error) {
			if errors.Is(cause, scratch.ErrTemporaryFile) {
				cancel(cause)
			} else if ctx.Err() == nil {
				fallbackCounter.WithLabelValues(fallbackStagePlan).Inc()
				s.config.Logger.Warn("plan uses a fallback encoding", "cause", cause)
			}
		}}
		return search(ctx, resources.WrapSource(source))
	})
}
