package metadata

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// ErrRestoring refuses work that would act on, or add to, the incomplete metadata of a restore.
var ErrRestoring = protocol.Errorf(protocol.CodeUnavailable, `a restore of this cluster is unfinished: wait for it, or run "wisp backup restore" again`)

// A restoreFence is a record of the restore table at the revision that a transaction requires.
type restoreFence struct {
	key      string
	revision int64
}

type restoreFenceKey struct{}

func withRestoreFence(ctx context.Context, stateRevision int64) context.Context {
	return context.WithValue(ctx, restoreFenceKey{}, restoreFence{restoreStateKey, stateRevision})
}

// ExcludeRestore fails with ErrRestoring while a restore is unfinished. So does every Commit under the returned
// context once a restore has started, however long the caller pauses in between.
func (s *BackupStore) ExcludeRestore(ctx context.Context) (context.Context, error) {
	state, err := s.getRestoreState(ctx)
	if err == nil && state.Value.isActive() {
		err = ErrRestoring
	}
	return withRestoreFence(ctx, state.Revision), err
}

// selectRestoreFence returns the fence of ctx. Without one, a write to a table that a restore fills requires that no
// restore is active. Tokens are exempt, because a node registers its admin token at each start.
func selectRestoreFence(ctx context.Context, transaction kv.Transaction) (fence restoreFence, isFenced bool) {
	if fence, isFenced = ctx.Value(restoreFenceKey{}).(restoreFence); isFenced {
		return fence, true
	}

	return restoreFence{key: activeRestoreKey}, slices.ContainsFunc(transaction.Then, func(operation kv.Operation) bool {
		return !isClusterLocal(operation.RecordKey()) && !isTokenRecord(operation.RecordKey())
	})
}

// commitFenced reports a violated fence as ErrRestoring, because callers repeat a transaction after ErrConflict.
func (s *BackupStore) commitFenced(ctx context.Context, transaction kv.Transaction, fence restoreFence, send kv.CommitFunc) (int64, error) {
	transaction.If = append(slices.Clip(transaction.If), s.restores.IfRevision(fence.key, fence.revision))
	revision, err := send(ctx, transaction)
	if !errors.Is(err, kv.ErrConflict) {
		return revision, err
	}

	if current, err := s.restores.Get(kv.AtRevision(ctx, 0), fence.key); err != nil {
		return 0, err
	} else if current.Revision != fence.revision {
		return 0, ErrRestoring
	}
	return 0, kv.ErrConflict
}
