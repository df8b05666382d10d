package metadata

import (
	"context"
	"fmt"
	"path"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// resolvedInstanceKey is the first key under the prefix of a configured ID. It holds the result of ResolveInstanceID.
const resolvedInstanceKey = "instance"

func getKeyPrefix(clusterID, instanceID string) string {
	return path.Join("/wisp/v1", clusterID, instanceID) + "/"
}

// ResolveInstanceID returns the Options.InstanceID of all nodes whose configuration has configuredID. The first call
// for configuredID records the result of proposeID permanently, unless there is metadata under configuredID itself.
// It refuses the ID of a replaced instance.
func ResolveInstanceID(ctx context.Context, backend Backend, clusterID, configuredID string, proposeID func() (string, error)) (string, error) {
	executeOnce := func(operation clientv3.Op) (clientv3.OpResponse, error) {
		ctx, cancel, err := backend.BeginAttempt(ctx, 1)
		if err != nil {
			return clientv3.OpResponse{}, err
		}
		defer cancel()
		return backend.Client().Do(ctx, operation)
	}
	checkFence := func(instanceID string) error {
		fence := newInstanceFence(clusterID, instanceID)
		response, err := executeOnce(clientv3.OpTxn(nil, fence.buildReads(), nil))
		if err != nil {
			return err
		}
		if err := fence.checkResponses(response.Txn().Responses); err != nil {
			return fmt.Errorf("%w: empty the data directories from before the restore, or start a node that has a later one", err)
		}
		return nil
	}
	prefix := getKeyPrefix(clusterID, configuredID)
	key := prefix + resolvedInstanceKey
	for hasProposed := false; ; hasProposed = true {
		recorded, err := executeOnce(clientv3.OpGet(key))
		switch {
		case err != nil:
		case len(recorded.Get().Kvs) > 0:
			return string(recorded.Get().Kvs[0].Value), nil
		case hasProposed:
			return configuredID, nil
		default:
			var proposedID string
			if proposedID, err = proposeID(); err == nil && proposedID != configuredID {
				err = checkFence(proposedID)
			}
			if err != nil {
				break
			}
			isUnused := clientv3.Compare(clientv3.CreateRevision(prefix), "=", 0).WithPrefix()
			_, err = executeOnce(clientv3.OpTxn([]clientv3.Cmp{isUnused}, []clientv3.Op{clientv3.OpPut(key, proposedID)}, nil))
		}
		if err != nil {
			return "", fmt.Errorf("%w: resolve instance_id %s: %s", ErrUnavailable, configuredID, err.Error())
		}
	}
}
