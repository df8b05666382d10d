package server

import (
	"net/http"
	"time"

	"github.com/wisp-registry/wisp/internal/base/batch"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// sessionStartsPerCore keeps a core busy: a start needs about 3 ms of it, and waits up to a second for the commit of its lease.
	sessionStartsPerCore = 256
	// maxSessionStartDuration lets a node start that many sessions each second, however long their probes take.
	maxSessionStartDuration = time.Second
)

// limitSessionStarts bounds the sessions that have not begun their response. After a failure, all sessions of another
// node arrive at once, and would otherwise delay Raft, polls and credit checks.
func limitSessionStarts(handler http.Handler) http.Handler {
	limiter := batch.NewLimiter(sessionStartsPerCore, maxSessionStartDuration)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == protocol.OpenSession.Path {
			release, err := limiter.AcquireSlot(request.Context())
			if err != nil {
				protocol.WriteError(writer, err)
				return
			}
			defer release()
			writer = refusableWriter{ResponseWriter: writer, beginResponse: func() bool { release(); return true }}
		}
		handler.ServeHTTP(writer, request)
	})
}
