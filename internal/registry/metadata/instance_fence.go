package metadata

// A restore into an external etcd replaces every instance of the cluster ID that exists at its first step.
//
// The etcd keeps their keys and its quorum, so one of their nodes could serve them alone. The restore therefore writes its
// key prefix to currentInstanceKey, and each operation of a Store compares the revision of that key.
//
// Releases 1 and 2 ignore that key. They use the empty instance ID, where the restore adds records that no Store can decode.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	currentInstanceKey = "current-instance"
	// undecodableValue is invalid CBOR.
	undecodableValue = "\xff"
)

var errReplaced = errors.New("a restore has replaced this cluster")

// instanceFence refuses the operations of a replaced instance. It is safe for concurrent use.
type instanceFence struct {
	key            string
	instancePrefix string
	// firstPrefix is that of the empty instance ID.
	firstPrefix string
	// acceptedRevision is a revision of key that does not replace the instance. It is 0 for an absent key.
	acceptedRevision atomic.Int64
}

func newInstanceFence(clusterID, instanceID string) *instanceFence {
	firstPrefix := getKeyPrefix(clusterID, "")
	return &instanceFence{key: firstPrefix + currentInstanceKey, instancePrefix: getKeyPrefix(clusterID, instanceID), firstPrefix: firstPrefix}
}

// buildReads returns the operations whose responses checkResponses needs.
func (f *instanceFence) buildReads() []clientv3.Op {
	return []clientv3.Op{clientv3.OpGet(f.key), clientv3.OpGet(f.instancePrefix + resolvedInstanceKey)}
}

// checkResponses accepts the current instance, and one that was created later, which the next restore needs.
func (f *instanceFence) checkResponses(responses []*etcdserverpb.ResponseOp) error {
	var revision int64
	for _, current := range responses[0].GetResponseRange().Kvs {
		revision = current.ModRevision
		own := responses[1].GetResponseRange().Kvs
		if string(current.Value) != f.instancePrefix && (len(own) == 0 || own[0].CreateRevision < revision) {
			return fmt.Errorf("%w (expected key prefix %s, actual key prefix %s)", errReplaced, current.Value, f.instancePrefix)
		}
	}
	f.acceptedRevision.Store(revision)
	return nil
}

// sendOperation is client.Do for a read or a transaction. A nil fence refuses nothing.
func (f *instanceFence) sendOperation(ctx context.Context, client *clientv3.Client, operation clientv3.Op) (clientv3.OpResponse, error) {
	if f == nil {
		return client.Do(ctx, operation)
	}
	for {
		isAccepted := Condition{key: f.key, revision: f.acceptedRevision.Load()}.toComparison()
		response, err := client.Do(ctx, clientv3.OpTxn([]clientv3.Cmp{isAccepted}, []clientv3.Op{operation}, f.buildReads()))
		if err != nil {
			return clientv3.OpResponse{}, err
		}
		if response.Txn().Succeeded {
			return unwrapResponse(response.Txn()), nil
		}
		if current := response.Txn().Responses[0].GetResponseRange().Kvs; len(current) > 0 && string(current[0].Value) == f.instancePrefix {
			// The operator may have selected this instance with etcdctl.
			isSelected := Condition{key: f.key, revision: current[0].ModRevision}.toComparison()
			if _, err := client.Do(ctx, clientv3.OpTxn([]clientv3.Cmp{isSelected}, f.buildBlockingWrites(), nil)); err != nil {
				return clientv3.OpResponse{}, err
			}
		}
		if err := f.checkResponses(response.Txn().Responses); err != nil {
			return clientv3.OpResponse{}, fmt.Errorf("%w: stop this node, or abandon the restored cluster and its writes with \"etcdctl put %s %s\"", err, f.key, f.instancePrefix)
		}
	}
}

// buildBlockingWrites returns the writes that add the undecodable records, or delete them if they are in this instance.
// Each request waits for the mirror of the tokens, each tag watch checks that of the tags, and a start loads both.
func (f *instanceFence) buildBlockingWrites() (writes []clientv3.Op) {
	for _, table := range []string{"tokens", "tags"} {
		if key := f.firstPrefix + "tables/" + table + "/replaced-by-restore"; f.instancePrefix == f.firstPrefix {
			writes = append(writes, clientv3.OpDelete(key))
		} else {
			writes = append(writes, clientv3.OpPut(key, undecodableValue))
		}
	}
	return writes
}

// unwrapResponse returns the response of the only operation of outer.
func unwrapResponse(outer *clientv3.TxnResponse) clientv3.OpResponse {
	if read := outer.Responses[0].GetResponseRange(); read != nil {
		read.Header = outer.Header
		return (*clientv3.GetResponse)(read).OpResponse()
	}
	transaction := outer.Responses[0].GetResponseTxn()
	transaction.Header = outer.Header
	return (*clientv3.TxnResponse)(transaction).OpResponse()
}

// getInstanceTable returns the counterpart of table in the instance with instancePrefix.
func getInstanceTable[V any](table *Table[V], instancePrefix string) *Table[V] {
	return &Table[V]{store: table.store, keyPrefix: instancePrefix + table.keyPrefix[len(table.store.keyPrefix):]}
}

// prepareReplacement adds to transaction the writes that replace all other instances.
func (s *Store) prepareReplacement(transaction *Transaction) {
	if s.fence == nil {
		return
	}
	for _, write := range append(s.fence.buildBlockingWrites(), clientv3.OpPut(s.fence.key, s.keyPrefix)) {
		transaction.Then = append(transaction.Then, Operation{request: write, isRaw: true})
	}
}

// ListReplaceableNodes returns the nodes of the instances that a restore into this one would disable.
func (s *Store) ListReplaceableNodes(ctx context.Context) (nodes []Node, err error) {
	if s.fence == nil {
		return nil, nil
	}
	instanceIDs, err := s.listInstanceIDs(ctx)
	for _, instanceID := range instanceIDs {
		fence := newInstanceFence(s.signer.ClusterID, instanceID)
		response, err := s.executeOperation(ctx, clientv3.OpTxn(nil, fence.buildReads(), nil))
		if err != nil {
			return nil, err
		}
		if fence.instancePrefix == s.keyPrefix || fence.checkResponses(response.Txn().Responses) != nil {
			continue
		}
		listed, err := listValues(ctx, getInstanceTable(s.nodes, fence.instancePrefix), "")
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, listed...)
	}
	return nodes, err
}

// listInstanceIDs returns the empty ID, and the first path segment of each key below its prefix. That includes the few
// segments of its own keys, under which there are no tables.
func (s *Store) listInstanceIDs(ctx context.Context) ([]string, error) {
	prefix, instanceIDs := getKeyPrefix(s.signer.ClusterID, ""), []string{""}
	for startKey := prefix; ; {
		response, err := s.executeOperation(ctx, clientv3.OpGet(startKey, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(1), clientv3.WithKeysOnly()))
		if err != nil || len(response.Get().Kvs) == 0 {
			return instanceIDs, err
		}
		key := string(response.Get().Kvs[0].Key)
		startKey = key + "\x00"
		if segment, _, isFound := strings.Cut(key[len(prefix):], "/"); isFound {
			instanceIDs, startKey = append(instanceIDs, segment), clientv3.GetPrefixRangeEnd(prefix+segment+"/")
		}
	}
}
