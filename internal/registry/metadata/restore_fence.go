package metadata

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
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
func (s *Store) ExcludeRestore(ctx context.Context) (context.Context, error) {
	state, err := s.getRestoreState(ctx)
	if err == nil && state.Value.isActive() {
		err = ErrRestoring
	}
	return withRestoreFence(ctx, state.Revision), err
}

// selectRestoreFence returns the fence of ctx. Without one, a write to a table that a restore fills requires that no
// restore is active. Tokens are exempt, because a node registers its admin token at each start.
func (s *Store) selectRestoreFence(ctx context.Context, transaction Transaction) (fence restoreFence, isFenced bool) {
	if fence, isFenced = ctx.Value(restoreFenceKey{}).(restoreFence); isFenced {
		return fence, true
	}

	tablePrefix := s.getAllTables().keyPrefix
	return restoreFence{key: activeRestoreKey}, slices.ContainsFunc(transaction.Then, func(operation Operation) bool {
		key, isRecord := strings.CutPrefix(string(operation.request.KeyBytes()), tablePrefix)
		return isRecord && !isClusterLocal(key) && !isTokenRecord(key)
	})
}

// commitFenced reports a violated fence as ErrRestoring, because callers repeat a transaction after ErrConflict.
func (s *Store) commitFenced(ctx context.Context, transaction Transaction, fence restoreFence) (int64, error) {
	transaction.If = append(slices.Clip(transaction.If), s.restores.IfRevision(fence.key, fence.revision))
	revision, err := s.commitTransaction(ctx, transaction)
	if !errors.Is(err, ErrConflict) {
		return revision, err
	}

	if current, err := s.restores.Get(AtRevision(ctx, 0), fence.key); err != nil {
		return 0, err
	} else if current.Revision != fence.revision {
		return 0, ErrRestoring
	}
	return 0, ErrConflict
}
