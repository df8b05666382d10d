// Package telemetry serves Prometheus metrics and health endpoints. Counters are package-level variables in the
// default Prometheus registry; gauges are read from a component's state at each scrape.
package telemetry

import (
	"context"
	"errors"
	"fmt"
	"maps"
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

// SiteCounters has the counters with a value for each site. Gathering 50,000 of them takes half a CPU second, so the debug socket omits them.
var SiteCounters = prometheus.NewRegistry()

// Gauges collects the gauges of one scrape. A node has several for each site, so they bypass the checks of a prometheus.Registry.
type Gauges struct {
	families map[string]*dto.MetricFamily
	// labelPairs is the form of labels, which consecutive gauges share.
	labels     prometheus.Labels
	labelPairs []*dto.LabelPair
}

// Add records one value. labels may be nil, and must differ from those of the earlier values of name.
func (g *Gauges) Add(name, help string, value int64, labels prometheus.Labels) {
	if !maps.Equal(labels, g.labels) {
		g.labels, g.labelPairs = maps.Clone(labels), nil
		for _, label := range slices.Sorted(maps.Keys(labels)) {
			g.labelPairs = append(g.labelPairs, &dto.LabelPair{Name: new(label), Value: new(labels[label])})
		}
	}
	if g.families == nil {
		g.families = map[string]*dto.MetricFamily{}
	}
	family := g.families[name]
	if family == nil {
		family = &dto.MetricFamily{Name: new(name), Help: new(help), Type: dto.MetricType_GAUGE.Enum()}
		g.families[name] = family
	}
	family.Metric = append(family.Metric, &dto.Metric{Label: g.labelPairs, Gauge: &dto.Gauge{Value: new(float64(value))}})
}

// AddFlag records a condition as 0 or 1.
func (g *Gauges) AddFlag(name, help string, isSet bool, labels prometheus.Labels) {
	var value int64
	if isSet {
		value = 1
	}
	g.Add(name, help, value, labels)
}

// NewMetricsHandler serves the gauges that readGauges adds, and the metrics of the default registry and SiteCounters whose names
// have none of omittedPrefixes.
func NewMetricsHandler(readGauges func(context.Context, *Gauges), omittedPrefixes ...string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var gauges Gauges
		readGauges(request.Context(), &gauges)
		gatherMetrics := func() ([]*dto.MetricFamily, error) {
			families, err := prometheus.DefaultGatherer.Gather()
			siteFamilies, siteErr := SiteCounters.Gather()
			families, err = append(families, siteFamilies...), errors.Join(err, siteErr)
			families = slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
				return slices.ContainsFunc(omittedPrefixes, func(prefix string) bool { return strings.HasPrefix(family.GetName(), prefix) })
			})
			families = slices.AppendSeq(families, maps.Values(gauges.families))
			slices.SortFunc(families, func(left, right *dto.MetricFamily) int { return strings.Compare(left.GetName(), right.GetName()) })
			return families, err
		}
		promhttp.HandlerFor(prometheus.GathererFunc(gatherMetrics), promhttp.HandlerOpts{}).ServeHTTP(writer, request)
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
