package server

import (
	"net/http"
	"time"

	"github.com/wisp-registry/wisp/internal/base/batch"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxSessionStartDuration lets a node start at least 64 sessions a second for each core, however long their probes take.
const maxSessionStartDuration = time.Second

// limitSessionStarts bounds the sessions that have not begun their response. After a failure, all sessions of another
// node arrive at once, and would otherwise delay Raft, polls and credit checks.
func limitSessionStarts(handler http.Handler) http.Handler {
	limiter := batch.NewLimiter(maxSessionStartDuration)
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
