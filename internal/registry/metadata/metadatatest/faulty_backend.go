package metadatatest

import (
	"context"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// FaultyBackend lets a test fail single transactions and watches.
type FaultyBackend struct {
	kv.Backend
	client *clientv3.Client
	// Interceptors queues functions. Each receives one transaction, whose sender then gets a timeout.
	Interceptors chan func(clientv3.Op)
	// WatchCancels receives the function that cancels each watch.
	WatchCancels   chan context.CancelFunc
	IsWatchRefused atomic.Bool
}

type faultyKV struct {
	clientv3.KV
	backend *FaultyBackend
}

type faultyWatcher struct {
	clientv3.Watcher
	backend *FaultyBackend
}

// StartFaultyBackend is StartBackend with a FaultyBackend.
func StartFaultyBackend(t *testing.T) *FaultyBackend {
	backend := &FaultyBackend{
		Backend: StartBackend(t), client: clientv3.NewCtxClient(t.Context()),
		Interceptors: make(chan func(clientv3.Op), 1), WatchCancels: make(chan context.CancelFunc, 100),
	}
	backend.client.KV = faultyKV{backend.Backend.Client().KV, backend}
	backend.client.Watcher = faultyWatcher{backend.Backend.Client().Watcher, backend}
	return backend
}

// Client implements kv.Backend.
func (b *FaultyBackend) Client() *clientv3.Client { return b.client }

func (k faultyKV) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	if operation.IsTxn() && len(k.backend.Interceptors) > 0 {
		(<-k.backend.Interceptors)(operation)
		return clientv3.OpResponse{}, context.DeadlineExceeded
	}
	return k.KV.Do(ctx, operation)
}

func (w faultyWatcher) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	ctx, cancel := context.WithCancel(ctx)
	if w.backend.IsWatchRefused.Load() {
		cancel()
	} else {
		w.backend.WatchCancels <- cancel
	}
	return w.Watcher.Watch(ctx, key, options...)
}
