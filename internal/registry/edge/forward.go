package edge

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/fleet"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// maxReplayedBodySize covers a site's ordinary requests, which therefore outlast the failure of a core node.
	maxReplayedBodySize = 256 << 10
	// maxBufferingCount bounds the bodies that are read before a core node has checked their tokens. Further requests get one attempt.
	maxBufferingCount = 512
)

// forwarder passes requests to core nodes, which authorize them by their own tokens. It is safe for concurrent use.
type forwarder struct {
	cores                        *coreSet
	meter                        *fleet.Meter
	proxy                        httputil.ReverseProxy
	requestSlots, bufferingSlots chan struct{}
	// connectionIDs maps the lifetime of each connection of a push to its connectionHeader.
	connectionIDs sync.Map
}

func newForwarder(cores *coreSet, meter *fleet.Meter) *forwarder {
	f := &forwarder{cores: cores, meter: meter, requestSlots: make(chan struct{}, transport.GetClientLimit()), bufferingSlots: make(chan struct{}, maxBufferingCount)}
	f.proxy = httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.Header.Set(clientHeader, request.In.RemoteAddr)
			request.Out.Header.Del(roundTripHeader)
			f.setConnectionHeader(request.Out)
		},
		Transport:    roundTripFunc(f.sendRequest),
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) { protocol.WriteError(writer, err) },
		ErrorLog:     slog.NewLogLogger(cores.config.Logger.Handler(), slog.LevelDebug),
	}
	return f
}

func (f *forwarder) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	select {
	case f.requestSlots <- struct{}{}:
		defer func() { <-f.requestSlots }()
	default:
		protocol.WriteError(writer, protocol.Errorf(protocol.CodeUnavailable, "edge is at its limit of %d forwarded requests", cap(f.requestSlots)))
		return
	}
	writer.Header()["Date"] = nil // The response has the core node's, if any.
	f.proxy.ServeHTTP(&meteredWriter{ResponseWriter: writer, request: request, meter: f.meter}, request)
}

// sendRequest repeats on further core nodes only what the client would itself repeat: reads, and the calls of Wisp's client.
func (f *forwarder) sendRequest(request *http.Request) (response *http.Response, err error) {
	body, isReplayable, err := f.bufferBody(request)
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "read the request: %w", err)
	}
	cores := f.cores.rankUpstreams(request.Header.Get("Authorization"))
	if !isReplayable {
		cores = cores[:min(len(cores), 1)]
	}

	err = f.cores.checkHealth()
	for index, core := range cores {
		attempt := request.Clone(request.Context())
		if len(body) > 0 {
			attempt.Body = io.NopCloser(bytes.NewReader(body))
		}
		if response, err = sendToUpstream(attempt, core); err != nil {
			continue
		}
		if response.StatusCode != http.StatusServiceUnavailable || index == len(cores)-1 {
			return response, nil
		}
		_ = response.Body.Close() // The refusal is discarded.
	}
	return nil, protocol.Errorf(protocol.CodeUnavailable, "forward the request: %v", err)
}

func (f *forwarder) bufferBody(request *http.Request) (body []byte, isReplayable bool, err error) {
	isRepeatable := request.UserAgent() == protocol.UserAgent || request.Method == http.MethodGet || request.Method == http.MethodHead
	if !isRepeatable || request.ContentLength < 0 || request.ContentLength > maxReplayedBodySize {
		return nil, false, nil
	}
	if request.Body == nil {
		return nil, true, nil
	}
	select {
	case f.bufferingSlots <- struct{}{}:
		defer func() { <-f.bufferingSlots }()
		body, err = io.ReadAll(request.Body)
		return body, true, err
	default:
		return nil, false, nil
	}
}

func sendToUpstream(request *http.Request, core *upstream) (*http.Response, error) {
	ctx, cancel := core.withLifetime(request.Context(), classBulk)
	request.URL.Scheme, request.URL.Host = "https", strings.TrimPrefix(core.node.Endpoint, "https://")
	response, err := core.getTransport(classBulk).RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel()
		return nil, err
	}
	response.Body = cancelingBody{response.Body, cancel}
	return response, nil
}

// cancelingBody cancels its request first, because Close would wait for a client that has not finished its own body.
type cancelingBody struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b cancelingBody) Close() error {
	b.cancel()
	return b.ReadCloser.Close()
}

// meteredWriter charges a forwarded request to the caller that the core node names in its response.
type meteredWriter struct {
	http.ResponseWriter
	request *http.Request
	meter   *fleet.Meter
}

func (w *meteredWriter) WriteHeader(statusCode int) {
	if caller, found := access.ParseCallerHeader(w.Header()); found {
		w.Header().Del(access.CallerHeader)
		w.ResponseWriter = w.meter.ObserveResponse(w.ResponseWriter, w.request, caller)
	}
	w.ResponseWriter.WriteHeader(statusCode)
}

// Unwrap serves http.ResponseController.
func (w *meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
