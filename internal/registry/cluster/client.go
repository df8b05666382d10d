package cluster

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// Client returns a client that calls the member without a socket. It stays valid when the member replaces etcd, until
// the epoch changes.
func (m *Member) Client() *clientv3.Client {
	target := clientTarget{member: m, epoch: m.GetEpoch()}
	return &clientv3.Client{KV: currentKV{clientTarget: target}, Watcher: currentWatcher{clientTarget: target}}
}

type clientTarget struct {
	member *Member
	epoch  uint64
}

// getInstance returns the established instance, or nil if it is of another epoch.
func (c clientTarget) getInstance() *etcdInstance {
	if instance := c.member.getEstablishedInstance(); instance != nil && instance.staged.Lineage.Epoch == c.epoch {
		return instance
	}
	return nil
}

// currentKV and currentWatcher forward to the established etcd instance. Their embedded interfaces are nil.
type currentKV struct {
	clientv3.KV
	clientTarget
}

type currentWatcher struct {
	clientv3.Watcher
	clientTarget
}

// Do returns only verified rows of a confirmed state.
func (c currentKV) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	instance := c.getInstance()
	return callEtcd(ctx, instance, func(ctx context.Context) (response clientv3.OpResponse, err error) {
		err = instance.recoverFromPanic(func() error {
			response, err = instance.client.Do(ctx, operation)
			return err
		})

		if read := response.Get(); err == nil && read != nil && operation.IsSerializable() && operation.Rev() > 0 {
			// No later write can have changed the rows of that revision, so none needs a confirmation.
			if err = instance.verifyRows(ctx, read.Header.Revision, read.Kvs); err == nil {
				err = c.member.confirmState(ctx, instance, 0, operation.Rev())
			}
		} else if err == nil && read != nil {
			err = c.verifyResult(ctx, instance, read.Header.Revision, read.Kvs)
		} else if transaction := response.Txn(); err == nil && transaction != nil {
			var rows []*mvccpb.KeyValue
			for _, result := range transaction.Responses {
				rows = append(rows, result.GetResponseRange().GetKvs()...)
			}
			err = c.verifyResult(ctx, instance, transaction.Header.Revision, rows)
		} else if err == nil {
			err = c.verifyResult(ctx, instance, instance.KV().Rev(), nil)
		}
		return response, err
	})
}

func (c clientTarget) verifyResult(ctx context.Context, instance *etcdInstance, revision int64, rows []*mvccpb.KeyValue) error {
	if err := instance.verifyRows(ctx, revision, rows); err != nil {
		return err
	}
	return c.member.confirmState(ctx, instance, instance.AppliedIndex(), revision)
}

// verifyEvents forwards responses until one has a damaged row. A watch that is behind reads its events from the disk.
func (c currentWatcher) verifyEvents(ctx context.Context, instance *etcdInstance, responses clientv3.WatchChan, verified chan<- clientv3.WatchResponse) {
	for response := range responses {
		rows := make([]*mvccpb.KeyValue, len(response.Events))
		for index, event := range response.Events {
			rows[index] = event.Kv
		}
		if c.verifyResult(ctx, instance, response.Header.GetRevision(), rows) != nil {
			return
		}

		select {
		case verified <- response:
		case <-ctx.Done():
			return
		}
	}
}

// Watch returns a channel that closes when etcd stops or returns a damaged row.
func (c currentWatcher) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	instance := c.getInstance()
	responses, err := callEtcd(ctx, instance, func(context.Context) (clientv3.WatchChan, error) {
		// The watch outlives this call.
		ctx, cancel := context.WithCancel(ctx)
		unregister := context.AfterFunc(instance.lifetime, cancel)
		context.AfterFunc(ctx, func() { unregister() })

		responses, verified := instance.client.Watch(ctx, key, options...), make(chan clientv3.WatchResponse)
		go func() {
			defer close(verified)
			defer cancel()
			c.verifyEvents(ctx, instance, responses, verified)
		}()
		return verified, nil
	})
	if err != nil {
		closed := make(chan clientv3.WatchResponse)
		close(closed)
		return closed
	}
	return responses
}

func (c currentWatcher) RequestProgress(ctx context.Context) error {
	instance := c.getInstance()
	_, err := callEtcd(ctx, instance, func(ctx context.Context) (struct{}, error) { return struct{}{}, instance.client.RequestProgress(ctx) })
	return err
}
