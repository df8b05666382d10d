// Package detach lets the handler of a long-lived HTTP stream continue outside its middleware. A goroutine that waits below
// thirty frames of middleware keeps a stack of 16 KiB or more, whereas one that waits at the top needs 4.
package detach

import (
	"context"
	"fmt"
	"net/http"
	"runtime/debug"
	"sync"
)

type streamKey struct{}

// stream is one request of NewHandler.
type stream struct {
	mutex sync.Mutex
	// continuation is set from Continue until the middleware has returned. Only then does cleanups grow.
	continuation func() error
	cleanups     []func()
}

// NewHandler serves each request with next, on a temporary goroutine. It then runs the argument of Continue, if any, and
// the postponed arguments of CleanUp. It must be outside all middleware that calls CleanUp.
func NewHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		current, panics := &stream{}, make(chan any, 1)
		go func() {
			defer func() { panics <- describePanic(recover()) }()
			next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), streamKey{}, current)))
		}()
		panicValue := <-panics

		continuation := current.takeContinuation()
		defer current.runCleanups()
		if panicValue != nil {
			panic(panicValue)
		}
		if continuation != nil && continuation() != nil {
			panic(http.ErrAbortHandler)
		}
	})
}

// describePanic adds the stack to a value that net/http would log.
func describePanic(value any) any {
	if value == nil || value == http.ErrAbortHandler { //nolint:errorlint // net/http compares it in the same way.
		return value
	}
	return fmt.Sprintf("%v\n%s", value, debug.Stack())
}

func (s *stream) takeContinuation() (continuation func() error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	continuation, s.continuation = s.continuation, nil
	return continuation
}

func (s *stream) runCleanups() {
	for _, cleanup := range s.cleanups {
		cleanup()
	}
}

// Continue makes continuation the rest of the handler of the request that ctx belongs to. That handler must have flushed
// its response, and must return the result at once. An error of continuation resets the stream. Outside NewHandler, Continue
// calls continuation.
func Continue(ctx context.Context, continuation func() error) error {
	current, isDetachable := ctx.Value(streamKey{}).(*stream)
	if !isDetachable {
		return continuation()
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	current.continuation = continuation
	return nil
}

// CleanUp calls cleanup, but not before the end of a continuation that the handler of ctx has just passed to Continue. Code
// between NewHandler and Continue writes "defer detach.CleanUp(ctx, cleanup)" for whatever must last as long as the stream.
func CleanUp(ctx context.Context, cleanup func()) {
	if current, isDetachable := ctx.Value(streamKey{}).(*stream); !isDetachable || !current.postponeCleanup(cleanup) {
		cleanup()
	}
}

func (s *stream) postponeCleanup(cleanup func()) (isPostponed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.continuation == nil {
		return false
	}
	s.cleanups = append(s.cleanups, cleanup)
	return true
}
