package cluster

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Client returns a client that calls the member without a socket. It stays valid when the member replaces etcd.
func (m *Member) Client() *clientv3.Client {
	return &clientv3.Client{KV: currentKV{member: m}, Watcher: currentWatcher{member: m}}
}

// currentKV and currentWatcher forward to the established etcd instance. Their embedded interfaces are nil.
type currentKV struct {
	clientv3.KV
	member *Member
}

type currentWatcher struct {
	clientv3.Watcher
	member *Member
}

func (c currentKV) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	instance := c.member.getEstablishedInstance()
	return callEtcd(ctx, instance, func(ctx context.Context) (clientv3.OpResponse, error) { return instance.client.Do(ctx, operation) })
}

// Watch returns a channel that closes when etcd stops.
func (c currentWatcher) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	instance := c.member.getEstablishedInstance()
	responses, err := callEtcd(ctx, instance, func(context.Context) (clientv3.WatchChan, error) {
		// The watch outlives this call.
		ctx, cancel := context.WithCancel(ctx)
		unregister := context.AfterFunc(instance.lifetime, cancel)
		context.AfterFunc(ctx, func() { unregister() })
		return instance.client.Watch(ctx, key, options...), nil
	})
	if err != nil {
		closed := make(chan clientv3.WatchResponse)
		close(closed)
		return closed
	}
	return responses
}

func (c currentWatcher) RequestProgress(ctx context.Context) error {
	instance := c.member.getEstablishedInstance()
	_, err := callEtcd(ctx, instance, func(ctx context.Context) (struct{}, error) { return struct{}{}, instance.client.RequestProgress(ctx) })
	return err
}
