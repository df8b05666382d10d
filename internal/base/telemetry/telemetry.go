// Package telemetry serves Prometheus metrics and health endpoints. Counters are package-level variables in the
// default Prometheus registry; gauges are read from a component's state at each scrape.
package telemetry

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
)

// The http.ServeMux patterns of the endpoints.
const (
	MetricsPattern   = "GET /metrics"
	LivenessPattern  = "GET /healthz"
	ReadinessPattern = "GET /readyz"
)

// Gauges collects the gauges of one scrape.
type Gauges struct{ metrics []prometheus.Metric }

// Add records one value. labels may be nil.
func (g *Gauges) Add(name, help string, value int64, labels prometheus.Labels) {
	g.metrics = append(g.metrics, prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, float64(value)))
}

// AddFlag records a condition as 0 or 1.
func (g *Gauges) AddFlag(name, help string, isSet bool, labels prometheus.Labels) {
	var value int64
	if isSet {
		value = 1
	}
	g.Add(name, help, value, labels)
}

// NewMetricsHandler serves the gauges that readGauges adds, and the metrics of the default registry whose names
// have none of omittedPrefixes.
func NewMetricsHandler(readGauges func(context.Context, *Gauges), omittedPrefixes ...string) http.Handler {
	defaultMetrics := prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := prometheus.DefaultGatherer.Gather()
		return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
			return slices.ContainsFunc(omittedPrefixes, func(prefix string) bool { return strings.HasPrefix(family.GetName(), prefix) })
		}), err
	})

	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var gauges Gauges
		readGauges(request.Context(), &gauges)
		registry := prometheus.NewRegistry()
		registry.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
			for _, metric := range gauges.metrics {
				output <- metric
			}
		}))
		promhttp.HandlerFor(prometheus.Gatherers{defaultMetrics, registry}, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
	})
}

// LivenessHandler answers for as long as the process serves HTTP.
var LivenessHandler = NewReadinessHandler(func(context.Context) error { return nil })

// NewReadinessHandler answers 200, or 503 with the error of check.
func NewReadinessHandler(check func(context.Context) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := check(request.Context()); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
}
