package testbed

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/wisp-registry/wisp/internal/client"
)

// ScrapeMetrics returns the metrics of the node at endpoint, as ParseMetrics does.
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
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	return ParseMetrics(content)
}

// ParseMetrics returns the counters and gauges in content by name, each summed over its labels. A histogram yields
// NAME_count and NAME_sum, each followed by a space and the label "route" if it has one.
func ParseMetrics(content []byte) (map[string]float64, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(content))
	sums := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			histogram := metric.GetHistogram()
			if histogram == nil {
				sums[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
				continue
			}
			var suffix string
			for _, label := range metric.GetLabel() {
				if label.GetName() == "route" {
					suffix = " " + label.GetValue()
				}
			}
			sums[name+"_count"+suffix] += float64(histogram.GetSampleCount())
			sums[name+"_sum"+suffix] += histogram.GetSampleSum()
		}
	}
	return sums, err
}
