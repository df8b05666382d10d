package edge

// A standby stream causes no check after its first. The edge therefore follows the cluster's revocations.

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/detach"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// idleCheckInterval applies to the tokens that can expire, which those of robots cannot. It is a variable for tests.
var idleCheckInterval = 5 * time.Minute

// revocationWatcher ends the streams of revoked tokens. It is safe for concurrent use.
type revocationWatcher struct {
	checks *checkQueue

	mutex   sync.Mutex
	streams map[*watchedStream]struct{}
	// revocationTime is when the latest revocations were applied to streams.
	revocationTime time.Time
}

type watchedStream struct {
	tokenID string
	cancel  context.CancelFunc
}

func newRevocationWatcher(checks *checkQueue) *revocationWatcher {
	return &revocationWatcher{checks: checks, streams: map[*watchedStream]struct{}{}}
}

func (w *revocationWatcher) runPolls(ctx context.Context, cores *coreSet) {
	for revision := int64(0); notify.Sleep(ctx, pollInterval) == nil; {
		pollContext, cancel := context.WithTimeout(ctx, roundTimeout)
		if disabled, err := callCore(pollContext, cores, cores.config.NodeName, listDisabledTokens, revision); err == nil {
			revision = disabled.Revision
			w.cancelStreams(disabled.IDs)
		}
		cancel()
	}
}

func (w *revocationWatcher) cancelStreams(tokenIDs []string) {
	if len(tokenIDs) == 0 {
		return
	}
	isDisabled := make(map[string]bool, len(tokenIDs))
	for _, id := range tokenIDs {
		isDisabled[id] = true
	}

	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.revocationTime = time.Now()
	for stream := range w.streams {
		if isDisabled[stream.tokenID] {
			stream.cancel()
		}
	}
}

// addStream reports whether revocations were applied between checkTime and the addition.
func (w *revocationWatcher) addStream(stream *watchedStream, checkTime time.Time) (isCheckOutdated bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.streams[stream] = struct{}{}
	return !w.revocationTime.Before(checkTime)
}

func (w *revocationWatcher) removeStream(stream *watchedStream) {
	stream.cancel()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.streams, stream)
}

// cancelOnRevocation ends a request of next within pollInterval of its token's revocation, and within idleCheckInterval of its expiry.
func (w *revocationWatcher) cancelOnRevocation(scope protocol.Scope, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithCancel(request.Context())
		caller, current := access.GetPrincipal(ctx), getCredential(ctx)
		stream := &watchedStream{tokenID: caller.TokenID, cancel: cancel}
		defer detach.CleanUp(ctx, func() { w.removeStream(stream) })
		if w.addStream(stream, *current.checkTime.Load()) {
			if _, err := w.checks.runCheck(ctx, current, check{Scope: scope}); err != nil {
				protocol.WriteError(writer, err)
				return
			}
		}
		if caller.Robot == "" {
			w.scheduleIdleCheck(ctx, scope, cancel)
		}
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

// scheduleIdleCheck holds no goroutine between checks.
func (w *revocationWatcher) scheduleIdleCheck(ctx context.Context, scope protocol.Scope, cancel context.CancelFunc) {
	intervalContext, endInterval := context.WithTimeout(ctx, idleCheckInterval)
	context.AfterFunc(intervalContext, func() {
		if endInterval(); ctx.Err() != nil {
			return
		}
		if _, err := w.checks.runCheck(ctx, getCredential(ctx), check{Scope: scope}); protocol.HasCode(err, protocol.CodeUnauthenticated) {
			cancel()
		} else {
			w.scheduleIdleCheck(ctx, scope, cancel)
		}
	})
}
