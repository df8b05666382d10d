package fleet

import (
	"net/http"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// EdgeTraffic is the traffic of one caller that an edge has measured since its previous report.
type EdgeTraffic struct {
	Site      string `cbor:"1,keyasint"`
	Robot     string `cbor:"2,keyasint,omitempty"`
	ByteCount int64  `cbor:"3,keyasint"`
	// ReceiveAge is the time since the caller's latest data, or nil if that is unknown. It needs no common clock.
	ReceiveAge *time.Duration `cbor:"4,keyasint,omitempty"`
	// UnmeteredBytes is a part of ByteCount.
	UnmeteredBytes int64 `cbor:"5,keyasint,omitempty"`
}

// Add returns the sum of other and t, which is zero or of the same caller.
func (t EdgeTraffic) Add(other EdgeTraffic) EdgeTraffic {
	other.ByteCount += t.ByteCount
	other.UnmeteredBytes += t.UnmeteredBytes
	if t.ReceiveAge != nil && (other.ReceiveAge == nil || *t.ReceiveAge < *other.ReceiveAge) {
		other.ReceiveAge = t.ReceiveAge
	}
	return other
}

// ObserveResponse is ObserveRequest for a forwarded request, whose caller is known only once its body has been read.
func (m *Meter) ObserveResponse(writer http.ResponseWriter, request *http.Request, caller access.Principal) http.ResponseWriter {
	traffic := m.getTraffic(request.Context(), caller)
	traffic.countRequest(request, int(max(request.ContentLength, 0)))
	return countingWriter{writer, traffic}
}

// TakeEdgeTraffic returns the traffic since the previous call. It must not run concurrently with itself.
func (m *Meter) TakeEdgeTraffic() (traffic []EdgeTraffic) {
	for _, sample := range m.takeSamples() {
		current := EdgeTraffic{Site: sample.site, Robot: sample.robot, ByteCount: sample.byteCount, UnmeteredBytes: sample.unmeteredBytes}
		if !sample.receiveTime.IsZero() {
			current.ReceiveAge = new(time.Since(sample.receiveTime))
		}
		traffic = append(traffic, current)
	}
	return traffic
}

// RecordEdgeTraffic adds traffic to the activity of sites, as if this node had measured it.
func (s *Service) RecordEdgeTraffic(traffic []EdgeTraffic) {
	var samples []trafficSample
	for _, current := range traffic {
		sample := trafficSample{site: current.Site, byteCount: current.ByteCount, unmeteredBytes: min(max(current.UnmeteredBytes, 0), current.ByteCount)}
		if current.ReceiveAge != nil {
			sample.receiveTime = time.Now().Add(-max(*current.ReceiveAge, 0))
		}
		if reporter, found := s.edgeReporters.Load(callerID{current.Site, current.Robot}); found {
			sample.reporter = reporter.(*Reporter)
		}
		if protocol.ValidateName("site", sample.site) == nil && sample.byteCount > 0 {
			samples = append(samples, sample)
		}
	}
	s.recordSamples(samples)
}
