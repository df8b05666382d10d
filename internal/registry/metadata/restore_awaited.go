package metadata

// "wisp registry init --keys-from" serves a restore or a change of addresses, and never a new deployment. If its nodes
// form an empty cluster and no restore follows, their disks are missing, and a version that they accepted would be lost.

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// awaitedKey is in the restore table. It has no effect once holdKey exists.
const awaitedKey = "awaited"

var errRestoreAwaited = protocol.Errorf(protocol.CodeConflict, "%s", protocol.RestoreAwaitedReason)

// AwaitRestoreIfEmpty makes a cluster that has recorded no node refuse versions until a restore begins.
func (s *BackupStore) AwaitRestoreIfEmpty(ctx context.Context) error {
	_, err := s.db.Commit(ctx, kv.Transaction{
		If:   []kv.Condition{s.store.Nodes.nodes.IfEmpty()},
		Then: []kv.Operation{s.restores.Put(awaitedKey, restoreState{})},
	})
	if err != nil && !errors.Is(err, kv.ErrConflict) {
		return err
	}
	return s.restoreMirror.Sync(ctx)
}

// StopAwaitingRestore undoes AwaitRestoreIfEmpty, and reports whether a restore was awaited.
func (s *BackupStore) StopAwaitingRestore(ctx context.Context) (wasAwaited bool, err error) {
	if isAwaited, err := s.IsRestoreAwaited(ctx); err != nil || !isAwaited {
		return false, err
	}
	_, err = s.db.Commit(ctx, kv.Transaction{Then: []kv.Operation{s.restores.Delete(awaitedKey)}})
	return true, err
}

// IsRestoreAwaited reports, by a linearizable read, whether AwaitRestoreIfEmpty is in effect.
func (s *BackupStore) IsRestoreAwaited(ctx context.Context) (bool, error) {
	err := s.restoreMirror.Sync(ctx)
	return s.isRestoreAwaitedInCache(), err
}

func (s *BackupStore) isRestoreAwaitedInCache() bool {
	return s.restoreMirror.Get(awaitedKey).Exists() && !s.restoreMirror.Get(holdKey).Exists()
}

// refuseWhileRestoreIsAwaited fails if transaction stores an image or an OCI artifact while a restore is awaited. Every node
// of such a cluster has called AwaitRestoreIfEmpty.
func (s *BackupStore) refuseWhileRestoreIsAwaited(ctx context.Context, transaction kv.Transaction) error {
	storesContent := slices.ContainsFunc(transaction.Then, func(operation kv.Operation) bool {
		return strings.HasPrefix(operation.RecordKey(), "versions/") || strings.HasPrefix(operation.RecordKey(), "oci/")
	})
	if !storesContent || !s.isRestoreAwaitedInCache() {
		return nil
	}
	if isAwaited, err := s.IsRestoreAwaited(ctx); err != nil || !isAwaited {
		return err
	}
	return errRestoreAwaited
}
