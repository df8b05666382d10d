package testbed

import (
	"context"
	"crypto/tls"
	"net/http"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/wisp-registry/wisp/internal/client"
)

// ScrapeMetrics returns the counters and gauges of the node at endpoint by name, each summed over its labels.
func ScrapeMetrics(ctx context.Context, config client.Config, endpoint string) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+config.Token)
	response, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: config.Roots}, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()

	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	sums := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			sums[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return sums, err
}
