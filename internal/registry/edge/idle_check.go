package edge

import (
	"context"
	"net/http"
	"time"

	"github.com/wisp-registry/wisp/internal/base/detach"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// idleCheckInterval costs the core nodes about 170 checks a second at 50,000 sites. It is a variable for tests.
var idleCheckInterval = 5 * time.Minute

// cancelOnRevocation ends a request of next that would cause no further check, within idleCheckInterval of its token's revocation.
func (q *checkQueue) cancelOnRevocation(scope protocol.Scope, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithCancel(request.Context())
		defer detach.CleanUp(ctx, cancel)
		q.scheduleIdleCheck(ctx, scope, cancel)
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

// scheduleIdleCheck holds no goroutine between checks.
func (q *checkQueue) scheduleIdleCheck(ctx context.Context, scope protocol.Scope, cancel context.CancelFunc) {
	intervalContext, endInterval := context.WithTimeout(ctx, idleCheckInterval)
	context.AfterFunc(intervalContext, func() {
		if endInterval(); ctx.Err() != nil {
			return
		}
		if _, err := q.runCheck(ctx, getCredential(ctx), check{Scope: scope}); protocol.HasCode(err, protocol.CodeUnauthenticated) {
			cancel()
		} else {
			q.scheduleIdleCheck(ctx, scope, cancel)
		}
	})
}
