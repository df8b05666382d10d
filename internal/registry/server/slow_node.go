package server

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"github.com/wisp-registry/wisp/internal/base/detach"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/planner"
)

// errSlowNode is the cause with which serveUnlessSlow cancels a request.
var errSlowNode = errors.New("the client should use a faster node")

func (n *Node) checkSpeed() error { return context.Cause(n.member.WatchSpeed()) }

// serveUnlessSlow refuses request if speed ends before the response begins, and the caller will try another node.
// Every other request is executed however slow the node is: OCI clients and browsers have only one address.
func serveUnlessSlow(speed context.Context, handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	hasOtherNode := request.UserAgent() == protocol.UserAgent && request.Header.Get(protocol.SlowNodeHeader) == ""
	if !hasOtherNode && !planner.IsJobRequest(request) {
		handler.ServeHTTP(writer, request)
		return
	}

	if speed.Err() == nil {
		ctx, cancel := context.WithCancelCause(request.Context())
		defer detach.CleanUp(ctx, func() { cancel(nil) })
		beginResponse := sync.OnceValue(context.AfterFunc(speed, func() { cancel(errSlowNode) }))
		defer beginResponse()

		handler.ServeHTTP(refusableWriter{ResponseWriter: writer, beginResponse: beginResponse}, request.WithContext(ctx))
		if beginResponse() {
			return
		}
	}

	clear(writer.Header())
	writer.Header().Set(protocol.SlowNodeHeader, "1")
	protocol.WriteError(writer, protocol.Errorf(protocol.CodeUnavailable, "%w", context.Cause(speed)))
}

// refusableWriter discards the response of a handler that was canceled before its first write.
type refusableWriter struct {
	http.ResponseWriter
	// beginResponse reports whether the handler has not been canceled. It then never will be.
	beginResponse func() bool
}

func (w refusableWriter) WriteHeader(statusCode int) {
	if w.beginResponse() {
		w.ResponseWriter.WriteHeader(statusCode)
	}
}

func (w refusableWriter) Write(data []byte) (int, error) {
	if !w.beginResponse() {
		return 0, errSlowNode
	}
	return w.ResponseWriter.Write(data)
}

// FlushError and Unwrap serve http.ResponseController.
func (w refusableWriter) FlushError() error {
	if !w.beginResponse() {
		return errSlowNode
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w refusableWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
