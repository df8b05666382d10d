package metadata

import (
	"context"
	"fmt"
	"path"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func getKeyPrefix(clusterID, instanceID string) string {
	return path.Join("/wisp/v1", clusterID, instanceID) + "/"
}

// ResolveInstanceID returns the Options.InstanceID of all nodes whose configuration has configuredID. The first call
// for configuredID records the result of proposeID permanently, unless there is metadata under configuredID itself.
func ResolveInstanceID(ctx context.Context, backend Backend, clusterID, configuredID string, proposeID func() (string, error)) (string, error) {
	executeOnce := func(operation clientv3.Op) (clientv3.OpResponse, error) {
		ctx, cancel, err := backend.BeginAttempt(ctx, 1)
		if err != nil {
			return clientv3.OpResponse{}, err
		}
		defer cancel()
		return backend.Client().Do(ctx, operation)
	}
	prefix := getKeyPrefix(clusterID, configuredID)
	key := prefix + "instance"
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
			if proposedID, err = proposeID(); err != nil {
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
