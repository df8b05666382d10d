package kv

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	grpcmetadata "google.golang.org/grpc/metadata"
)

// watchWithProgress calls apply with every change after afterRevision, in order, until ctx ends or the watch
// fails, for example because etcd compacted afterRevision. A deletion is a record that does not
// exist. After a call of apply, all changes up to its revision argument have been delivered;
// changes may be empty. It always returns an error. Mirror recovers from such errors.
func (t *Table[V]) watchWithProgress(ctx context.Context, revision int64, progressRequests <-chan struct{}, apply func([]Record[V], int64)) error {
	// Unique gRPC metadata gives the watch its own stream. On a shared stream, it could receive a progress
	// notification that was computed before it existed.
	ctx = grpcmetadata.AppendToOutgoingContext(clientv3.WithRequireLeader(ctx), "wisp-watch", rand.Text())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The watch starts at revision, not after it: etcd reports no progress for a future start revision.
	responses := t.store.client.Watch(ctx, t.keyPrefix, clientv3.WithPrefix(), clientv3.WithRev(max(revision, 1)))
	for {
		select {
		case <-progressRequests:
			_ = t.store.client.RequestProgress(ctx) // A failed stream also closes responses.
		case response, isOpen := <-responses:
			if err := ctx.Err(); err != nil {
				return err
			}
			if !isOpen {
				return fmt.Errorf("%w: watch of %s closed", ErrUnavailable, t.keyPrefix)
			}
			changes, nextRevision, err := t.decodeChanges(&response, revision)
			if err != nil {
				return fmt.Errorf("watch %s: %w", t.keyPrefix, err)
			}
			revision = nextRevision
			t.store.progress.observeRevision(revision)
			apply(changes, revision)
		}
	}
}

func (t *Table[V]) decodeChanges(response *clientv3.WatchResponse, afterRevision int64) (changes []Record[V], revision int64, err error) {
	if response.IsProgressNotify() {
		return nil, max(afterRevision, response.Header.Revision), nil
	}
	revision = afterRevision
	for _, event := range response.Events {
		if event.Kv.ModRevision <= afterRevision {
			continue
		}
		change := Record[V]{Key: strings.TrimPrefix(string(event.Kv.Key), t.keyPrefix)}
		if event.Type == clientv3.EventTypePut {
			if change, err = t.decodeRecord(event.Kv); err != nil {
				return nil, 0, err
			}
		}
		changes, revision = append(changes, change), event.Kv.ModRevision
	}
	return changes, revision, response.Err()
}
