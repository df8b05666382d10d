package access

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

var requestDurations = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name: "wisp_registry_request_duration_seconds", Help: "Time to answer a request, authentication included.",
}, []string{"route", "code"})

// measureRequests records the requests of one route. The pattern "/" only leads to another Router.
func measureRequests(pattern string, handler http.HandlerFunc) http.Handler {
	if pattern == "/" {
		return handler
	}
	return promhttp.InstrumentHandlerDuration(requestDurations.MustCurryWith(prometheus.Labels{"route": pattern}), handler)
}
