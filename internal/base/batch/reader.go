// Package batch shares linearizable reads between concurrent callers.
package batch

import (
	"context"
	"sync"
)

// Reader runs at most one read per key at a time. A caller only joins a read that starts after the caller
// arrived, so a result is never older than a write that completed before the call.
type Reader[Key comparable, Value any] struct {
	read  func(context.Context, Key) (Value, error)
	mutex sync.Mutex
	// queued has an entry for each key with a running read: the next read, or nil if no caller waits for one.
	queued map[Key]*pendingRead[Value]
}

type pendingRead[Value any] struct {
	done  chan struct{}
	value Value
	err   error
}

// NewReader returns a Reader over read. No caller's context reaches read, so it must set its own timeout. A value
// of the first caller could otherwise make the read too old for a later one.
func NewReader[Key comparable, Value any](read func(context.Context, Key) (Value, error)) *Reader[Key, Value] {
	return &Reader[Key, Value]{read: read, queued: map[Key]*pendingRead[Value]{}}
}

// Read returns the result of a read of key that started after this call. Callers share the value.
func (r *Reader[Key, Value]) Read(ctx context.Context, key Key) (Value, error) {
	r.mutex.Lock()
	pending, isRunning := r.queued[key]
	if pending == nil {
		pending = &pendingRead[Value]{done: make(chan struct{})}
		r.queued[key] = pending
	}
	r.mutex.Unlock()
	if !isRunning {
		go r.runReads(context.Background(), key)
	}
	select {
	case <-pending.done:
		return pending.value, pending.err
	case <-ctx.Done():
		var zero Value
		return zero, context.Cause(ctx)
	}
}

func (r *Reader[Key, Value]) runReads(ctx context.Context, key Key) {
	for pending := r.dequeueRead(key); pending != nil; pending = r.dequeueRead(key) {
		pending.value, pending.err = r.read(ctx, key)
		close(pending.done)
	}
}

func (r *Reader[Key, Value]) dequeueRead(key Key) *pendingRead[Value] {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pending := r.queued[key]
	if pending == nil {
		delete(r.queued, key)
	} else {
		r.queued[key] = nil
	}
	return pending
}
