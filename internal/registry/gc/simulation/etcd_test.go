package simulation

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// keyValueStore is a linearizable model of the part of etcd that package metadata uses.
type keyValueStore struct {
	mutex    sync.Mutex
	revision int64
	values   map[string]*mvccpb.KeyValue
	events   []*clientv3.Event
	// checkWrites is called, with the mutex held, after each transaction.
	checkWrites func([]*clientv3.Event)
}

func (s *keyValueStore) executeOperation(operation clientv3.Op) clientv3.OpResponse {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if operation.IsGet() {
		return (*clientv3.GetResponse)(s.readRange(operation)).OpResponse()
	}
	s.revision++
	eventCount := len(s.events)
	response := s.executeTransaction(operation)
	s.checkWrites(s.events[eventCount:])
	return response.OpResponse()
}

func (s *keyValueStore) readRange(operation clientv3.Op) *etcdserverpb.RangeResponse {
	response := &etcdserverpb.RangeResponse{Header: &etcdserverpb.ResponseHeader{Revision: s.revision}}
	start, end := string(operation.KeyBytes()), string(operation.RangeBytes())
	values := s.values
	if operation.IsSerializable() || operation.Rev() != 0 {
		values = s.replayEvents(operation.Rev())
	}
	if end == "" {
		if value := values[start]; value != nil {
			response.Kvs = append(response.Kvs, value)
		}
		return response
	}
	for key, value := range values {
		if start <= key && key < end {
			response.Kvs = append(response.Kvs, value)
		}
	}
	slices.SortFunc(response.Kvs, func(left, right *mvccpb.KeyValue) int { return bytes.Compare(left.Key, right.Key) })
	return response
}

// replayEvents returns the values at revision.
func (s *keyValueStore) replayEvents(revision int64) map[string]*mvccpb.KeyValue {
	values := map[string]*mvccpb.KeyValue{}
	for _, event := range s.events {
		switch {
		case event.Kv.ModRevision > revision:
			return values
		case event.Type == clientv3.EventTypePut:
			values[string(event.Kv.Key)] = event.Kv
		default:
			delete(values, string(event.Kv.Key))
		}
	}
	return values
}

// evaluateComparison tests for equality. As in etcd, an absent key has revision 0, and equals no value.
func (s *keyValueStore) evaluateComparison(comparison *etcdserverpb.Compare) bool {
	stored := s.values[string(comparison.GetKey())]
	if comparison.GetTarget() == etcdserverpb.Compare_VALUE {
		return stored != nil && bytes.Equal(stored.GetValue(), comparison.GetValue())
	}
	return stored.GetModRevision() == comparison.GetModRevision()
}

func (s *keyValueStore) executeTransaction(transaction clientv3.Op) *clientv3.TxnResponse {
	comparisons, operations, alternatives := transaction.Txn()
	for _, comparison := range comparisons {
		if !s.evaluateComparison(comparison.GetCompare()) {
			operations = alternatives
		}
	}
	response := &clientv3.TxnResponse{}
	for _, operation := range operations {
		result := &etcdserverpb.ResponseOp{}
		written := &mvccpb.KeyValue{Key: operation.KeyBytes(), Value: operation.ValueBytes(), ModRevision: s.revision}
		switch {
		case operation.IsTxn():
			s.executeTransaction(operation)
		case operation.IsGet():
			result.Response = &etcdserverpb.ResponseOp_ResponseRange{ResponseRange: s.readRange(operation)}
		case operation.IsPut():
			s.values[string(written.Key)] = written
			s.events = append(s.events, &clientv3.Event{Type: clientv3.EventTypePut, Kv: written})
		default:
			delete(s.values, string(written.Key))
			s.events = append(s.events, &clientv3.Event{Type: clientv3.EventTypeDelete, Kv: written})
		}
		response.Responses = append(response.Responses, result)
	}
	return response
}

// readEvents returns the events under prefix from revision on, and the current revision.
func (s *keyValueStore) readEvents(prefix string, revision int64) (events []*clientv3.Event, current int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	start, _ := slices.BinarySearchFunc(s.events, revision, func(event *clientv3.Event, target int64) int { return int(event.Kv.ModRevision - target) })
	for _, event := range s.events[start:] {
		if bytes.HasPrefix(event.Kv.Key, []byte(prefix)) {
			events = append(events, event)
		}
	}
	return events, s.revision
}

// backend is one node's metadata.Backend. The embedded interfaces are nil: metadata calls no other methods.
type backend struct {
	clientv3.KV
	node *node
	// progressRequests maps the context of each watch to its chan struct{}.
	progressRequests sync.Map
}

func (b *backend) Client() *clientv3.Client { return &clientv3.Client{KV: b, Watcher: watcher{b}} }
func (*backend) IsLeader() bool             { return false }
func (*backend) IsFull() bool               { return false }
func (*backend) Close()                     {}

func (*backend) BeginAttempt(ctx context.Context, _ int) (context.Context, context.CancelFunc, error) {
	return ctx, func() {}, nil
}

// Do has no timeout, so a long delay acts as a pause of the caller just before or after the operation.
func (b *backend) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	s := b.node.simulation
	label, _, _ := strings.Cut(b.node.name+string(operation.KeyBytes()), "requests/") // Request IDs are not seeded.
	if comparisons, _, _ := operation.Txn(); len(comparisons) > 0 {
		label += string(comparisons[0].KeyBytes())
	}
	if b.node.isKilled() {
		return clientv3.OpResponse{}, errMessageLost
	}
	return runDetached(ctx, func() (clientv3.OpResponse, error) {
		s.delayTransaction(label, operation)
		if s.transmitMessage(label) {
			return clientv3.OpResponse{}, errMessageLost
		}
		response := s.etcd.executeOperation(operation)
		if s.transmitMessage(label) {
			return clientv3.OpResponse{}, errMessageLost
		}
		return response, nil
	})
}

// watcher delivers events only when a mirror asks for progress, which keeps mirrors as stale as etcd permits.
type watcher struct{ backend *backend }

func (watcher) Close() error { return nil }

func (s watcher) RequestProgress(ctx context.Context) error {
	requests, _ := s.backend.progressRequests.Load(ctx)
	select {
	case requests.(chan struct{}) <- struct{}{}:
	default:
	}
	return nil
}

func (s watcher) Watch(ctx context.Context, prefix string, options ...clientv3.OpOption) clientv3.WatchChan {
	requests, responses := make(chan struct{}, 1), make(chan clientv3.WatchResponse, 8)
	s.backend.progressRequests.Store(ctx, requests)
	go func() {
		defer close(responses)
		for n, nextRevision := s.backend.node, clientv3.OpGet(prefix, options...).Rev(); ; {
			select {
			case <-ctx.Done():
				return
			case <-requests:
			}
			events, revision := n.simulation.etcd.readEvents(prefix, nextRevision)
			n.simulation.transmitMessage(n.name + prefix + " watch")
			header := &etcdserverpb.ResponseHeader{Revision: revision}
			responses <- clientv3.WatchResponse{Header: header, Events: events}
			responses <- clientv3.WatchResponse{Header: header}
			nextRevision = revision + 1
		}
	}()
	return responses
}
