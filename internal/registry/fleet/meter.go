package fleet

import (
	"context"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/transport"
)

// requestOverheadBytes estimates the headers and packets of one request on a shared connection.
const requestOverheadBytes = 200

// Meter attributes the traffic of this node's connections to sites. A connection with one caller is charged with the
// kernel's count of IP bytes. On one that an HTTP load balancer shares, each caller is charged with its own payload.
type Meter struct {
	mutex   sync.Mutex
	sockets map[*transport.Socket]*meteredSocket
}

type meteredSocket struct {
	// callers has an entry without a site for all callers that are not robots.
	callers   map[callerID]*callerTraffic
	byteCount int64
}

type callerID struct{ site, robot string }

// callerTraffic is the traffic of one caller on one connection.
type callerTraffic struct {
	// payloadBytes and hasReceived cover the time since the previous poll.
	payloadBytes atomic.Int64
	hasReceived  atomic.Bool
	// isUnmetered reports that the caller's latest request had protocol.UnmeteredHeader.
	isUnmetered atomic.Bool
	// reporter is that of the caller's latest session on the connection, or nil.
	reporter atomic.Pointer[Reporter]
}

// getTraffic returns the counters of caller on the connection of the request that ctx belongs to.
func (m *Meter) getTraffic(ctx context.Context, caller access.Principal) *callerTraffic {
	socket, id := transport.GetSocket(ctx), callerID{caller.Site, caller.Robot}
	if socket == nil {
		return &callerTraffic{}
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sockets == nil {
		m.sockets = map[*transport.Socket]*meteredSocket{}
	}
	if m.sockets[socket] == nil {
		m.sockets[socket] = &meteredSocket{callers: map[callerID]*callerTraffic{}}
	}
	callers := m.sockets[socket].callers
	if callers[id] == nil {
		callers[id] = &callerTraffic{}
	}
	return callers[id]
}

// ObserveRequest is the observer of access.Router.ObserveRequests.
func (m *Meter) ObserveRequest(writer http.ResponseWriter, request *http.Request) http.ResponseWriter {
	caller := access.GetPrincipal(request.Context())
	if caller.Scope == protocol.ScopeNode || caller.Scope == "" {
		return writer
	}
	traffic := m.getTraffic(request.Context(), caller)
	if caller.Site == "" {
		return writer
	}

	traffic.countRequest(request, 0)
	request.Body = countingBody{request.Body, traffic}
	return countingWriter{writer, traffic}
}

func (t *callerTraffic) countRequest(request *http.Request, bodyBytes int) {
	t.isUnmetered.Store(request.Header.Get(protocol.UnmeteredHeader) != "")
	t.countReceived(requestOverheadBytes + bodyBytes)
}

func (t *callerTraffic) countReceived(byteCount int) {
	if byteCount > 0 {
		t.payloadBytes.Add(int64(byteCount))
		t.hasReceived.Store(true)
	}
}

type countingBody struct {
	io.ReadCloser
	traffic *callerTraffic
}

func (b countingBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.traffic.countReceived(count)
	return count, err
}

type countingWriter struct {
	http.ResponseWriter
	traffic *callerTraffic
}

func (w countingWriter) Write(data []byte) (int, error) {
	count, err := w.ResponseWriter.Write(data)
	w.traffic.payloadBytes.Add(int64(count))
	return count, err
}

// Unwrap serves http.ResponseController.
func (w countingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// trafficSample is the traffic of one caller since the previous poll.
type trafficSample struct {
	site, robot string
	// unmeteredBytes is a part of byteCount.
	byteCount, unmeteredBytes int64
	// receiveTime is that of the caller's latest data, or zero if it is unknown.
	receiveTime time.Time
	reporter    *Reporter
}

// takeSamples must not run concurrently with itself. It makes no system call under the mutex, which each request needs.
func (m *Meter) takeSamples() (samples []trafficSample) {
	m.mutex.Lock()
	sockets := slices.Collect(maps.Keys(m.sockets))
	m.mutex.Unlock()

	for _, socket := range sockets {
		samples = m.appendSamples(samples, socket)
	}
	return samples
}

func (m *Meter) appendSamples(samples []trafficSample, socket *transport.Socket) []trafficSample {
	byteCount, isOpen := socket.CountIPBytes()
	m.mutex.Lock()
	defer m.mutex.Unlock()

	metered := m.sockets[socket]
	for caller, traffic := range metered.callers {
		sample := trafficSample{site: caller.site, robot: caller.robot, byteCount: traffic.payloadBytes.Swap(0), reporter: traffic.reporter.Load()}
		if traffic.hasReceived.Swap(false) {
			sample.receiveTime = time.Now()
		}
		if len(metered.callers) == 1 {
			sample.byteCount, sample.receiveTime = byteCount-metered.byteCount, socket.GetLastReceiveTime()
		}
		if traffic.isUnmetered.Load() {
			sample.unmeteredBytes = sample.byteCount
		}
		if sample.site != "" && sample.byteCount > 0 {
			samples = append(samples, sample)
		}
	}
	if metered.byteCount = byteCount; !isOpen {
		delete(m.sockets, socket)
	}
	return samples
}

// pollSockets adds the traffic since the previous call to the activity of sites.
func (s *Service) pollSockets(context.Context) { s.recordSamples(s.meter.takeSamples()) }

func (s *Service) recordSamples(samples []trafficSample) {
	now := s.Now()
	month := formatMonth(now)
	for _, sample := range samples {
		var contactTime int64
		if !sample.receiveTime.IsZero() {
			contactTime = now.Add(-time.Since(sample.receiveTime)).Unix()
		}

		uplinkByteCounter.WithLabelValues(sample.site).Add(float64(sample.byteCount))
		s.activity.updateSite(sample.site, func(activity *siteActivity) {
			activity.addBytes(sample.byteCount, month)
			activity.MonthBytes -= sample.unmeteredBytes
			activity.pruneMonths(s.getArchiveUptime())
			activity.ContactTime = max(validateTime(activity.ContactTime, now), contactTime)
		})
		if sample.reporter != nil && contactTime != 0 {
			sample.reporter.recordContact(contactTime)
		}
	}
}
